package org.peerquery.storage.operator;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * The distinct <i>tuples</i> of some columns of a table that have no NULL, and the rows of each.
 * All conversions of these columns share it. Immutable.
 *
 * @param rowCounts by the index in {@code tuples}
 * @param byteCount on the heap
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TupleIndex(List<Row> tuples, int[] rowCounts, Postings postings, long byteCount) {
  /** 4 MB. */
  private static final int SEGMENT_LENGTH = 1 << 19;

  /** Scans {@code table}. Returns null above {@code maxBytes}, or for an unusual row id. */
  static @Nullable TupleIndex buildIndex(
      Session session,
      PublishedTable table,
      ValueSearch.Source source,
      long maxBytes,
      WorkBudget budget)
      throws SQLException, IOException {
    int rowIdColumn = table.columns().size();
    BitSet columns = new BitSet();
    source.columns().forEach(columns::set);
    source.constants().keySet().forEach(columns::set);
    columns.set(rowIdColumn);
    IndexedSet<Row> tuples = new IndexedSet<>();
    int[] rowCounts = new int[1];
    Postings postings = new Postings(SEGMENT_LENGTH);
    long byteCount = 0;
    try (Cursor cursor = session.openCursor(table, columns, Probe.SCAN_WITH_ROW_IDS)) {
      while (cursor.advanceRow()) {
        budget.chargeRows(1);
        Row tuple = readTuple(cursor, table, source, budget);
        if (tuple == null) {
          continue;
        }
        int index = tuples.addElement(tuple);
        if (index == rowCounts.length) {
          rowCounts = Arrays.copyOf(rowCounts, 2 * index);
        }
        byteCount += rowCounts[index]++ == 0 ? MemoryEstimates.estimateBytes(tuple) : 0;
        if (byteCount > maxBytes
            || index == Postings.MAX_TUPLE_COUNT
            || !postings.addRow(
                index, (Long) Objects.requireNonNull(cursor.readValue(rowIdColumn)))) {
          return null;
        }
      }
    }
    postings.finishRows();
    return new TupleIndex(
        tuples.listElements(), rowCounts, postings, byteCount + postings.getHeapBytes());
  }

  /** Returns null if the cursor's row has a NULL in the tuple, or lacks a constant. */
  private static @Nullable Row readTuple(
      Cursor cursor, PublishedTable table, ValueSearch.Source source, WorkBudget budget)
      throws SQLException {
    for (var constant : source.constants().entrySet()) {
      if (!constant.getValue().equals(readCell(cursor, table, constant.getKey(), budget))) {
        return null;
      }
    }
    @Nullable Object[] cells = new Object[source.columns().size()];
    for (int index = 0; index < cells.length; index++) {
      cells[index] = readCell(cursor, table, source.columns().get(index), budget);
      if (cells[index] == null) {
        return null;
      }
    }
    return new Row(cells);
  }

  private static @Nullable Object readCell(
      Cursor cursor, PublishedTable table, int column, WorkBudget budget) throws SQLException {
    Object stored = cursor.readValue(column);
    budget.chargeValue(stored);
    return table.columns().get(column).convertValue(stored);
  }
}
