package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.wire.EncodedRows;

/**
 * Collects the distinct rows of one task. For a page it keeps only the first rows, plus one that
 * shows that more follow. For a count, the row limit bounds the groups and their distinct values.
 */
final class ResultCollector {
  /** Wide rows count as more work, so a time slice also bounds the size of a result. */
  private static final int BYTES_PER_WORK_UNIT = 512;

  /** A larger result is sent as it is, since only its encoding is kept. */
  private static final int MAX_REDUCED_ROW_COUNT = 1024;

  private final Selection selection;

  /** More rows than a page holds, because each goal can yield a subsumed copy of a record. */
  private final int pageCapacity;

  private final long memoryLimit;
  private final WorkBudget budget;

  // The first row creates one of these two, since most tasks have no row.
  private @Nullable EncodedRows unorderedRows;
  private @Nullable NavigableSet<Row> pageRows;

  /** The first of {@code unorderedRows}, before encoding. */
  private final List<Row> firstRows = new ArrayList<>();

  private final @Nullable RecordCounter counter;

  /** The rows of a record fetch or of cached records, in place of {@code unorderedRows}. */
  private final @Nullable IndexedSet<Row> fetchedRows;

  private final int locatorColumnCount;

  private long bytes;
  private boolean mayCompact = true;

  /** Creates a collector whose result stays in this process, and so is not encoded. */
  ResultCollector(Selection selection, int goalCount, long memoryLimit, WorkBudget budget) {
    this(selection, goalCount, 0, /* encodesRows= */ false, memoryLimit, budget);
  }

  ResultCollector(
      Selection selection,
      int goalCount,
      int locatorColumnCount,
      long memoryLimit,
      WorkBudget budget) {
    this(selection, goalCount, locatorColumnCount, locatorColumnCount == 0, memoryLimit, budget);
  }

  private ResultCollector(
      Selection selection,
      int goalCount,
      int locatorColumnCount,
      boolean encodesRows,
      long memoryLimit,
      WorkBudget budget) {
    this.locatorColumnCount = locatorColumnCount;
    this.fetchedRows =
        !encodesRows && selection.page() == null && selection.count() == null
            ? new IndexedSet<>()
            : null;
    this.pageCapacity =
        (int)
            Math.max(
                selection.rowLimit(),
                Math.min(MAX_REDUCED_ROW_COUNT, (long) selection.rowLimit() * goalCount));
    this.selection = selection;
    Selection.Count count = selection.count();
    this.counter = count == null ? null : new RecordCounter(count);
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
    return selection.isProbe() && counter == null
        ? 2 * (selection.rowLimit() + 1L)
        : Integer.MAX_VALUE;
  }

  long getMemoryLimit() {
    return memoryLimit;
  }

  /** See {@link RecordCounter#setWeights}. Requires a count. */
  void setRecordWeights(ToIntFunction<String> finder) {
    Objects.requireNonNull(counter).setWeights(finder);
  }

  void addRow(Row row) {
    Selection.Page page = selection.page();
    if (fetchedRows != null) {
      addFetchedRow(row.clearPrefix(locatorColumnCount));
    } else if (counter != null) {
      counter.addRow(row);
      bytes = counter.getByteCount();
      checkResultRowCount(counter);
    } else if (page == null) {
      if (unorderedRows == null) {
        unorderedRows = new EncodedRows();
      } else if (mayCompact && unorderedRows.size() == selection.rowLimit()) {
        unorderedRows = compactRows(unorderedRows);
      }
      addUnorderedRow(unorderedRows, row);
    } else {
      if (pageRows == null) {
        pageRows = new TreeSet<>(new RowOrder(page.order()));
      }
      addPageRow(pageRows, page.after(), row);
    }
    if (bytes > memoryLimit) {
      throw budget.stopAtRowLimit();
    }
  }

  /** Returns the rows so far, or null unless they are those of a record fetch. */
  @Nullable List<Row> listFetchedRows() {
    return fetchedRows == null ? null : fetchedRows.listElements();
  }

  /** Requires NULL in the locator's columns. Returns the equal row that the result holds. */
  Row addFetchedRow(Row row) {
    IndexedSet<Row> rows = Objects.requireNonNull(fetchedRows);
    int previousCount = rows.size();
    int index = rows.addElement(row);
    if (index == previousCount) {
      long rowBytes = MemoryEstimates.estimateBytes(row);
      bytes += rowBytes;
      if (index >= selection.rowLimit()
          || bytes > Math.min(memoryLimit, SubqueryResult.MAX_ENCODED_BYTES)) {
        throw budget.stopAtRowLimit();
      }
      budget.chargeRows((int) (rowBytes / BYTES_PER_WORK_UNIT));
    }
    return rows.getElement(index);
  }

  private void checkResultRowCount(RecordCounter recordCounter) {
    if (recordCounter.getResultRowCount() > selection.rowLimit()) {
      throw budget.stopAtRowLimit();
    }
  }

  private void addUnorderedRow(EncodedRows rows, Row row) {
    long rowBytes = MemoryEstimates.estimateBytes(row);
    // Such a row or result could not be sent, and encoding it might exhaust the heap.
    if (Math.max(rowBytes, rows.getByteCount()) > SubqueryResult.MAX_ENCODED_BYTES) {
      throw budget.stopAtRowLimit();
    }
    if (rows.size() >= selection.rowLimit() && !rows.containsRow(row)) {
      throw budget.stopAtRowLimit();
    }
    if (rows.addRow(row)) {
      if (firstRows.size() < MAX_REDUCED_ROW_COUNT) {
        firstRows.add(row);
      }
      bytes += rowBytes;
      budget.chargeRows((int) (rowBytes / BYTES_PER_WORK_UNIT));
    }
  }

  private void addPageRow(NavigableSet<Row> sorted, @Nullable Row after, Row row) {
    Comparator<? super Row> order = Objects.requireNonNull(sorted.comparator());
    boolean full = sorted.size() > pageCapacity;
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
    return pageRows != null && pageRows.size() > pageCapacity ? pageRows.last() : null;
  }

  SubqueryResult buildResult() {
    if (fetchedRows != null) {
      return new SubqueryResult(fetchedRows.listElements(), false, null);
    }
    if (counter != null) {
      List<Row> counts = counter.listCounts();
      checkResultRowCount(counter);
      return new SubqueryResult(counts, false, null);
    }
    if (pageRows == null) {
      return unorderedRows == null
          ? SubqueryResult.EMPTY
          : new SubqueryResult(removeSubsumed(unorderedRows), false, null);
    }
    List<Row> list = new ArrayList<>(pageRows);
    boolean hasMore = list.size() > pageCapacity;
    if (hasMore) {
      list.removeLast();
    }
    if (pageCapacity > selection.rowLimit() && list.size() > 1) {
      list = Subsumption.removeSubsumed(list);
    }
    if (list.size() > selection.rowLimit()) {
      hasMore = true;
      list = new ArrayList<>(list.subList(0, selection.rowLimit()));
    }
    return new SubqueryResult(list, hasMore, null);
  }

  /** Makes room under the row limit, and is tried again only if it frees a quarter of that. */
  private EncodedRows compactRows(EncodedRows rows) {
    List<Row> kept = removeSubsumed(rows);
    mayCompact = 4L * kept.size() <= 3L * rows.size();
    if (kept.size() == rows.size()) {
      return rows;
    }
    EncodedRows compacted = new EncodedRows();
    kept.forEach(compacted::addRow);
    firstRows.clear();
    firstRows.addAll(kept);
    return compacted;
  }

  /** Goals that differ in their lost columns yield the same record several times. */
  private List<Row> removeSubsumed(EncodedRows rows) {
    if (rows.size() <= 1 || rows.size() > firstRows.size()) {
      return rows;
    }
    List<Row> kept = Subsumption.removeSubsumed(firstRows);
    return kept.size() == rows.size() ? rows : kept;
  }

  /** The rows of an unfinished page are dropped, since they are not its first rows. */
  SubqueryResult buildTruncatedResult() {
    return new SubqueryResult(
        unorderedRows == null || selection.isProbe() ? List.of() : unorderedRows,
        false,
        UnreachedReason.ROW_LIMIT);
  }
}
