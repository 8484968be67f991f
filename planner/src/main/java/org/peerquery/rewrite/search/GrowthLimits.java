package org.peerquery.rewrite.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * The limits of one search. Goals have none until a {@link CycleProbe} shows a recursion. The peers
 * from which that cycle can be reached are then <i>limited</i>: they are a gap, and get no goal
 * larger than those that they have. A <i>closed</i> one gets no further goal.
 */
final class GrowthLimits {
  /** Ends a growth that no single cycle shows. Only the deadline bounds the other goals. */
  private static final int MAX_RETURNS_PER_NODE = 1024;

  /** Times the peers, the work after the first recursion past which the peers behind one close. */
  private static final long MAX_RECURSION_WORK_PER_PEER = 100_000;

  private final CompiledGraph graph;
  private final List<Recursion> recursions = new ArrayList<>();
  private final List<RewritingSearch.Gap> gaps = new ArrayList<>();

  /** By node, the kept goals that are larger than when their path was there before. */
  private final int[] returnCounts;

  // Each is replaced, and never modified.
  private BitSet limitedPeers = new BitSet();
  private BitSet closedPeers = new BitSet();
  private long recursionWork;

  GrowthLimits(CompiledGraph graph) {
    this.graph = graph;
    returnCounts = new int[graph.getNodeCount()];
  }

  List<Recursion> getRecursions() {
    return recursions;
  }

  List<RewritingSearch.Gap> listGaps() {
    return List.copyOf(gaps);
  }

  boolean isLimited(CompiledGraph.Node node) {
    return limitedPeers.get(node.getPeerIndex());
  }

  boolean isClosed(CompiledGraph.Node node) {
    return closedPeers.get(node.getPeerIndex());
  }

  void recordWork(long work) {
    if (!recursions.isEmpty()) {
      recursionWork += work;
      if (recursionWork > MAX_RECURSION_WORK_PER_PEER * graph.getPeerCount()) {
        closedPeers = limitedPeers;
      }
    }
  }

  /** Behind a recursion a goal may go around a cycle once, and be no larger than known ones. */
  boolean exceedsLimits(Rewriting rewriting, List<Rewriting> others) {
    Rewriting previous = rewriting.getPreviousVisit();
    int size = rewriting.measureSize();
    return (previous != null && previous.getPreviousVisit() != null)
        || (!others.isEmpty()
            && Stream.concat(others.stream(), recursions.stream().map(Recursion::rewriting))
                .allMatch(other -> other.measureSize() < size));
  }

  /** Records a kept goal whose path has been at its node before, with what its probe found. */
  void recordReturn(Rewriting rewriting, @Nullable Recursion recursion) {
    CompiledGraph.Node node = rewriting.getNode();
    Rewriting previous = Objects.requireNonNull(rewriting.getPreviousVisit());
    boolean isFull =
        rewriting.measureSize() > previous.measureSize()
            && ++returnCounts[node.getIndex()] == MAX_RETURNS_PER_NODE;
    if (recursion != null) {
      recursions.add(recursion);
    }
    if (recursion != null || isFull) {
      gaps.add(
          new RewritingSearch.Gap(
              Objects.requireNonNull(rewriting.getParent()),
              Objects.requireNonNull(rewriting.getEdge()),
              UnreachedReason.REWRITING_LIMIT));
      limitedPeers = addUpstreamPeers(node.getPeerIndex(), limitedPeers);
    }
    if (isFull) {
      closedPeers = addUpstreamPeers(node.getPeerIndex(), closedPeers);
    }
  }

  private BitSet addUpstreamPeers(int firstPeerIndex, BitSet peers) {
    BitSet marked = (BitSet) peers.clone();
    for (ArrayDeque<Integer> pending = new ArrayDeque<>(List.of(firstPeerIndex));
        !pending.isEmpty(); ) {
      int peerIndex = pending.removeFirst();
      if (!marked.get(peerIndex)) {
        marked.set(peerIndex);
        graph
            .listIncomingEdges(peerIndex)
            .forEach(edge -> pending.add(edge.source().getPeerIndex()));
      }
    }
    return marked;
  }
}
