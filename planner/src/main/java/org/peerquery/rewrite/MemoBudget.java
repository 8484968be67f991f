package org.peerquery.rewrite;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.term.TermSizes;

/**
 * Keeps the memos of a {@link CompiledGraphCache} within a budget. Thread-safe.
 *
 * <p>Factors and their memos refer to each other, so none can be evicted alone. Instead, a
 * background search plans the recent root goals on a copy of the graph with empty memos, the
 * <i>successor</i>, which replaces the graph at its limit. See journal/fewer-goals.md.
 */
final class MemoBudget {
  // Shares of the budget. The memos in use and those of the successor together fill it.
  private static final double WARM_UP_SHARE = 0.6;
  private static final double REPLACEMENT_SHARE = 0.75;
  private static final double SUCCESSOR_SHARE = 1 - REPLACEMENT_SHARE;

  private static final int RECENT_ROOT_COUNT = 4096;
  private static final long MAX_RECENT_CONSTANT_BYTES = 4096;
  private static final long WARM_UP_TIMEOUT_MILLIS = 120_000;

  /** A root goal, and the fingerprint of the layout that it is over. */
  private record RecentRoot(RootGoal root, long layoutFingerprint) {}

  private final CompiledGraphCache graphs;
  private final long maxBytes;
  private final AtomicInteger searchCount = new AtomicInteger();
  private final AtomicReference<@Nullable CompiledGraph> successor = new AtomicReference<>();

  /** A ring buffer, whose last write was at {@code searchCount}. */
  private final AtomicReferenceArray<@Nullable RecentRoot> recentRoots =
      new AtomicReferenceArray<>(RECENT_ROOT_COUNT);

  MemoBudget(CompiledGraphCache graphs, long maxBytes) {
    this.graphs = graphs;
    this.maxBytes = maxBytes;
  }

  /** Call it after each search, which can have added memos to {@code graph}. */
  void recordSearch(RootGoal root, CompiledGraph graph, SearchScheduler searches) {
    int searchNumber = searchCount.incrementAndGet();
    if (TermSizes.estimateConstants(root.goal()) <= MAX_RECENT_CONSTANT_BYTES) {
      long fingerprint = graph.getPeer(graph.getPeerIndex(root.peer())).getLayoutFingerprint();
      recentRoots.set(
          Math.floorMod(searchNumber, RECENT_ROOT_COUNT), new RecentRoot(root, fingerprint));
    }
    long memoBytes = graph.measureMemoBytes();
    // The memos can pass both shares in one search.
    if (memoBytes > WARM_UP_SHARE * maxBytes && successor.get() == null) {
      searches.offerBackgroundSearch(() -> warmUpSuccessor(graph));
    }
    if (memoBytes > REPLACEMENT_SHARE * maxBytes) {
      graphs.replaceMemos(graph, () -> successor.getAndSet(null));
    }
  }

  private void warmUpSuccessor(CompiledGraph graph) {
    if (!graphs.hasMemosOf(graph)) {
      return;
    }
    CompiledGraph copy = graph.copyWithoutMemos();
    if (!successor.compareAndSet(null, copy)) {
      return;
    }
    Deadline deadline = Deadline.afterMillis(WARM_UP_TIMEOUT_MILLIS);
    for (RootGoal root : listRecentRoots(copy)) {
      if (!copy.equals(successor.get())
          || deadline.isExpired()
          || copy.measureMemoBytes() > SUCCESSOR_SHARE * maxBytes) {
        return;
      }
      GoalPlanner.planGoal(
              copy,
              root,
              null,
              SearchLimit.NONE,
              deadline,
              SearchScheduler.IMMEDIATE,
              /* listsSubqueries= */ true)
          .plan()
          .subqueries()
          .forEach(PeerSubquery::findGoals);
    }
  }

  /** Lists those over the layouts of {@code graph}, from the newest to the oldest. */
  private Set<RootGoal> listRecentRoots(CompiledGraph graph) {
    Set<RootGoal> roots = new LinkedHashSet<>();
    int searchNumber = searchCount.get();
    for (int age = 0; age < RECENT_ROOT_COUNT; age++) {
      RecentRoot recent = recentRoots.get(Math.floorMod(searchNumber - age, RECENT_ROOT_COUNT));
      int peerIndex = recent == null ? -1 : graph.findPeerIndex(recent.root().peer());
      if (recent != null
          && peerIndex >= 0
          && graph.getPeer(peerIndex).getLayoutFingerprint() == recent.layoutFingerprint()) {
        roots.add(recent.root());
      }
    }
    return roots;
  }
}
