package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * Keeps the plans of root goals within a memory budget. A plan is for one graph version. Its search
 * replays memos that outlive versions, so a new version needs no repair. Thread-safe.
 */
final class PlanCache {
  /**
   * The estimated heap use of one goal of a subquery, with its path and its share of the encoding.
   */
  private static final int BYTES_PER_GOAL = 450;

  /** One root goal's entry. Its lock makes concurrent queries wait for one search. */
  private static final class Entry {
    final ReentrantLock lock = new ReentrantLock(true);
    volatile @Nullable VersionedPlan plan;
  }

  private record VersionedPlan(CompiledGraph graph, GoalPlanner.Result result) {}

  private final Cache<RootGoal, Entry> entries;

  PlanCache(long maxBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .expireAfter(
                new ReuseExpiry<RootGoal, Entry>(Duration.ofSeconds(30), Duration.ofMinutes(10)))
            .weigher(
                (_, entry) -> {
                  VersionedPlan plan = entry.plan;
                  return BYTES_PER_GOAL * (plan == null ? 1 : 1 + countGoals(plan.result().plan()));
                })
            .build();
  }

  private static int countGoals(GoalPlan plan) {
    return plan.subqueries().stream().mapToInt(subquery -> subquery.paths().size()).sum();
  }

  /** Throws {@code OVERLOADED} if the plan needs a search that cannot start in time. */
  GoalPlanner.Result getPlan(
      RootGoal root,
      CompiledGraph graph,
      Supplier<GoalPlanner.Result> search,
      Deadline deadline,
      SearchScheduler searches) {
    Entry entry = entries.get(root, _ -> new Entry());
    GoalPlanner.Result cached = findCurrentPlan(entry, graph);
    if (cached != null) {
      return cached;
    }
    searches.recordCacheMiss();
    if (!tryLockEntry(entry, deadline)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED, "a query of the same shape is still being planned; retry later");
    }
    try {
      return updatePlan(root, entry, graph, () -> searches.runSearch(search));
    } finally {
      entry.lock.unlock();
    }
  }

  private static boolean tryLockEntry(Entry entry, Deadline deadline) {
    try {
      return entry.lock.tryLock(deadline.getRemainingMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Drops the plans of all graphs but {@code graph}. */
  void retainPlans(CompiledGraph graph) {
    entries
        .asMap()
        .values()
        .removeIf(entry -> entry.plan != null && findCurrentPlan(entry, graph) == null);
  }

  private GoalPlanner.Result updatePlan(
      RootGoal root, Entry entry, CompiledGraph graph, Supplier<GoalPlanner.Result> search) {
    GoalPlanner.Result cached = findCurrentPlan(entry, graph);
    if (cached != null) {
      return cached;
    }
    GoalPlanner.Result result = search.get();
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
