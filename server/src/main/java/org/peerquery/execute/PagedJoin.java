package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;

/**
 * A join that reads one component from each peer in pages, in the answer's order, and joins the
 * remaining components to each page.
 */
final class PagedJoin {
  private static final int MIN_UNREAD_BATCH_SIZE = 8;

  private final Execution execution;
  private final JoinEvaluator evaluator;
  private final PageOrder order;
  private final JoinState state;
  private final int neededRowCount;
  private final SourcedRows answerRows;
  private final List<Cursor> cursors = new ArrayList<>();
  private long minPageSize;
  private long fetchedRowCount;

  /** How many of the peers that have given no row yet the next round asks. */
  private long unreadBatchSize;

  /**
   * Takes the {@code state} in which the paged component is next, and adds results to {@code
   * answerRows}.
   */
  PagedJoin(
      Execution execution,
      JoinEvaluator evaluator,
      PageOrder order,
      JoinState state,
      int neededRowCount,
      SourcedRows answerRows) {
    this.execution = execution;
    this.evaluator = evaluator;
    this.order = order;
    this.state = state;
    this.neededRowCount = neededRowCount;
    this.answerRows = answerRows;
    this.unreadBatchSize = Math.max(MIN_UNREAD_BATCH_SIZE, neededRowCount / 2);
    this.minPageSize = Math.min(neededRowCount, execution.getLimits().minPageSize());
  }

  /** Joins the first page of every peer, and all derived rows, which have no pages. */
  CompletableFuture<Void> fetchFirstPages(RootTables tables) {
    RootTable table = tables.getTable(order.component().root());
    Filters filters = state.getFilters(order.component());
    List<PeerSubquery> subqueries = table.getPlan().subqueries();
    SourcedRows page = new SourcedRows();
    // A join with further components can discard any number of rows.
    int totalRowCount =
        subqueries.size() > 1 && order.join().components().size() == 1 ? neededRowCount : 0;
    return CompletableFuture.allOf(
            fetchPage(subqueries, null, computePageSize(subqueries.size()), totalRowCount, page),
            tables.loadDerivedRows(table, filters))
        .thenCompose(_ -> joinPage(table.getDerivedRows().copyMatches(filters, page)));
  }

  /**
   * Joins the next page of each peer that could supply a row before {@code lastNeededRow}, which is
   * null while the answer is short. Returns null if there is no such peer.
   */
  @Nullable CompletableFuture<Void> fetchNextPages(@Nullable Row lastNeededRow) {
    Predicate<Cursor> isBehind =
        cursor -> lastNeededRow == null || canPrecede(cursor, lastNeededRow);
    List<Cursor> behind =
        cursors.stream()
            .filter(isBehind)
            .sorted(
                Comparator.comparing(
                    Cursor::lastRow, Comparator.nullsLast(new RowOrder(order.componentKeys()))))
            .toList();
    cursors.removeIf(isBehind);
    int maxRowCount = execution.getLimits().maxRowCount();
    if (behind.isEmpty() || fetchedRowCount > 2L * maxRowCount) {
      behind.forEach(
          cursor -> execution.markUnreached(cursor.subquery().peer(), UnreachedReason.ROW_LIMIT));
      return null;
    }
    // Pages grow geometrically, so rows that subsumption or the join discards cost few rounds.
    minPageSize = Math.min(4 * minPageSize, maxRowCount);
    SourcedRows page = new SourcedRows();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    List<Cursor> unread = new ArrayList<>();
    for (Cursor cursor : behind) {
      if (cursor.lastRow() == null) {
        unread.add(cursor);
      } else {
        // The peer that is furthest behind may hold all the needed rows.
        int pageSize = computePageSize(requests.isEmpty() ? 1 : behind.size());
        requests.add(fetchPage(List.of(cursor.subquery()), cursor.lastRow(), pageSize, 0, page));
      }
    }
    if (!unread.isEmpty()) {
      List<PeerSubquery> batch = takeUnreadBatch(unread);
      requests.add(fetchPage(batch, null, computePageSize(batch.size()), 0, page));
    }
    return Execution.combineFutures(requests).thenCompose(_ -> joinPage(page));
  }

  /** Returns the peers with the first cutoffs, and keeps the cursors of the others. */
  private List<PeerSubquery> takeUnreadBatch(List<Cursor> unread) {
    boolean isDescending = order.componentKeys().getFirst().descending();
    Comparator<Cursor> cutoffOrder =
        (left, right) ->
            RowOrder.compareCells(left.getNextValue(), right.getNextValue(), isDescending);
    unread.sort(cutoffOrder);
    Cursor last = unread.get((int) Math.min(unread.size(), unreadBatchSize) - 1);
    unreadBatchSize = Math.min(4 * unreadBatchSize, Integer.MAX_VALUE);
    List<PeerSubquery> batch = new ArrayList<>();
    for (Cursor cursor : unread) {
      if (cutoffOrder.compare(cursor, last) <= 0) {
        batch.add(cursor.subquery());
      } else {
        cursors.add(cursor);
      }
    }
    return batch;
  }

  private boolean canPrecede(Cursor cursor, Row answerRow) {
    return cursor.cutoff() != null
        ? order.canPrecede(cursor.cutoff(), answerRow)
        : order.canPrecede(cursor.subquery(), Objects.requireNonNull(cursor.lastRow()), answerRow);
  }

  /** Returns twice each peer's even share of the needed rows, within the bounds. */
  private int computePageSize(int peerCount) {
    int divisor = Math.max(1, peerCount);
    long share = Math.min(neededRowCount, 2L * neededRowCount / divisor);
    return Math.clamp(
        Math.max(minPageSize, share),
        1,
        Math.max(1, execution.getLimits().maxRowCount() / divisor));
  }

  private CompletableFuture<Void> fetchPage(
      List<PeerSubquery> subqueries,
      @Nullable Row after,
      int pageSize,
      int totalRowCount,
      SourcedRows page) {
    Selection selection =
        state
            .getFilters(order.component())
            .createSelection(
                new Selection.Page(order.componentKeys(), after, totalRowCount), pageSize);
    return execution
        .dispatchSubqueries(subqueries, selection)
        .thenAccept(
            results -> {
              for (int index = 0; index < results.size(); index++) {
                PeerSubquery subquery = subqueries.get(index);
                SubqueryResult result = results.get(index);
                execution.acceptResult(subquery.peer(), result, page);
                fetchedRowCount += result.rows().size();
                if (result.hasMore() && result.failure() == null) {
                  Row lastRow = result.rows().isEmpty() ? after : result.rows().getLast();
                  cursors.add(new Cursor(subquery, lastRow, result.cutoff()));
                }
              }
            });
  }

  private CompletableFuture<Void> joinPage(SourcedRows page) {
    return evaluator
        .joinComponents(state.joinRows(order.component(), page), null)
        .thenAccept(finished -> finished.projectRows(answerRows));
  }

  /** {@code lastRow} is null only if a {@code cutoff} has left the first page empty. */
  private record Cursor(
      PeerSubquery subquery, @Nullable Row lastRow, SubqueryResult.@Nullable Cutoff cutoff) {
    @Nullable Object getNextValue() {
      return Objects.requireNonNull(cutoff).nextValue();
    }
  }
}
