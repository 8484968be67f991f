package org.peerquery.rewrite;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The root goals of one asker whose outlines have one core. It decides when the search of one
 * <i>wide goal</i> with all their cells replaces a search for each. Thread-safe.
 *
 * <p>A wide search can cost exponentially more than a narrow one. So it starts only once the direct
 * searches have cost a share of it, and each failure doubles that threshold. See
 * journal/shared-plans.md.
 */
final class GoalFamily {
  // Rewritings for each edge of the graph.
  private static final int FIRST_THRESHOLD = 10;
  private static final int MAX_WIDE_COST = 320;

  /** The next wide search starts once direct searches have cost the last one's cost over this. */
  private static final int THRESHOLD_DIVISOR = 3;

  // How many times the cost of those direct searches a wide one may take.
  private static final int MAX_REWRITING_FACTOR = 32;
  private static final int MAX_CPU_FACTOR = 8;

  /** Leaves time for a search with cold memos after direct ones with warm memos. */
  private static final long MIN_CPU_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How many times the cells of the widest direct search a wide goal may have. */
  private static final double MAX_WIDENING = 1.5;

  private static final int MAX_MISSED_CELL_COUNT = 64;

  record WideGoal(RootGoal root, List<GoalOutline.Cell> cells, SearchLimit limit) {}

  private final String peer;
  private final GoalOutline.Core core;
  private final PlanCache plans;
  private final int edgeCount;

  private @Nullable WideGoal planned;

  /** The goal of the last wide search. If that has timed out, it may end in the background. */
  private @Nullable WideGoal requested;

  private boolean isSearching;

  // The direct searches since the last wide one: their cells, the rewritings that a wide plan would
  // have saved, and their CPU time.
  private final Set<GoalOutline.Cell> missedCells = new LinkedHashSet<>();
  private long missedRewritingCount;
  private long missedCpuNanos;

  private int maxSearchedCellCount;

  /** The {@link #missedRewritingCount} that starts a wide search. */
  private long threshold;

  /** With an {@code edgeCount} of 0, each goal gets a wide search at once and without a limit. */
  GoalFamily(String peer, GoalOutline.Core core, PlanCache plans, int edgeCount) {
    this.peer = peer;
    this.core = core;
    this.plans = plans;
    this.edgeCount = edgeCount;
    threshold = (long) FIRST_THRESHOLD * edgeCount;
  }

  /**
   * Returns a goal with {@code cells} that has a plan or is worth one, or else null. The caller
   * must then record its success or failure.
   */
  synchronized @Nullable WideGoal selectGoal(List<GoalOutline.Cell> cells) {
    WideGoal known = planned;
    if (known != null && known.cells().containsAll(cells) && plans.hasPlan(known.root())) {
      return known;
    }
    WideGoal last = requested;
    if (last != null
        && last.cells().containsAll(cells)
        && (isSearching || plans.hasPlan(last.root()))) {
      return last;
    }
    Set<GoalOutline.Cell> union = new LinkedHashSet<>(known == null ? List.of() : known.cells());
    union.addAll(missedCells);
    // While queries bring new cells, another wide search would soon follow.
    boolean hasNewCell = union.addAll(cells);
    if (isSearching || (edgeCount > 0 && (hasNewCell || missedRewritingCount < threshold))) {
      return null;
    }
    if (edgeCount > 0 && union.size() > MAX_WIDENING * maxSearchedCellCount) {
      missedCells.clear();
      return null;
    }
    GoalOutline outline = new GoalOutline(core, List.copyOf(union));
    RootGoal root = new RootGoal(peer, new Workspace().minimizeGoal(outline.buildGoal()));
    requested = new WideGoal(root, outline.cells(), computeLimit());
    isSearching = true;
    return requested;
  }

  private SearchLimit computeLimit() {
    return edgeCount == 0
        ? SearchLimit.NONE
        : new SearchLimit(
            Math.min((long) MAX_WIDE_COST * edgeCount, MAX_REWRITING_FACTOR * missedRewritingCount),
            Math.max(MIN_CPU_NANOS, MAX_CPU_FACTOR * missedCpuNanos));
  }

  synchronized void recordSuccess(WideGoal goal, int rewritingCount) {
    if (goal.equals(requested)) {
      WideGoal replaced = planned;
      if (replaced != null && !replaced.root().equals(goal.root())) {
        plans.discardPlan(replaced.root());
      }
      planned = goal;
      requested = null;
      isSearching = false;
      missedCells.clear();
      missedRewritingCount = 0;
      missedCpuNanos = 0;
      threshold = Math.max(FIRST_THRESHOLD * edgeCount, rewritingCount / THRESHOLD_DIVISOR);
    }
  }

  /** {@code isTransient} if the search lacked the time or a permit. */
  synchronized void recordFailure(WideGoal goal, boolean isTransient) {
    if (goal.equals(requested) && isSearching) {
      isSearching = false;
      threshold = isTransient ? missedRewritingCount + 1 : 2 * missedRewritingCount;
    }
    if (!isTransient) {
      plans.discardPlan(goal.root());
      missedCells.clear();
      planned = goal.equals(planned) ? null : planned;
    }
  }

  /**
   * Records a search that a wide plan with {@code cells} would have spared. One that was cheaper
   * than a projection has a negative {@code savedRewritingCount}.
   */
  synchronized void recordDirectSearch(
      List<GoalOutline.Cell> cells, int savedRewritingCount, long cpuNanos) {
    missedRewritingCount = Math.max(0, missedRewritingCount + savedRewritingCount);
    missedCpuNanos = missedRewritingCount == 0 ? 0 : missedCpuNanos + cpuNanos;
    maxSearchedCellCount = Math.max(maxSearchedCellCount, cells.size());
    // One search, however costly, does not show that others will follow.
    threshold = Math.max(threshold, savedRewritingCount + 1L);
    if (savedRewritingCount > 0 && missedCells.size() < MAX_MISSED_CELL_COUNT) {
      missedCells.addAll(cells);
    }
  }
}
