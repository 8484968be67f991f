package org.peerquery.rewrite;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.SearchLimit;

/**
 * Searches the wide goals that are due in the background, so that no query waits for columns that
 * it does not select. Thread-safe.
 */
final class WideSearcher {
  private static final long TIMEOUT_MILLIS = 30_000;

  private final PlanCache plans;
  private final PlanSharing.PlanSource source;
  private final Set<GoalFamily> dueFamilies = ConcurrentHashMap.newKeySet();
  private volatile @Nullable CompiledGraph newestGraph;

  WideSearcher(PlanCache plans, PlanSharing.PlanSource source) {
    this.plans = plans;
    this.source = source;
  }

  void setNewestGraph(CompiledGraph graph) {
    newestGraph = graph;
  }

  void addFamily(GoalFamily family) {
    dueFamilies.add(family);
  }

  /** The scheduler can drop an offer, so each query that needs a search repeats it. */
  void offerSearches(SearchScheduler searches) {
    if (!dueFamilies.isEmpty()) {
      searches.offerBackgroundSearch(() -> runSearches(TIMEOUT_MILLIS));
    }
  }

  /** Returns when no search is due. Each has {@code timeoutMillis}. */
  void runSearches(long timeoutMillis) {
    while (!Thread.currentThread().isInterrupted()) {
      GoalFamily family = pollFamily();
      if (family == null) {
        return;
      }
      searchWideGoal(family, Deadline.afterMillis(timeoutMillis));
    }
  }

  /** The family whose queries have cost the most, also while it waited, gains the most. */
  private synchronized @Nullable GoalFamily pollFamily() {
    GoalFamily costliest =
        dueFamilies.stream()
            .max(Comparator.comparingLong(GoalFamily::getMissedRewritingCount))
            .orElse(null);
    if (costliest != null) {
      dueFamilies.remove(costliest);
    }
    return costliest;
  }

  private void searchWideGoal(GoalFamily family, Deadline deadline) {
    GoalFamily.WideGoal planned = null;
    int rewritingCount = 0;
    try {
      GoalFamily.WideGoal wide = family.createWideGoal();
      GoalPlanner.Result result = findPlan(wide, family.getKey(), deadline);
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

  /** Returns null if the search exceeds its limit, or the asker has another layout by now. */
  private GoalPlanner.@Nullable Result findPlan(
      GoalFamily.WideGoal wide, GoalFamily.Key key, Deadline deadline) {
    CompiledGraph graph = newestGraph;
    int peerIndex = graph == null ? -1 : graph.findPeerIndex(key.peer());
    if (graph == null
        || peerIndex < 0
        || !graph.getPeer(peerIndex).getLayout().equals(key.layout())) {
      return null;
    }
    try {
      return source.getPlan(wide.root(), graph, wide.limit(), deadline, SearchScheduler.IMMEDIATE);
    } catch (SearchLimit.ExceededException e) {
      return null;
    }
  }
}
