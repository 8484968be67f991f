package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * Keeps the plans of root goals within a memory budget. A plan is for one graph version. Its search
 * replays memos that outlive versions, so a new version needs no repair. Thread-safe.
 */
final class PlanCache {
  /** The estimated heap use of one subquery's entry and paths. */
  private static final int BYTES_PER_SUBQUERY = 300;

  /** One root goal's entry. Its gate makes concurrent queries wait for one search. */
  private static final class Entry {
    final SearchGate gate = new SearchGate(1, Integer.MAX_VALUE);
    volatile @Nullable VersionedPlan plan;
  }

  private record VersionedPlan(CompiledGraph graph, GoalPlanner.Result result) {}

  private final Cache<RootGoal, Entry> entries;
  private final SearchGate searchGate;

  PlanCache(long maxBytes, SearchGate searchGate) {
    this.searchGate = searchGate;
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .expireAfter(
                new ReuseExpiry<RootGoal, Entry>(Duration.ofSeconds(30), Duration.ofMinutes(10)))
            .weigher(
                (_, entry) -> {
                  VersionedPlan plan = entry.plan;
                  return BYTES_PER_SUBQUERY
                      * (plan == null ? 1 : 1 + plan.result().plan().subqueries().size());
                })
            .build();
  }

  /** Throws {@code OVERLOADED} if the plan needs a search that cannot start in time. */
  GoalPlanner.Result getPlan(
      RootGoal root, CompiledGraph graph, Supplier<GoalPlanner.Result> search, Deadline deadline) {
    Entry entry = entries.get(root, _ -> new Entry());
    GoalPlanner.Result cached = findCurrentPlan(entry, graph);
    return cached != null
        ? cached
        : entry.gate.runSearch(
            deadline.getRemainingMillis(), () -> updatePlan(root, entry, graph, search, deadline));
  }

  /** Drops the plans of all graphs but {@code graph}. */
  void retainPlans(CompiledGraph graph) {
    entries
        .asMap()
        .values()
        .removeIf(entry -> entry.plan != null && findCurrentPlan(entry, graph) == null);
  }

  private GoalPlanner.Result updatePlan(
      RootGoal root,
      Entry entry,
      CompiledGraph graph,
      Supplier<GoalPlanner.Result> search,
      Deadline deadline) {
    GoalPlanner.Result cached = findCurrentPlan(entry, graph);
    if (cached != null) {
      return cached;
    }
    GoalPlanner.Result result = searchGate.runSearch(deadline.getRemainingMillis() / 2, search);
    VersionedPlan previous = entry.plan;
    if (!result.timedOut()
        && (previous == null
            || previous.graph().getGraph().version() <= graph.getGraph().version())) {
      entry.plan = new VersionedPlan(graph, result);
      // Updates the weight, unless the plan was discarded meanwhile.
      entries.asMap().replace(root, entry, entry);
    }
    return result;
  }

  private static GoalPlanner.@Nullable Result findCurrentPlan(Entry entry, CompiledGraph graph) {
    VersionedPlan plan = entry.plan;
    return plan != null && plan.graph().equals(graph) ? plan.result() : null;
  }
}
