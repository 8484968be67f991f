package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.SearchLimit;

/**
 * Gives a root goal that is often projected a search of its own, in the background. That plan has
 * fewer goals at each member, and is repaired after an edit. See journal/prepared-plans.md.
 * Thread-safe.
 */
final class FrequentGoals {
  /** So many executions of a projected plan cost about one search more than those of its own. */
  private static final int MIN_USE_COUNT = 8;

  private static final int MAX_COUNTED_GOAL_COUNT = 16_384;
  private static final int MAX_DUE_GOAL_COUNT = 256;
  private static final int MAX_REWRITINGS_PER_EDGE = 100;
  private static final long MAX_CPU_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final PlanCache plans;
  private final Cache<RootGoal, AtomicInteger> useCounts =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_COUNTED_GOAL_COUNT).build();

  /** With the graph that each was split for. An edit clears it. */
  private final Set<DueGoal> dueGoals = ConcurrentHashMap.newKeySet();

  private record DueGoal(RootGoal root, CompiledGraph graph) {}

  FrequentGoals(PlanCache plans) {
    this.plans = plans;
  }

  /** A search that fails, or whose plan is evicted, is repeated each time the count doubles. */
  void recordProjection(RootGoal root, CompiledGraph graph) {
    int count = useCounts.get(root, _ -> new AtomicInteger()).incrementAndGet();
    if (count >= MIN_USE_COUNT
        && (Integer.bitCount(count) == 1 || plans.hasPlan(root))
        && dueGoals.size() < MAX_DUE_GOAL_COUNT) {
      dueGoals.add(new DueGoal(root, graph));
    }
  }

  void clearDueGoals() {
    dueGoals.clear();
  }

  boolean hasDueGoal() {
    return !dueGoals.isEmpty();
  }

  /** Searches or repairs at most one plan. Returns false if none is due. */
  boolean runSearch(Deadline deadline) {
    DueGoal due = dueGoals.stream().findAny().orElse(null);
    if (due != null && dueGoals.remove(due)) {
      searchGoal(due, deadline);
    }
    return due != null;
  }

  private void searchGoal(DueGoal due, Deadline deadline) {
    SearchLimit limit =
        new SearchLimit(
            (long) MAX_REWRITINGS_PER_EDGE * due.graph().getEdges().size(), MAX_CPU_NANOS);
    try {
      if (!plans
          .getPlan(due.root(), due.graph(), limit, deadline, SearchScheduler.IMMEDIATE)
          .isShareable()) {
        plans.discardPlan(due.root());
      }
    } catch (SearchLimit.ExceededException e) {
      plans.discardPlan(due.root());
    }
  }
}
