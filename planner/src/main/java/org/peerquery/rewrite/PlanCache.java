package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/**
 * Keeps the newest plan of each root goal, within a memory budget. A plan that timed out or is for
 * an earlier version stays until it is replaced, because its nodes hold the memo that makes the
 * next search cheap.
 */
final class PlanCache {
  /** The estimated heap use of one node, with its share of steps, subqueries and paths. */
  private static final int BYTES_PER_NODE = 900;

  /** One root goal's entry. Its gate makes concurrent queries wait for one search. */
  private static final class Entry {
    final SearchGate gate = new SearchGate(1, Integer.MAX_VALUE);
    volatile @Nullable VersionedPlan plan;
  }

  private record VersionedPlan(
      WeakReference<CompiledGraph> graph, long version, GoalPlanner.Result result) {}

  private final Cache<RootGoal, Entry> entries;
  private final SearchGate newSearchGate;

  /** Most repairs are quick, so they do not queue behind new searches. */
  private final SearchGate repairGate;

  /** Drops a plan that is not used within {@code probation} of its search. */
  PlanCache(long maxBytes, Duration probation, SearchGate newSearchGate, SearchGate repairGate) {
    this.newSearchGate = newSearchGate;
    this.repairGate = repairGate;
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .expireAfter(new ReuseExpiry<RootGoal, Entry>(probation, Duration.ofDays(1)))
            .weigher(
                (_, entry) -> {
                  VersionedPlan plan = entry.plan;
                  return BYTES_PER_NODE * (plan == null ? 1 : 1 + plan.result().nodes().size());
                })
            .build();
  }

  /** Throws {@code OVERLOADED} if the plan needs a search that cannot start in time. */
  GoalPlan getPlan(RootGoal root, CompiledGraph graph, GoalPlanner planner, Deadline deadline) {
    Entry entry = entries.get(root, _ -> new Entry());
    GoalPlan cached = findCurrentPlan(entry, graph);
    return cached != null
        ? cached
        : entry.gate.runSearch(
            deadline.getRemainingMillis(), () -> updatePlan(root, entry, graph, planner, deadline));
  }

  /** Returns whether {@code root} has been searched for any version. */
  boolean hasPlan(RootGoal root) {
    Entry entry = entries.policy().getIfPresentQuietly(root);
    return entry != null && entry.plan != null;
  }

  /** Returns the plan of {@code root} for {@code graph}, or null if that needs a search. */
  @Nullable GoalPlan findPlan(RootGoal root, CompiledGraph graph) {
    Entry entry = entries.getIfPresent(root);
    return entry == null ? null : findCurrentPlan(entry, graph);
  }

  void discardPlan(RootGoal root) {
    entries.invalidate(root);
  }

  private GoalPlan updatePlan(
      RootGoal root, Entry entry, CompiledGraph graph, GoalPlanner planner, Deadline deadline) {
    GoalPlan cached = findCurrentPlan(entry, graph);
    if (cached != null) {
      return cached;
    }
    VersionedPlan previous = entry.plan;
    SearchGate gate = previous == null || previous.result().timedOut() ? newSearchGate : repairGate;
    GoalPlanner.Result result =
        gate.runSearch(deadline.getRemainingMillis() / 2, () -> planner.planGoal(root));
    long version = graph.getGraph().version();
    if (previous == null || previous.result().timedOut() || previous.version() <= version) {
      entry.plan =
          new VersionedPlan(
              new WeakReference<>(graph),
              version,
              previous != null && result.timedOut() ? addNodes(result, previous.result()) : result);
      // Updates the weight, unless the plan was discarded meanwhile.
      entries.asMap().replace(root, entry, entry);
    }
    return result.plan();
  }

  /** An unfinished search has not shown which earlier nodes are obsolete, so it keeps them all. */
  private static GoalPlanner.Result addNodes(
      GoalPlanner.Result result, GoalPlanner.Result earlier) {
    return new GoalPlanner.Result(
        result.plan(),
        Stream.concat(result.nodes().stream(), earlier.nodes().stream()).distinct().toList(),
        result.timedOut());
  }

  private static @Nullable GoalPlan findCurrentPlan(Entry entry, CompiledGraph graph) {
    VersionedPlan plan = entry.plan;
    return plan != null && plan.graph().refersTo(graph) && !plan.result().timedOut()
        ? plan.result().plan()
        : null;
  }
}
