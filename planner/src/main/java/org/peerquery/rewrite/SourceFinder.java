package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.CellSource;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.StepTable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.search.SearchContext;
import org.peerquery.rewrite.search.SearchTrace;

/**
 * Finds the stored columns that can feed one result column at a peer, without that peer's goals. It
 * follows only the features that have the column, each by itself. A feature alone has all rows of
 * each goal that it is part of, so no source is missed. Used by one thread.
 */
final class SourceFinder {
  private final SearchTrace trace;
  private final SearchContext context;
  private final int column;

  /** By node, the features that have the column. */
  private final @Nullable FeatureTable[] tablesByNode;

  /** Peers of the same layout share their lists, which keeps a screen in the processor's cache. */
  private final Map<List<CellSource>, List<CellSource>> lists = new HashMap<>();

  SourceFinder(SearchTrace trace, int column, SearchContext context) {
    this.trace = trace;
    this.column = column;
    this.context = context;
    tablesByNode = new FeatureTable[trace.getGraph().getNodeCount()];
  }

  /** Returns null if a limit may have left out a source. */
  @Nullable List<CellSource> findSources(int peerIndex) {
    CompiledPeer peer = trace.getGraph().getPeer(peerIndex);
    FeatureTable stored = context.createTable(peer.getStoredFactors());
    FeatureTable arrived = null;
    boolean isComplete = true;
    for (SubqueryBuilder.Origin origin : SubqueryBuilder.listOrigins(trace, peerIndex)) {
      CompiledGraph.Edge edge = origin.edge();
      if (edge == null) {
        isComplete &= unfoldFeatures(getTable(origin.node()), peer.getStoredTransition(), stored);
      } else {
        arrived = arrived != null ? arrived : context.createTable(peer.getFactors());
        isComplete &= unfoldFeatures(getTable(origin.node()), edge.transition(), arrived);
      }
    }
    isComplete &= arrived == null || unfoldFeatures(arrived, peer.getStoredTransition(), stored);
    List<CellSource> sources = new ArrayList<>(2);
    for (int feature = 0; feature < stored.getSize(); feature++) {
      CellSource source = CellSource.findSource(stored, feature, column);
      if (source != null && !sources.contains(source)) {
        sources.add(source);
      }
    }
    return isComplete ? lists.computeIfAbsent(sources, List::copyOf) : null;
  }

  private FeatureTable getTable(CompiledGraph.Node node) {
    FeatureTable table = tablesByNode[node.getIndex()];
    if (table == null) {
      table = context.createTable(trace.getGraph().getPeer(node.getPeerIndex()).getFactors());
      trace.restoreFeatures(node, column, table);
      tablesByNode[node.getIndex()] = table;
    }
    return table;
  }

  /** Adds the results to {@code source}. Returns false if a limit left some out. */
  private boolean unfoldFeatures(
      FeatureTable target, @Nullable Transition transition, FeatureTable source) {
    StepTable steps = new StepTable(target, transition);
    boolean isComplete = true;
    for (int feature = 0; feature < target.getSize(); feature++) {
      if (target.hasColumn(feature, column)) {
        isComplete &=
            context
                .getUnfolder()
                .unfoldGoal(new int[] {feature}, steps, 0, source, context.clearResults());
      }
    }
    return isComplete;
  }
}
