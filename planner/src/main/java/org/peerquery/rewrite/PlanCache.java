package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.term.TermSizes;

/**
 * Keeps the plans of root goals within a memory budget. The first query that needs a plan under
 * another graph version repairs it; see journal/plan-repair.md. Thread-safe.
 */
final class PlanCache {
  /**
   * The estimated heap use of one goal of a subquery, with its path and its share of the encoding.
   */
  static final int BYTES_PER_GOAL = 450;

  /** An outdated plan retains the graph of its version. */
  private static final int MAX_VERSION_LAG = 128;

  private static final long BACKGROUND_TIMEOUT_MILLIS = 30_000;

  /** One root goal's entry. Its lock makes concurrent queries wait for one search. */
  private static final class Entry {
    final ReentrantLock lock = new ReentrantLock(true);
    volatile @Nullable VersionedPlan plan;

    /** The last graph version for which a background search has started. */
    volatile long backgroundVersion = -1;

    synchronized void offerPlan(VersionedPlan offered) {
      VersionedPlan known = plan;
      plan = known == null || known.version() <= offered.version() ? offered : known;
    }
  }

  private record VersionedPlan(
      long version,
      List<CompiledGraph.Edge> edges,
      Object memoIdentity,
      GoalPlanner.Result result) {}

  /** Plans one root goal; see {@link GoalPlanner#planGoal}. */
  interface Search {
    GoalPlanner.Result planGoal(
        RootGoal root,
        CompiledGraph graph,
        @Nullable KeptSearch earlier,
        SearchLimit limit,
        Deadline deadline,
        SearchScheduler searches);
  }

  private final Search search;
  private final Cache<RootGoal, Entry> entries;

  private volatile @Nullable Object memoIdentity;

  PlanCache(long maxBytes, Duration idleLifetime, Search search) {
    this.search = search;
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .expireAfterAccess(idleLifetime)
            .weigher(PlanCache::estimateBytes)
            .build();
  }

  long getBytes() {
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  void setMaxBytes(long maxBytes) {
    entries.policy().eviction().orElseThrow().setMaximum(maxBytes);
  }

  private static int estimateBytes(RootGoal root, Entry entry) {
    VersionedPlan plan = entry.plan;
    KeptSearch search = plan == null ? null : plan.result().search();
    long planBytes = search == null ? BYTES_PER_GOAL : search.estimateBytes();
    return (int) Math.min(Integer.MAX_VALUE, planBytes + TermSizes.estimateConstants(root.goal()));
  }

  /**
   * Throws {@code OVERLOADED} if the plan needs a search that cannot start in time. A search that
   * times out is repeated in the background, because each retry would otherwise time out too.
   */
  GoalPlanner.Result getPlan(
      RootGoal root,
      CompiledGraph graph,
      SearchLimit limit,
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
      GoalPlanner.Result result = updatePlan(root, entry, graph, limit, deadline, searches);
      if (result.timedOut()
          && !deadline.isCancelled()
          && entry.backgroundVersion < graph.getGraph().version()) {
        searches.offerBackgroundSearch(() -> updateInBackground(root, entry, graph, limit));
      }
      return result;
    } finally {
      entry.lock.unlock();
    }
  }

  /** Takes no lock, so that a search without an end delays no query. */
  private void updateInBackground(
      RootGoal root, Entry entry, CompiledGraph graph, SearchLimit limit) {
    entry.backgroundVersion = graph.getGraph().version();
    Deadline deadline = Deadline.afterMillis(BACKGROUND_TIMEOUT_MILLIS);
    try {
      updatePlan(root, entry, graph, limit, deadline, SearchScheduler.IMMEDIATE);
    } catch (SearchLimit.ExceededException e) {
      discardPlan(root);
    }
  }

  /** Returns whether {@code root} has a plan of any graph version. */
  boolean hasPlan(RootGoal root) {
    Entry entry = entries.getIfPresent(root);
    return entry != null && entry.plan != null;
  }

  boolean hasCurrentPlan(RootGoal root, CompiledGraph graph) {
    Entry entry = entries.getIfPresent(root);
    return entry != null && findCurrentPlan(entry, graph) != null;
  }

  /** Returns whether the plan of {@code root} needs only a small repair for {@code graph}. */
  boolean hasRecentPlan(RootGoal root, CompiledGraph graph) {
    Entry entry = entries.getIfPresent(root);
    VersionedPlan plan = entry == null || entry.lock.isLocked() ? null : entry.plan;
    return plan != null && GoalPlanner.isSmallRepair(plan.result().search(), graph);
  }

  void discardPlan(RootGoal root) {
    entries.invalidate(root);
  }

  private static boolean tryLockEntry(Entry entry, Deadline deadline) {
    try {
      return entry.lock.tryLock(deadline.getRemainingMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Drops the plans that are too old to be repaired for {@code newestGraph}. */
  void retainPlans(CompiledGraph newestGraph) {
    memoIdentity = newestGraph.getMemoIdentity();
    long minVersion = newestGraph.getGraph().version() - MAX_VERSION_LAG;
    entries
        .asMap()
        .values()
        .removeIf(
            entry -> {
              VersionedPlan plan = entry.plan;
              return plan != null
                  && (plan.version() < minVersion || !plan.memoIdentity().equals(memoIdentity));
            });
  }

  private GoalPlanner.Result updatePlan(
      RootGoal root,
      Entry entry,
      CompiledGraph graph,
      SearchLimit limit,
      Deadline deadline,
      SearchScheduler searches) {
    GoalPlanner.Result cached = findCurrentPlan(entry, graph);
    if (cached != null) {
      return cached;
    }
    VersionedPlan previous = entry.plan;
    KeptSearch earlier = previous == null ? null : previous.result().search();
    GoalPlanner.Result result = search.planGoal(root, graph, earlier, limit, deadline, searches);
    if (!result.timedOut() && graph.getMemoIdentity().equals(memoIdentity)) {
      entry.offerPlan(
          new VersionedPlan(
              graph.getGraph().version(), graph.getEdges(), graph.getMemoIdentity(), result));
      // Updates the weight, unless the plan was discarded meanwhile.
      Runnable weightUpdate = () -> entries.asMap().replace(root, entry, entry);
      weightUpdate.run();
      if (result.search() != null) {
        result.search().setGrowthListener(weightUpdate);
      }
    }
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // The list identifies its graph without retaining it.
  private static GoalPlanner.@Nullable Result findCurrentPlan(Entry entry, CompiledGraph graph) {
    VersionedPlan plan = entry.plan;
    // The next plan builds all subqueries at once, so that it lists the peer at the limit.
    return plan != null
            && plan.edges() == graph.getEdges()
            && plan.result().plan().lateLimitedPeers().isEmpty()
        ? plan.result()
        : null;
  }
}
