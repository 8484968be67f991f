package org.peerquery.rewrite;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.SearchLimit;

/**
 * Searches and repairs the wide goals of {@link GoalFamily families} in the background, so that no
 * query waits for columns that it does not select. Thread-safe.
 */
final class WidePlans {
  private static final long TIMEOUT_MILLIS = 120_000;

  private final PlanCache plans;

  /** Their searches share the background threads, and come last. */
  private final FrequentGoals frequentGoals;

  /** The families that need a new wide goal. */
  private final Set<GoalFamily> dueFamilies = ConcurrentHashMap.newKeySet();

  // The families whose plans queries have used since the last edit, and those from before it that
  // await their repair. So the repairs in the background are never more than the queries.
  private final Set<GoalFamily> usedFamilies = ConcurrentHashMap.newKeySet();
  private final Set<GoalFamily> outdatedFamilies = ConcurrentHashMap.newKeySet();

  private volatile @Nullable CompiledGraph newestGraph;

  WidePlans(PlanCache plans, FrequentGoals frequentGoals) {
    this.frequentGoals = frequentGoals;
    this.plans = plans;
  }

  void setNewestGraph(CompiledGraph graph) {
    newestGraph = graph;
    outdatedFamilies.addAll(usedFamilies);
    usedFamilies.clear();
  }

  void addDueFamily(GoalFamily family) {
    dueFamilies.add(family);
  }

  /** The scheduler can drop an offer, so each query repeats it. */
  void offerSearches(SearchScheduler searches) {
    if (!dueFamilies.isEmpty() || !outdatedFamilies.isEmpty() || frequentGoals.hasDueGoal()) {
      searches.offerBackgroundSearch(() -> runSearches(TIMEOUT_MILLIS));
    }
  }

  /**
   * Returns when no repair or search is due. Each has {@code timeoutMillis}. Repairs come first,
   * because they are shorter, and a query would have to wait for them.
   */
  void runSearches(long timeoutMillis) {
    while (!Thread.currentThread().isInterrupted()) {
      Deadline deadline = Deadline.afterMillis(timeoutMillis);
      GoalFamily outdated =
          pollFamily(outdatedFamilies, Comparator.comparingDouble(GoalFamily::computeUseRate));
      GoalFamily due =
          outdated != null
              ? null
              : pollFamily(
                  dueFamilies, Comparator.comparingLong(GoalFamily::getMissedRewritingCount));
      if (outdated != null) {
        var _ = repairPlan(outdated, deadline);
      } else if (due != null) {
        searchWideGoal(due, deadline);
        usedFamilies.add(due);
      } else if (!frequentGoals.runSearch(deadline)) {
        return;
      }
    }
  }

  /** Removes and returns the greatest. It takes no lock, which a query would wait for. */
  private static @Nullable GoalFamily pollFamily(
      Set<GoalFamily> families, Comparator<GoalFamily> order) {
    GoalFamily family;
    do {
      family = families.stream().max(order).orElse(null);
    } while (family != null && !families.remove(family));
    return family;
  }

  /** Returns the search of {@code wide} under {@code graph}, or null if its repair fails. */
  @Nullable KeptSearch findSearch(
      GoalFamily family,
      GoalFamily.WideGoal wide,
      CompiledGraph graph,
      Deadline deadline,
      SearchScheduler searches) {
    usedFamilies.add(family);
    try {
      return repairSearch(family, wide, graph, deadline, searches);
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.OVERLOADED) {
        throw e;
      }
      return null;
    }
  }

  /** Returns the family's wide search under the newest graph, or null if it has none. */
  @Nullable KeptSearch repairPlan(GoalFamily family) {
    return repairPlan(family, Deadline.afterMillis(TIMEOUT_MILLIS));
  }

  private @Nullable KeptSearch repairPlan(GoalFamily family, Deadline deadline) {
    GoalFamily.WideGoal wide = family.findWideGoal(plans);
    CompiledGraph graph = findNewestGraph(family.getKey());
    return wide == null || graph == null
        ? null
        : repairSearch(family, wide, graph, deadline, SearchScheduler.IMMEDIATE);
  }

  private @Nullable KeptSearch repairSearch(
      GoalFamily family,
      GoalFamily.WideGoal wide,
      CompiledGraph graph,
      Deadline deadline,
      SearchScheduler searches) {
    GoalPlanner.Result result = findPlan(wide, graph, deadline, searches);
    if (result != null && (result.isShareable() || result.timedOut())) {
      return result.timedOut() ? null : result.search();
    }
    family.recordLoss(wide);
    plans.discardPlan(wide.root());
    return null;
  }

  /** Runs a search that has become due in {@code family} on the calling thread. */
  void searchWideGoal(GoalFamily family) {
    searchWideGoal(family, Deadline.afterMillis(TIMEOUT_MILLIS));
  }

  private void searchWideGoal(GoalFamily family, Deadline deadline) {
    GoalFamily.WideGoal planned = null;
    int rewritingCount = 0;
    try {
      GoalFamily.WideGoal wide = family.createWideGoal();
      CompiledGraph graph = findNewestGraph(family.getKey());
      GoalPlanner.Result result =
          graph == null ? null : findPlan(wide, graph, deadline, SearchScheduler.IMMEDIATE);
      if (result != null && result.isShareable()) {
        planned = wide;
        rewritingCount = result.plan().statistics().rewritingCount();
      } else {
        plans.discardPlan(wide.root());
      }
    } finally {
      GoalFamily.WideGoal replaced = family.finishWideSearch(planned, rewritingCount);
      if (replaced != null && planned != null && !replaced.root().equals(planned.root())) {
        plans.discardPlan(replaced.root());
      }
    }
  }

  /** Returns null if the asker has another layout by now. */
  private @Nullable CompiledGraph findNewestGraph(GoalFamily.Key key) {
    CompiledGraph graph = newestGraph;
    int peerIndex = graph == null ? -1 : graph.findPeerIndex(key.peer());
    return graph != null
            && peerIndex >= 0
            && graph.getPeer(peerIndex).getLayout().equals(key.layout())
        ? graph
        : null;
  }

  /** Returns null if the search exceeds its limit. */
  private GoalPlanner.@Nullable Result findPlan(
      GoalFamily.WideGoal wide, CompiledGraph graph, Deadline deadline, SearchScheduler searches) {
    try {
      return plans.getPlan(wide.root(), graph, wide.limit(), deadline, searches);
    } catch (SearchLimit.ExceededException e) {
      return null;
    }
  }
}
