package org.peerquery.rewrite.search;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalContainment;
import org.peerquery.rewrite.feature.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * For each node, the goals of one search that no other there contains. A search that repairs an
 * earlier one starts with that one's goals, and restores those of a node when it first needs them.
 * Thread-safe where the caller holds the lock of the node, which is its {@link FeatureTable}.
 */
final class KeptGoals {
  private final CompiledGraph graph;
  private final SearchSpace space;
  private final AtomicReferenceArray<GoalIndex<Rewriting>> indexes;

  /** By node, the goal with the shortest path. */
  private final @Nullable Rewriting[] shortestRewritings;

  /** By peer, whether it has gained or lost a goal in this search. */
  private final boolean[] isChanged;

  private @Nullable TraceReplay replay;

  KeptGoals(CompiledGraph graph, SearchSpace space) {
    this.space = space;
    this.graph = graph;
    indexes = new AtomicReferenceArray<>(graph.getNodeCount());
    shortestRewritings = new Rewriting[graph.getNodeCount()];
    isChanged = new boolean[graph.getPeerCount()];
  }

  /** Must precede all other calls. */
  void setReplay(TraceReplay earlierGoals) {
    replay = earlierGoals;
    earlierGoals.getPeersWithLosses().stream().forEach(peerIndex -> isChanged[peerIndex] = true);
  }

  @Nullable GoalIndex<Rewriting> findIndex(CompiledGraph.Node node) {
    return indexes.get(node.getIndex());
  }

  GoalIndex<Rewriting> getIndex(CompiledGraph.Node node, GoalContainment containment) {
    GoalIndex<Rewriting> index = indexes.get(node.getIndex());
    return index != null ? index : createIndex(node, containment);
  }

  private synchronized GoalIndex<Rewriting> createIndex(
      CompiledGraph.Node node, GoalContainment containment) {
    GoalIndex<Rewriting> index = indexes.get(node.getIndex());
    if (index == null) {
      index = new GoalIndex<>(space.getTable(node));
      List<Rewriting> restored = replay == null ? List.of() : replay.restoreRewritings(node);
      synchronized (index.getTable()) {
        for (Rewriting rewriting : restored) {
          if (rewriting.isSuperseded() || index.containsGoal(rewriting.getGoal(), containment)) {
            rewriting.markSuperseded();
          } else {
            index.addGoal(rewriting.getGoal(), rewriting, Rewriting::markSuperseded, containment);
          }
          offerShortest(rewriting);
        }
      }
      indexes.set(node.getIndex(), index);
    }
    return index;
  }

  /** Adds the rewriting whose goal the index of its node does not contain. */
  void addRewriting(Rewriting rewriting, GoalContainment containment) {
    getIndex(rewriting.getNode(), containment)
        .addGoal(rewriting.getGoal(), rewriting, Rewriting::markSuperseded, containment);
    offerShortest(rewriting);
    isChanged[rewriting.getNode().getPeerIndex()] = true;
  }

  /** Restores no goal. */
  boolean hasRewritings(CompiledGraph.Node node) {
    GoalIndex<Rewriting> index = indexes.get(node.getIndex());
    return index != null ? !index.isEmpty() : replay != null && replay.hasEntries(node);
  }

  boolean isChanged(int peerIndex) {
    return isChanged[peerIndex];
  }

  @Nullable Rewriting findShortestRewriting(int peerIndex, GoalContainment containment) {
    Rewriting shortest = null;
    for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
      getIndex(node, containment);
      shortest = chooseShorter(shortest, shortestRewritings[node.getIndex()]);
    }
    return shortest;
  }

  /** Call it once, after the search. */
  SearchTrace createTrace(GoalContainment containment) {
    BitSet changedPeers = new BitSet();
    for (int peerIndex = 0; peerIndex < isChanged.length; peerIndex++) {
      changedPeers.set(peerIndex, isChanged[peerIndex]);
    }
    SearchTrace trace = new SearchTrace(graph.getEdges(), 2 * graph.getNodeCount());
    if (replay != null) {
      replay.copyEntries(trace, changedPeers);
    }
    changedPeers.stream().forEach(peerIndex -> addEntries(peerIndex, trace, containment));
    trace.compactEntries();
    return trace;
  }

  private void addEntries(int peerIndex, SearchTrace trace, GoalContainment containment) {
    Rewriting shortest = findShortestRewriting(peerIndex, containment);
    if (shortest != null) {
      trace.setState(addEntry(shortest, trace), SearchTrace.SHORTEST);
    }
    for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
      for (Rewriting rewriting : getIndex(node, containment)) {
        trace.setState(addEntry(rewriting, trace), SearchTrace.KEPT);
      }
    }
  }

  private static int addEntry(Rewriting rewriting, SearchTrace trace) {
    if (rewriting.getTraceEntry() == SearchTrace.NONE) {
      Rewriting parent = rewriting.getParent();
      CompiledGraph.Edge edge = rewriting.getEdge();
      rewriting.setTraceEntry(
          trace.addEntry(
              parent == null ? SearchTrace.NONE : addEntry(parent, trace),
              edge == null ? SearchTrace.NONE : edge.index(),
              rewriting.getTable().computeHash(rewriting.getGoal())));
    }
    return rewriting.getTraceEntry();
  }

  private void offerShortest(Rewriting rewriting) {
    int nodeIndex = rewriting.getNode().getIndex();
    shortestRewritings[nodeIndex] = chooseShorter(shortestRewritings[nodeIndex], rewriting);
  }

  private static @Nullable Rewriting chooseShorter(
      @Nullable Rewriting first, @Nullable Rewriting second) {
    return first == null || (second != null && second.getDepth() < first.getDepth())
        ? second
        : first;
  }
}
