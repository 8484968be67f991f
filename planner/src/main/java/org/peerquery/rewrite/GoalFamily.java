package org.peerquery.rewrite;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The root goals of one asker whose outlines have one core. It decides when the search of one
 * <i>wide goal</i> with all their cells replaces a search for each. Thread-safe.
 *
 * <p>A wide search can cost exponentially more than a narrow one. So it starts only once the direct
 * searches have cost a share of it, and each failure doubles that threshold. The first wide goal is
 * a <i>guess</i> from the asker's layout, which an idle coordinator searches before any query. See
 * journal/shared-plans.md.
 */
final class GoalFamily {
  // Rewritings for each edge of the graph: what a projected plan costs with its share of a core
  // plan, the least threshold, and the most that a wide search may make.
  private static final int PROJECTION_COST = 2;
  private static final int MIN_THRESHOLD = 10;
  private static final int MAX_WIDE_COST = 320;

  /** The threshold for a further wide search is the last one's cost divided by this. */
  private static final int THRESHOLD_DIVISOR = 3;

  /** Multiplies the threshold while queries bring new cells. */
  private static final int NEW_CELL_FACTOR = 3;

  // How many times the cost of the direct searches a wide one may take.
  private static final int MAX_REWRITING_FACTOR = 32;
  private static final int MAX_CPU_FACTOR = 12;

  /** Leaves time for a search with cold memos after direct ones with warm memos. */
  private static final long MIN_CPU_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The first searches of a process fill the memos, and run before the JIT has compiled them. */
  private static final long GUESS_CPU_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** How many times the cells of the widest direct search a wide goal may have. */
  private static final double MAX_WIDENING = 1.5;

  /** A wide plan that was projected so often has cost less than the searches that it spared. */
  private static final int PROFITABLE_USE_COUNT = 16;

  record Key(String peer, Layout layout, GoalOutline.Core core) {}

  record WideGoal(RootGoal root, GoalOutline outline, SearchLimit limit) {}

  private final Key key;
  private final int edgeCount;

  /** The outline from the asker's layout or of an evicted plan, until its search starts. */
  private @Nullable GoalOutline guess;

  /** Whether the due search is that of {@link #guess}. */
  private boolean searchesGuess;

  private @Nullable WideGoal planned;

  /** The cells of the queries that {@link #planned} has served. */
  private final Set<GoalOutline.Cell> usedCells = new LinkedHashSet<>();

  private int useCount;
  private long plannedNanos;

  /** Whether a wide search awaits its start or its end. */
  private boolean isSearching;

  // The direct searches since the last wide one: their cells, the rewritings that a wide plan would
  // have saved, and their CPU time.
  private final Set<GoalOutline.Cell> missedCells = new LinkedHashSet<>();
  private long missedRewritingCount;
  private long missedCpuNanos;

  private int maxSearchedCellCount;

  /** The {@link #missedRewritingCount} that starts a wide search. */
  private long threshold;

  /** Multiplies the threshold while the plan cache evicts wide plans before they pay. */
  private int evictionFactor = 1;

  /** With an {@code edgeCount} of 0, each direct search starts a wide one, without a limit. */
  GoalFamily(Key key, int edgeCount, @Nullable GoalOutline guess) {
    this.guess = guess;
    this.key = key;
    this.edgeCount = edgeCount;
    threshold = (long) MIN_THRESHOLD * edgeCount;
  }

  Key getKey() {
    return key;
  }

  synchronized long getMissedRewritingCount() {
    return missedRewritingCount;
  }

  synchronized @Nullable WideGoal getWideGoal() {
    return planned;
  }

  /** Returns how often the wide goal has been used in each nanosecond. */
  synchronized double computeUseRate() {
    return useCount / (System.nanoTime() - plannedNanos + 1.0);
  }

  /** Returns the wide goal if it has a plan of any version in {@code plans}. */
  synchronized @Nullable WideGoal findWideGoal(PlanCache plans) {
    WideGoal known = planned;
    if (known != null && !plans.hasPlan(known.root())) {
      guess = known.outline();
      recordLoss(known);
    }
    return planned;
  }

  /** Records that the wide plan has served a query with {@code cells}. */
  synchronized void recordUse(List<GoalOutline.Cell> cells) {
    useCount++;
    addCells(usedCells, cells);
  }

  private static void addCells(Set<GoalOutline.Cell> known, List<GoalOutline.Cell> added) {
    if (known.size() < ColumnSelection.MAX_WIDE_COLUMN_COUNT) {
      known.addAll(added);
    }
  }

  synchronized @Nullable GoalOutline getGuess() {
    return guess;
  }

  /** Makes the search of the guess due. The result is as for {@link #recordDirectSearch}. */
  synchronized boolean requestGuess() {
    if (isSearching || guess == null || planned != null) {
      return false;
    }
    isSearching = true;
    searchesGuess = true;
    return true;
  }

  /** Records that the plan of {@code goal} was evicted, or no longer has all rows. */
  synchronized void recordLoss(WideGoal goal) {
    if (goal.equals(planned)) {
      planned = null;
      evictionFactor = useCount < PROFITABLE_USE_COUNT ? Math.min(4 * evictionFactor, 1024) : 1;
    }
  }

  /**
   * Records a search that a wide plan with {@code cells} would have spared. If it returns true, the
   * caller must call {@link #createWideGoal} and then {@link #finishWideSearch}.
   *
   * @param fitsGuess whether {@link #getGuess} has the cells, so that no further ones are awaited
   */
  synchronized boolean recordDirectSearch(
      List<GoalOutline.Cell> cells, boolean fitsGuess, int rewritingCount, long cpuNanos) {
    long savedCount = rewritingCount - (long) PROJECTION_COST * edgeCount;
    missedRewritingCount = Math.max(0, missedRewritingCount + savedCount);
    missedCpuNanos = missedRewritingCount == 0 ? 0 : missedCpuNanos + cpuNanos;
    maxSearchedCellCount = Math.max(maxSearchedCellCount, cells.size());
    if (fitsGuess
        && missedRewritingCount >= (long) evictionFactor * MIN_THRESHOLD * edgeCount
        && requestGuess()) {
      return true;
    }
    // One search, however costly, does not show that others will follow.
    threshold = Math.max(threshold, savedCount + 1);
    // While queries bring new cells, another wide search would soon follow.
    boolean hasNewCell = !listCells().containsAll(cells);
    if (savedCount >= 0) {
      addCells(missedCells, cells);
    }
    long dueCount = evictionFactor * threshold * (hasNewCell ? NEW_CELL_FACTOR : 1);
    if (isSearching || (edgeCount > 0 && missedRewritingCount < dueCount)) {
      return false;
    }
    int cellCount = listCells().size();
    isSearching =
        cellCount <= ColumnSelection.MAX_WIDE_COLUMN_COUNT
            && (edgeCount == 0 || cellCount <= MAX_WIDENING * maxSearchedCellCount);
    if (!isSearching) {
      missedCells.clear();
    }
    return isSearching;
  }

  private Set<GoalOutline.Cell> listCells() {
    Set<GoalOutline.Cell> cells = new LinkedHashSet<>(usedCells);
    cells.addAll(missedCells);
    return cells;
  }

  /** Returns the goal with all cells so far, including those since the search became due. */
  synchronized WideGoal createWideGoal() {
    GoalOutline outline =
        searchesGuess && guess != null
            ? guess
            : new GoalOutline(
                key.core(),
                listCells().stream().limit(ColumnSelection.MAX_WIDE_COLUMN_COUNT).toList());
    guess = null;
    return new WideGoal(
        new RootGoal(key.peer(), new Workspace().minimizeGoal(outline.buildGoal())),
        outline,
        edgeCount == 0 ? SearchLimit.NONE : computeLimit());
  }

  private SearchLimit computeLimit() {
    long maxRewritingCount = (long) MAX_WIDE_COST * edgeCount;
    return searchesGuess
        ? new SearchLimit(maxRewritingCount, GUESS_CPU_NANOS)
        : new SearchLimit(
            Math.min(
                maxRewritingCount,
                MAX_REWRITING_FACTOR * Math.max(threshold, missedRewritingCount)),
            Math.max(MIN_CPU_NANOS, MAX_CPU_FACTOR * missedCpuNanos));
  }

  /** {@code goal} is null if the search has failed. Returns the goal that it replaces, if any. */
  synchronized @Nullable WideGoal finishWideSearch(@Nullable WideGoal goal, int rewritingCount) {
    boolean wasGuess = searchesGuess;
    isSearching = false;
    searchesGuess = false;
    if (goal == null) {
      if (!wasGuess) {
        missedCells.clear();
        threshold = 2 * Math.max(threshold, missedRewritingCount);
      }
      return null;
    }
    usedCells.addAll(wasGuess ? List.of() : missedCells);
    missedCells.clear();
    WideGoal replaced = planned;
    planned = goal;
    useCount = 0;
    plannedNanos = System.nanoTime();
    missedRewritingCount = 0;
    missedCpuNanos = 0;
    threshold = Math.max(MIN_THRESHOLD * edgeCount, rewritingCount / THRESHOLD_DIVISOR);
    return replaced;
  }
}
