package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.CellSource;
import org.peerquery.rewrite.factor.SourceMemo;
import org.peerquery.rewrite.feature.CellFeature;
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
  private final List<@Nullable List<CellFeature>> featuresByNode;

  /** Peers of the same layout share their lists, which keeps a screen in the processor's cache. */
  private final Map<List<CellSource>, List<CellSource>> lists = new HashMap<>();

  SourceFinder(SearchTrace trace, int column, SearchContext context) {
    this.trace = trace;
    this.column = column;
    this.context = context;
    featuresByNode = new ArrayList<>(Collections.nCopies(trace.getGraph().getNodeCount(), null));
  }

  /** Returns null if a limit may have left out a source. */
  @Nullable List<CellSource> findSources(int peerIndex) {
    CompiledPeer peer = trace.getGraph().getPeer(peerIndex);
    List<CellSource> union = List.of();
    boolean isShared = true;
    for (SubqueryBuilder.Origin origin : SubqueryBuilder.listOrigins(trace, peerIndex)) {
      CompiledGraph.Edge edge = origin.edge();
      SourceMemo memo =
          (edge == null ? peer.getStoredTransition() : Objects.requireNonNull(edge.transition()))
              .getCellSources();
      for (CellFeature feature : getFeatures(origin.node())) {
        List<CellSource> sources = memo.findSources(feature.getMemoKey());
        if (sources == null) {
          sources = unfoldSources(feature, origin, peer);
          if (sources == null) {
            return null;
          }
          sources = memo.addSources(feature.getMemoKey(), sources);
        }
        if (union.isEmpty()) {
          union = sources;
        } else if (!union.containsAll(sources)) {
          union = isShared ? new ArrayList<>(union) : union;
          isShared = false;
          for (CellSource source : sources) {
            addSource(source, union);
          }
        }
      }
    }
    return isShared ? union : lists.computeIfAbsent(union, List::copyOf);
  }

  private static void addSource(@Nullable CellSource source, List<CellSource> sources) {
    if (source != null && !sources.contains(source)) {
      sources.add(source);
    }
  }

  private List<CellFeature> getFeatures(CompiledGraph.Node node) {
    List<CellFeature> features = featuresByNode.get(node.getIndex());
    if (features == null) {
      features = trace.listCellFeatures(node, column);
      featuresByNode.set(node.getIndex(), features);
    }
    return features;
  }

  /** Returns null if a limit left out a result. */
  private @Nullable List<CellSource> unfoldSources(
      CellFeature feature, SubqueryBuilder.Origin origin, CompiledPeer peer) {
    FeatureTable table =
        context.createTable(trace.getGraph().getPeer(origin.node().getPeerIndex()).getFactors());
    feature.restoreFeature(table);
    CompiledGraph.Edge edge = origin.edge();
    FeatureTable arrived = edge == null ? table : context.createTable(peer.getFactors());
    FeatureTable stored = context.createTable(peer.getStoredFactors());
    if ((edge != null && !unfoldFeatures(table, edge.transition(), arrived))
        || !unfoldFeatures(arrived, peer.getStoredTransition(), stored)) {
      return null;
    }
    List<CellSource> sources = new ArrayList<>(2);
    for (int each = 0; each < stored.getSize(); each++) {
      addSource(CellFeature.findSource(stored, each, column), sources);
    }
    return sources;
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
