package org.peerquery.source;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;

/**
 * Collects the distinct rows of one task. For a page it keeps only the first rows, plus one that
 * shows that more follow.
 */
final class ResultCollector {
  /** Wide rows count as more work, so a time slice also bounds the size of a result. */
  private static final int BYTES_PER_WORK_UNIT = 512;

  private final Selection selection;
  private final long memoryLimit;
  private final WorkBudget budget;
  private @Nullable Set<Row> rows;
  private long bytes;

  ResultCollector(Selection selection, long memoryLimit, WorkBudget budget) {
    this.selection = selection;
    this.memoryLimit = memoryLimit;
    this.budget = budget;
  }

  int getRowLimit() {
    return selection.rowLimit();
  }

  /**
   * Returns a number of bindings that probably ends a probe, and else one that is never reached.
   */
  long estimateFirstBlockSize() {
    return selection.isProbe() ? 2 * (selection.rowLimit() + 1L) : Integer.MAX_VALUE;
  }

  long getMemoryLimit() {
    return memoryLimit;
  }

  void addRow(Row row) {
    Selection.Page page = selection.page();
    if (rows == null) {
      rows = page == null ? new HashSet<>() : new TreeSet<>(new RowOrder(page.order()));
    }
    if (page != null && rows instanceof TreeSet<Row> sorted) {
      addPageRow(sorted, page.after(), row);
    } else if (rows.add(row)) {
      long rowBytes = MemoryEstimates.estimateBytes(row);
      bytes += rowBytes;
      budget.chargeRows((int) (rowBytes / BYTES_PER_WORK_UNIT));
      if (rows.size() > selection.rowLimit()) {
        rows.remove(row);
        throw budget.stopAtRowLimit();
      }
    }
    if (bytes > memoryLimit) {
      throw budget.stopAtRowLimit();
    }
  }

  private void addPageRow(NavigableSet<Row> sorted, @Nullable Row after, Row row) {
    Comparator<? super Row> order = Objects.requireNonNull(sorted.comparator());
    boolean full = sorted.size() > selection.rowLimit();
    if ((full && order.compare(row, sorted.last()) >= 0)
        || (after != null && order.compare(row, after) <= 0)
        || !sorted.add(row)) {
      return;
    }
    bytes +=
        MemoryEstimates.estimateBytes(row)
            - (full ? MemoryEstimates.estimateBytes(sorted.removeLast()) : 0);
  }

  /** Returns a row that no row of the page follows, or null while the page is not full. */
  @Nullable Row findPageBound() {
    return rows instanceof TreeSet<Row> sorted && sorted.size() > selection.rowLimit()
        ? sorted.last()
        : null;
  }

  SubqueryResult buildResult() {
    if (rows == null) {
      return SubqueryResult.EMPTY;
    }
    List<Row> list = new ArrayList<>(rows);
    boolean hasMore = list.size() > selection.rowLimit();
    if (hasMore) {
      list.removeLast();
    }
    return new SubqueryResult(list, hasMore, null);
  }

  /** The rows of an unfinished page are dropped, since they are not its first rows. */
  SubqueryResult buildTruncatedResult() {
    return new SubqueryResult(
        rows == null || selection.page() != null || selection.isProbe()
            ? List.of()
            : new ArrayList<>(rows),
        false,
        UnreachedReason.ROW_LIMIT);
  }
}
