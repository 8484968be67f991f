package org.peerquery.rewrite.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.FactorUnfolder;
import org.peerquery.rewrite.graph.Transition;

/**
 * Rewrites one root goal through the mapping graph, step by step, and prunes each goal that another
 * at the same node contains. That closes cycles. The most general goal expands first, so that less
 * general ones are pruned on arrival. Used once.
 *
 * <p>Goals have no size limit until a {@link CycleProbe} shows a recursion. The peers from which
 * that cycle can be reached are then a gap, and get no goal larger than those that they have. Past
 * the deadline, only nodes without a goal get one, and only for an eighth of the time more.
 */
public final class RewritingSearch {
  /** An edge at and behind which rows can be missing, unless {@code parent} is superseded. */
  public record Gap(Rewriting parent, CompiledGraph.Edge edge, UnreachedReason reason) {}

  /** Ends a growth that no single cycle shows. Only the deadline bounds the other goals. */
  private static final int MAX_RETURNS_PER_NODE = 1024;

  /** Times the peers, the work after the first recursion past which the peers behind one close. */
  private static final long MAX_RECURSION_WORK_PER_PEER = 100_000;

  private final CompiledGraph graph;
  private final Deadline deadline;
  private final Deadline cutoff;
  private final FactorUnfolder unfolder;
  private final FactorContainment containment;
  private final KeptRewritings kept;
  private final CycleProbe cycleProbe;
  private final PriorityQueue<Rewriting> queue = new PriorityQueue<>();
  private final List<FactoredGoal> results = new ArrayList<>();
  private final @Nullable Rewriting[] shortestRewritings;

  /** By node, the kept goals that are larger than when their path was there before. */
  private final int[] returnCounts;

  private final List<Gap> gaps = new ArrayList<>();
  private final List<Gap> finalGaps = new ArrayList<>();
  private final List<Recursion> recursions = new ArrayList<>();

  /** The peers behind a recursion, and those that take no further goals. */
  private final BitSet limitedPeers = new BitSet();

  private final BitSet closedPeers = new BitSet();
  private long recursionWorkLimit = Long.MAX_VALUE;
  private int rewritingCount;
  private int keptCount;
  private boolean timedOut;
  private boolean stopsAtRecursion;

  public RewritingSearch(
      CompiledGraph graph,
      FactorUnfolder unfolder,
      FactorContainment containment,
      Deadline deadline) {
    this.graph = graph;
    this.unfolder = unfolder;
    this.containment = containment;
    this.deadline = deadline;
    cutoff = QueryBudget.createCutoffDeadline(deadline);
    kept = new KeptRewritings(graph.getNodeCount(), containment);
    cycleProbe = new CycleProbe(unfolder, containment, kept);
    shortestRewritings = new Rewriting[graph.getPeerCount()];
    returnCounts = new int[graph.getNodeCount()];
  }

  /** Makes the search end at its first recursion, which leaves no usable plan. */
  public void stopAtRecursion() {
    stopsAtRecursion = true;
  }

  public void searchFrom(List<FactoredGoal> roots, int peerIndex) {
    for (CompiledGraph.Node node : graph.getRelayNodes(peerIndex)) {
      for (FactoredGoal root : roots) {
        Rewriting rewriting = createRoot(root, node);
        if (!kept.containsGoal(node, root)) {
          keepRewriting(rewriting);
        }
      }
    }
    for (Rewriting next = queue.poll(); next != null; next = queue.poll()) {
      List<CompiledGraph.Edge> edges = next.getNode().getEdges();
      for (int index = 0; index < edges.size() && !next.isSuperseded(); index++) {
        followEdge(next, edges.get(index));
      }
    }
  }

  /** Returns the goals at {@code node} that no other contains. */
  public List<Rewriting> getRewritings(CompiledGraph.Node node) {
    return kept.getRewritings(node);
  }

  /** Returns the goal with the shortest path to a peer, which can be superseded, or null. */
  public @Nullable Rewriting getShortestRewriting(int peerIndex) {
    return shortestRewritings[peerIndex];
  }

  /** Returns {@code goal} with the empty path. */
  public Rewriting createRoot(FactoredGoal goal, CompiledGraph.Node node) {
    return new Rewriting(goal, node, null, null, ++rewritingCount);
  }

  /**
   * Returns the goals for the stored rows of {@code edge}'s source that still read its code tables.
   * They take no part in the search.
   */
  public List<Rewriting> unfoldWithCodeTables(Rewriting parent, CompiledGraph.Edge edge) {
    results.clear();
    if (!unfolder.unfoldGoal(
        parent.getGoal(), graph.getUnreplacedTransition(edge.mapping()), results)) {
      gaps.add(new Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
    }

    return results.stream()
        .map(goal -> new Rewriting(goal, edge.source(), parent, edge, ++rewritingCount))
        .toList();
  }

  public List<Gap> listGaps() {
    return Stream.concat(
            finalGaps.stream(), gaps.stream().filter(gap -> !gap.parent().isSuperseded()))
        .toList();
  }

  public List<Recursion> getRecursions() {
    return recursions;
  }

  public GoalPlan.Statistics getStatistics() {
    return new GoalPlan.Statistics(rewritingCount, rewritingCount - keptCount);
  }

  public boolean isTimedOut() {
    return timedOut;
  }

  /** Returns whether the search timed out so long ago that no more work should go into its plan. */
  public boolean isCutOff() {
    return timedOut && cutoff.isExpired();
  }

  private void followEdge(Rewriting parent, CompiledGraph.Edge edge) {
    if (stopsAtRecursion && (timedOut || !recursions.isEmpty())) {
      return;
    }
    if (unfolder.getSpentWork() > recursionWorkLimit) {
      closedPeers.or(limitedPeers);
    }
    Transition transition = edge.transition();
    timedOut |= deadline.isExpired();
    if (transition == null) {
      gaps.add(new Gap(parent, edge, UnreachedReason.LAYOUT_CHANGED));
    } else if (edge.kind() != CompiledGraph.Kind.NETWORK_SCOPE) {
      results.clear();
      boolean complete =
          !isClosed(edge.source()) && unfolder.unfoldGoal(parent.getGoal(), transition, results);
      for (int index = 0; index < results.size(); index++) {
        timedOut |= index > 0 && deadline.isExpired();
        if (isClosed(edge.source())) {
          complete = false;
          break;
        }
        offerGoal(results.get(index), parent, edge);
      }
      if (!complete && !limitedPeers.get(edge.source().getPeerIndex())) {
        gaps.add(new Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
      }
    }
  }

  private boolean isClosed(CompiledGraph.Node node) {
    return isCutOff()
        || ((timedOut || closedPeers.get(node.getPeerIndex()))
            && !kept.getRewritings(node).isEmpty());
  }

  /** Tests containment before it minimizes, because most goals are pruned. */
  private void offerGoal(FactoredGoal raw, Rewriting parent, CompiledGraph.Edge edge) {
    rewritingCount++;
    CompiledGraph.Node node = edge.source();
    FactoredGoal goal = kept.containsGoal(node, raw) ? null : containment.minimizeGoal(raw);
    if (goal == null) {
      return;
    }
    Rewriting rewriting = new Rewriting(goal, node, parent, edge, rewritingCount);
    boolean isLimited = limitedPeers.get(node.getPeerIndex());
    if (isLimited && exceedsLimits(rewriting)) {
      return;
    }
    keepRewriting(rewriting);
    Recursion recursion = isLimited ? null : cycleProbe.findRecursion(rewriting, deadline);
    if (recursion != null) {
      recursions.add(recursion);
      recursionWorkLimit =
          Math.min(
              recursionWorkLimit,
              unfolder.getSpentWork() + MAX_RECURSION_WORK_PER_PEER * graph.getPeerCount());
    }
    Rewriting previous = rewriting.getPreviousVisit();
    boolean isFull =
        previous != null
            && goal.measureSize() > previous.getGoal().measureSize()
            && ++returnCounts[node.getIndex()] == MAX_RETURNS_PER_NODE;
    if (recursion != null || isFull) {
      finalGaps.add(new Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
      markUpstreamPeers(node.getPeerIndex(), limitedPeers);
    }
    if (isFull) {
      markUpstreamPeers(node.getPeerIndex(), closedPeers);
    }
  }

  /** Behind a recursion a goal may go around a cycle once, and be no larger than known ones. */
  private boolean exceedsLimits(Rewriting rewriting) {
    Rewriting previous = rewriting.getPreviousVisit();
    int size = rewriting.getGoal().measureSize();
    List<Rewriting> others = kept.getRewritings(rewriting.getNode());
    return (previous != null && previous.getPreviousVisit() != null)
        || (!others.isEmpty()
            && Stream.concat(others.stream(), recursions.stream().map(Recursion::rewriting))
                .allMatch(other -> other.getGoal().measureSize() < size));
  }

  private void keepRewriting(Rewriting rewriting) {
    kept.addRewriting(rewriting);
    queue.add(rewriting);
    keptCount++;
    int peerIndex = rewriting.getNode().getPeerIndex();
    Rewriting shortest = shortestRewritings[peerIndex];
    if (shortest == null || rewriting.getDepth() < shortest.getDepth()) {
      shortestRewritings[peerIndex] = rewriting;
    }
  }

  private void markUpstreamPeers(int firstPeerIndex, BitSet marked) {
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
  }
}
