package org.peerquery.storage.operator;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.record.SortRange;

/**
 * Estimates, from the first pages of the members so far, the last value of the leading sort column
 * that the answer needs. A wrong estimate only costs further pages. Thread-safe.
 */
public final class PageBound {
  /** Rows of one member can subsume those of another. */
  private static final double SLACK_FACTOR = 1.25;

  private final SortKey key;
  private final double capacity;
  private final NavigableSet<Row> firstRows;

  private PageBound(Selection.Page page) {
    key = page.order().getFirst();
    capacity = SLACK_FACTOR * page.totalRowCount();
    firstRows = new TreeSet<>(new RowOrder(page.order()));
  }

  /** Returns null unless {@code selection} is a first page with a total row count. */
  public static @Nullable PageBound createBound(Selection selection) {
    Selection.Page page = selection.page();
    return page == null || page.totalRowCount() == 0 || page.order().isEmpty()
        ? null
        : new PageBound(page);
  }

  /** Returns the values that the answer probably needs, or null if it may need any. */
  @Nullable SortRange createRange() {
    Object lastValue = findLastValue();
    return lastValue == null ? null : new SortRange(key, lastValue);
  }

  public SortKey getKey() {
    return key;
  }

  /** Returns whether the answer probably needs no row from {@code cutoff} on. */
  public boolean excludesCutoff(SubqueryResult.Cutoff cutoff) {
    return RowOrder.compareCells(findLastValue(), cutoff.nextValue(), key.descending()) < 0;
  }

  /** Counts the rows so far that have a value in the leading sort column. */
  public synchronized int getRowCount() {
    return firstRows.size();
  }

  private synchronized @Nullable Object findLastValue() {
    return firstRows.size() < capacity ? null : firstRows.last().get(key.column());
  }

  synchronized void addRows(List<Row> sortedRows) {
    for (Row row : sortedRows) {
      Object lastValue = findLastValue();
      if (RowOrder.compareCells(row.get(key.column()), lastValue, key.descending()) >= 0) {
        return;
      }
      if (firstRows.add(row) && lastValue != null) {
        firstRows.pollLast();
      }
    }
  }
}
