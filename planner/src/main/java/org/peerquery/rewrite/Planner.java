package org.peerquery.rewrite;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;

/**
 * Rewrites a query in one peer's layout into subqueries for all peers that can contribute. It does
 * no I/O, and is thread-safe.
 */
public final class Planner {
  /** The most root goals that network-scoped mappings may add to one query. */
  private static final int MAX_DERIVED_GOAL_COUNT = 256;

  /**
   * In a graph with fewer mappings a search takes a few milliseconds, so wide plans gain nothing.
   */
  private static final int MIN_WIDE_PLAN_MAPPING_COUNT = 100;

  private static final int MAX_SEARCH_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 2, 4);

  private final CompiledGraphCache graphs;
  private final int minWidePlanMappingCount;
  private final GoalTable goalTable = new GoalTable();
  private final PlanCache planCache;
  private final WidePlanner widePlanner;

  public Planner() {
    this(new CompiledGraphCache(), MIN_WIDE_PLAN_MAPPING_COUNT, new BackgroundExecutor());
  }

  /**
   * Creates a planner without a background thread, which projects wide plans in graphs of at least
   * {@code minWidePlanMappingCount} mappings.
   */
  public Planner(int minWidePlanMappingCount) {
    this(new CompiledGraphCache(), minWidePlanMappingCount, Runnable::run);
  }

  private Planner(CompiledGraphCache graphs, int minWidePlanMappingCount, Executor background) {
    this.graphs = graphs;
    this.minWidePlanMappingCount = minWidePlanMappingCount;
    long heapBytes = Runtime.getRuntime().maxMemory();
    SearchGate newSearchGate = new SearchGate(MAX_SEARCH_COUNT, 8 * MAX_SEARCH_COUNT);
    SearchGate repairGate = new SearchGate(MAX_SEARCH_COUNT, Integer.MAX_VALUE);
    planCache = new PlanCache(heapBytes / 5, Duration.ofMinutes(1), newSearchGate, repairGate);
    PlanCache widePlans =
        new PlanCache(heapBytes / 5, Duration.ofDays(1), newSearchGate, repairGate);
    widePlanner =
        new WidePlanner(new WideGoals(graphs, goalTable, widePlans, background), heapBytes / 16);
  }

  /**
   * Returns a planner without a background thread, which shares only the compiled graphs with this
   * one.
   */
  public Planner withEmptyCaches() {
    return new Planner(graphs, minWidePlanMappingCount, Runnable::run);
  }

  /**
   * Plans {@code query}. Rewriting gets half of the time that {@code deadline} leaves. If it needs
   * more, or exceeds its budget, the plan is sound and lists the peers that may lack rows.
   */
  public QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline) {
    graph.getLayout(peer); // Rejects a peer that is no member.

    CompiledGraph compiled = graphs.compileGraph(graph);
    List<JoinPlan> joins =
        splitQuery(query, compiled, compiled.getPeer(compiled.getPeerIndex(peer)));

    Deadline planningDeadline = deadline.shortenBy(deadline.getRemainingMillis() / 2);
    GoalPlanner planner = GoalPlanner.createPlanner(compiled, goalTable, planningDeadline);
    Map<RootGoal, GoalPlan> goalPlans = new LinkedHashMap<>();
    List<JoinPlan> pending = new ArrayList<>(joins);
    int derivedGoalCount = 0;
    for (int index = 0; index < pending.size(); index++) {
      for (JoinPlan.Component component : pending.get(index).components()) {
        RootGoal root = component.root();
        if (!goalPlans.containsKey(root)) {
          boolean abandoned =
              index >= joins.size()
                  && (++derivedGoalCount > MAX_DERIVED_GOAL_COUNT
                      || planningDeadline.isExpired()
                      || planner.isOversized(root));
          GoalPlan plan =
              abandoned
                  ? planner.abandonGoal(root)
                  : planRoot(root, compiled, planner, planningDeadline);
          goalPlans.put(root, plan);
          plan.derivations().forEach(derivation -> pending.add(derivation.join()));
        }
      }
    }
    return new QueryPlan(joins, goalPlans);
  }

  /** Compiles {@code graph} ahead of the first query that needs it. */
  public void prepareGraph(MappingGraph graph) {
    graphs.compileGraph(graph);
  }

  private GoalPlan planRoot(
      RootGoal root, CompiledGraph graph, GoalPlanner planner, Deadline deadline) {
    GoalPlan plan = planCache.findPlan(root, graph);
    if (plan == null && graph.getGraph().mappings().size() >= minWidePlanMappingCount) {
      plan = widePlanner.findPlan(root, graph, deadline);
      if (plan != null) {
        planCache.discardPlan(root);
      }
    }
    return plan != null ? plan : planCache.getPlan(root, graph, planner, deadline);
  }

  /** A query is a rule that reads the union of all paths, so it unfolds and splits like one. */
  private static List<JoinPlan> splitQuery(Query query, CompiledGraph graph, CompiledPeer peer) {
    Layout layout = peer.getLayout();
    Workspace workspace = new Workspace();
    GoalSplitter splitter = new GoalSplitter(graph, peer, workspace);
    int columnCount = query.columnNames().size();
    Atom resultRow = new Atom(0, IntStream.range(0, columnCount).toArray(), false);
    List<Output> outputs =
        IntStream.range(0, columnCount)
            .mapToObj(column -> new Output(column, Variables.getVariable(column), List.of()))
            .toList();
    CompiledRule[] rules =
        query.branches().stream()
            .flatMap(branch -> RuleCompiler.compileSelect(branch, layout).stream())
            .toArray(CompiledRule[]::new);
    Unfolder.Unfolding unfolding =
        workspace.unfoldGoal(
            new Goal(
                columnCount,
                columnCount,
                new Conjunction(List.of(resultRow), List.of(), outputs),
                List.of()),
            new RuleSet(_ -> rules, layout, false, RowMerging.NONE));
    if (!unfolding.complete()
        || !unfolding.goals().stream()
            .allMatch(goal -> splitter.splitGoal(workspace.minimizeGoal(goal)))) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the query has too many combinations of UNION, OR and LEFT JOIN on shared columns; split it into several queries");
    }
    return splitter.getJoins();
  }
}
