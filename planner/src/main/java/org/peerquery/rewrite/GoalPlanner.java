package org.peerquery.rewrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;

/** Plans one root goal: searches within growth limits, then assembles subqueries and gaps. */
final class GoalPlanner {
  /**
   * A plan with the nodes that keep its memo alive.
   *
   * @param timedOut whether the deadline shaped the plan, which must then not be cached
   */
  record Result(GoalPlan plan, List<GoalNode> nodes, boolean timedOut) {}

  /** The work that planning one goal may take, retries included, beside that for each peer. */
  private static final long BASE_WORK_BUDGET = 5_000_000;

  /** About ten times what a peer of the benchmark network needs. */
  private static final long WORK_BUDGET_PER_PEER = 5_000;

  /** For a wide search or a projection, after which a direct search may still be needed. */
  static final long SPECULATIVE_WORK_BUDGET_PER_PEER = WORK_BUDGET_PER_PEER / 2;

  private static final int MAX_RETRY_COUNT = 4;
  private static final int SIZE_ALLOWANCE = 24;
  private static final int MAX_NAMED_MAPPING_COUNT = 5;

  private final CompiledGraph graph;
  private final GoalTable goalTable;
  private final Deadline deadline;
  private final long workBudget;

  private GoalPlanner(
      CompiledGraph graph, GoalTable goalTable, Deadline deadline, long workBudget) {
    this.graph = graph;
    this.goalTable = goalTable;
    this.deadline = deadline;
    this.workBudget = workBudget;
  }

  static GoalPlanner createPlanner(CompiledGraph graph, GoalTable goalTable, Deadline deadline) {
    return new GoalPlanner(
        graph, goalTable, deadline, BASE_WORK_BUDGET + WORK_BUDGET_PER_PEER * graph.getPeerCount());
  }

  /** Returns a planner that gives up early, for a plan that the query can do without. */
  static GoalPlanner createSpeculative(
      CompiledGraph graph, GoalTable goalTable, Deadline deadline) {
    return new GoalPlanner(
        graph, goalTable, deadline, SPECULATIVE_WORK_BUDGET_PER_PEER * graph.getPeerCount());
  }

  Result planGoal(RootGoal root) {
    int rootIndex = graph.getPeerIndex(root.peer());
    GoalNode node = goalTable.internGoal(root.goal(), graph.getPeer(rootIndex));
    long remainingWork = workBudget;
    RewritingSearch search = runSearch(node, rootIndex, 0, remainingWork);
    boolean timedOut = search.isTimedOut();
    remainingWork = Math.min(remainingWork - search.getSpentWork(), BASE_WORK_BUDGET);
    for (int retry = 1;
        retry <= MAX_RETRY_COUNT
            && search.hasGrowingGoals()
            && !search.isExhausted()
            && remainingWork > 0;
        retry++) {
      RewritingSearch wider = runSearch(node, rootIndex, retry, remainingWork);
      timedOut |= wider.isTimedOut();
      remainingWork -= wider.getSpentWork();
      if (wider.isExhausted()) {
        break;
      }
      // Larger goals cost more to evaluate, so they are used only if they complete the answer.
      search = wider.hasGrowingGoals() ? search : wider;
    }
    return new Result(assemblePlan(search), search.listNodes(), timedOut);
  }

  /**
   * Returns whether a root goal from a network-scoped mapping shows that such goals keep growing.
   */
  boolean isOversized(RootGoal root) {
    GoalMeasures measures =
        GoalMeasures.measureGoal(root.goal(), graph.getPeer(graph.getPeerIndex(root.peer())));
    return measures.size() > SIZE_ALLOWANCE / 2 || measures.selfJoinCount() > MAX_RETRY_COUNT;
  }

  /** Returns the plan that has no rows and reports every peer that could contribute one. */
  GoalPlan abandonGoal(RootGoal root) {
    RewritingSearch.Gap gap =
        new RewritingSearch.Gap(
            graph.getPeerIndex(root.peer()),
            MappingPath.Empty.INSTANCE,
            UnreachedReason.REWRITING_LIMIT,
            "");
    String warning =
        "the network-scoped mappings that read peer '"
            + root.peer()
            + "' produce more joins than the planner follows; simplify their rules or remove SET JOIN SCOPE NETWORK";
    return new GoalPlan(
        List.of(),
        List.of(),
        findUnplannedPeers(List.of(gap)),
        List.of(warning),
        new GoalPlan.Statistics(0, 0));
  }

  private RewritingSearch runSearch(GoalNode root, int rootIndex, int retry, long workBudget) {
    GoalMeasures measures = root.getMeasures();
    int size = Math.min(2 * measures.size() + SIZE_ALLOWANCE, GoalCodec.MAX_TERM_DEPTH / 2);
    RewritingSearch search =
        new RewritingSearch(
            graph,
            goalTable,
            new RewritingSearch.Limits(
                measures.selfJoinCount() + (1 << retry),
                Math.max(size, measures.size()),
                workBudget),
            deadline);
    search.searchFrom(root, rootIndex);
    return search;
  }

  private GoalPlan assemblePlan(RewritingSearch search) {
    SubqueryBuilder builder = new SubqueryBuilder(deadline);
    List<PeerSubquery> subqueries = new ArrayList<>(graph.getPeerCount());
    for (int index = 0; index < graph.getPeerCount(); index++) {
      List<Rewriting> rewritings = search.getRewritings(index);
      PeerSubquery subquery =
          rewritings.isEmpty() ? null : builder.buildSubquery(graph.getPeer(index), rewritings);
      if (subquery != null) {
        subqueries.add(subquery);
      }
    }
    List<RewritingSearch.Gap> gaps = new ArrayList<>(search.getGaps());
    List<GoalPlan.Derivation> derivations = new ArrayList<>();
    for (RewritingSearch.NetworkGoal goal : search.getNetworkGoals()) {
      GoalSplitter splitter =
          new GoalSplitter(graph, graph.getPeer(goal.peerIndex()), new Workspace());
      if (!splitter.splitGoal(goal.goal()) && goal.path() instanceof MappingPath.Step step) {
        gaps.add(
            new RewritingSearch.Gap(
                goal.peerIndex(), step, UnreachedReason.REWRITING_LIMIT, step.mapping()));
      }
      splitter
          .getJoins()
          .forEach(join -> derivations.add(new GoalPlan.Derivation(goal.path(), join)));
    }
    return new GoalPlan(
        List.copyOf(subqueries),
        List.copyOf(derivations),
        findUnplannedPeers(gaps),
        describeGaps(gaps, search.isTimedOut()),
        search.getStatistics());
  }

  /** Returns each peer at or behind a gap, with a shortest path through one. */
  private List<GoalPlan.UnplannedPeer> findUnplannedPeers(List<RewritingSearch.Gap> gaps) {
    List<GoalPlan.UnplannedPeer> unplanned = new ArrayList<>();
    BitSet seen = new BitSet();
    for (ArrayDeque<RewritingSearch.Gap> pending = new ArrayDeque<>(gaps); !pending.isEmpty(); ) {
      RewritingSearch.Gap gap = pending.removeFirst();
      if (!seen.get(gap.peerIndex())) {
        seen.set(gap.peerIndex());
        unplanned.add(
            new GoalPlan.UnplannedPeer(
                graph.getPeer(gap.peerIndex()).getName(), gap.path(), gap.reason()));
        for (CompiledGraph.Edge edge : graph.getIncomingEdges(gap.peerIndex())) {
          pending.add(
              new RewritingSearch.Gap(
                  edge.source(),
                  new MappingPath.Step(
                      gap.path(), edge.name(), graph.getPeer(edge.source()).getName()),
                  gap.reason(),
                  gap.mapping()));
        }
      }
    }
    return List.copyOf(unplanned);
  }

  private List<String> describeGaps(List<RewritingSearch.Gap> gaps, boolean timedOut) {
    Set<String> warnings = new LinkedHashSet<>();
    Set<String> growing = new LinkedHashSet<>();
    for (RewritingSearch.Gap gap : gaps) {
      BrokenMapping broken = graph.getGraph().brokenMappings().get(gap.mapping());
      if (broken != null) {
        warnings.add(
            "mapping '"
                + broken.name()
                + "' no longer fits the layouts of its peers: "
                + broken.problem());
      } else if (growing.size() < MAX_NAMED_MAPPING_COUNT) {
        growing.add(gap.mapping());
      }
    }
    if (!growing.isEmpty()) {
      warnings.add(
          timedOut
              ? "rewriting ran out of time; repeat the query with a larger timeout_ms"
              : "rewriting reached its limit at the mappings "
                  + String.join(", ", growing)
                  + "; run 'peerquery network check' to find a cycle that joins one entity by two identifiers");
    }
    return List.copyOf(warnings);
  }
}
