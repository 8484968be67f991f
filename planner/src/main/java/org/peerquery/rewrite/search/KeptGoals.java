package org.peerquery.rewrite.search;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.GoalContainment;
import org.peerquery.rewrite.feature.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * For each node, the goals of one search that no other there contains. A search that repairs an
 * earlier one starts with that one's goals, and restores those of a node when it first needs them.
 */
final class KeptGoals {
  private final CompiledGraph graph;
  private final SearchContext context;
  private final GoalContainment containment;
  private final @Nullable GoalIndex<Rewriting>[] indexes;

  /** By node, the goal with the shortest path. */
  private final @Nullable Rewriting[] shortestRewritings;

  /** The peers that have gained or lost a goal in this search. */
  private final BitSet changedPeers = new BitSet();

  private final @Nullable TraceReplay replay;
  private final TraceBuilder trace;

  @SuppressWarnings({"unchecked", "rawtypes"}) // The array stays private.
  KeptGoals(CompiledGraph graph, SearchContext context, @Nullable TraceReplay replay) {
    this.graph = graph;
    this.context = context;
    this.replay = replay;
    containment = context.getContainment();
    indexes = new GoalIndex[graph.getNodeCount()];
    shortestRewritings = new Rewriting[graph.getNodeCount()];
    trace = replay == null ? new TraceBuilder(graph, null) : replay.getSuccessor();
    if (replay != null) {
      changedPeers.or(replay.getPeersWithLosses());
    }
  }

  @Nullable GoalIndex<Rewriting> findIndex(CompiledGraph.Node node) {
    return indexes[node.getIndex()];
  }

  GoalIndex<Rewriting> getIndex(CompiledGraph.Node node) {
    GoalIndex<Rewriting> index = indexes[node.getIndex()];
    return index != null ? index : createIndex(node);
  }

  private GoalIndex<Rewriting> createIndex(CompiledGraph.Node node) {
    GoalIndex<Rewriting> index = new GoalIndex<>(context.getTable(node));
    for (Rewriting rewriting :
        replay == null ? List.<Rewriting>of() : replay.restoreRewritings(node)) {
      if (!rewriting.isSuperseded()) {
        index.appendGoal(rewriting.getGoal(), rewriting);
      }
      offerShortest(rewriting);
    }
    indexes[node.getIndex()] = index;
    return index;
  }

  /** Adds the rewriting whose goal the index of its node does not contain. */
  void addRewriting(Rewriting rewriting) {
    getIndex(rewriting.getNode())
        .addGoal(
            rewriting.getGoal(),
            rewriting,
            contained -> {
              contained.markSuperseded();
              rewriting.addStepBits(contained.getStepBits());
            },
            containment);
    recordRewriting(rewriting);
  }

  /** Adds a root goal that another contains, because its empty path is still the shortest. */
  void addSupersededRoot(Rewriting root) {
    root.markSuperseded();
    recordRewriting(root);
  }

  private void recordRewriting(Rewriting rewriting) {
    offerShortest(rewriting);
    trace.addRewriting(rewriting, getIndex(rewriting.getNode()).size());
    changedPeers.set(rewriting.getNode().getPeerIndex());
  }

  boolean isChanged(int peerIndex) {
    return changedPeers.get(peerIndex);
  }

  /** Call it once, after the search. */
  SearchTrace finishTrace() {
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
        if (changedPeers.get(peerIndex)) {
          flagEntries(node);
        }
        GoalIndex<Rewriting> index = findIndex(node);
        if (index != null) {
          index.forEach(trace::updateStepBits);
        }
      }
    }
    return trace.buildTrace(context);
  }

  private void flagEntries(CompiledGraph.Node node) {
    if (replay != null) {
      replay.clearFlags(node);
    }
    Rewriting mostGeneral = null;
    for (Rewriting rewriting : getIndex(node)) {
      trace.addFlags(rewriting.getTraceEntry(), SearchTrace.KEPT);
      if (mostGeneral == null || rewriting.getPriority() < mostGeneral.getPriority()) {
        mostGeneral = rewriting;
      }
    }
    Rewriting shortest = shortestRewritings[node.getIndex()];
    if (mostGeneral != null && shortest != null) {
      trace.addFlags(mostGeneral.getTraceEntry(), SearchTrace.MOST_GENERAL);
      trace.addFlags(shortest.getTraceEntry(), SearchTrace.SHORTEST);
    }
  }

  private void offerShortest(Rewriting rewriting) {
    Rewriting shortest = shortestRewritings[rewriting.getNode().getIndex()];
    if (shortest == null || rewriting.getDepth() < shortest.getDepth()) {
      shortestRewritings[rewriting.getNode().getIndex()] = rewriting;
    }
  }
}
