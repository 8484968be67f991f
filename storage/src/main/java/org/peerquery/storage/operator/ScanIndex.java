package org.peerquery.storage.operator;

import java.lang.ref.SoftReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Row;

/**
 * Stands in for the missing index on one column during one task, which would otherwise scan the
 * table for each block of each goal. It holds the table's rows in the order of their keys' hash
 * codes.
 */
final class ScanIndex {
  private static final long MAX_BYTES = MemoryBudget.SCAN_INDEX.getBytes();

  private final int column;

  /**
   * Several tasks can have an index at once, so the collector may take it. Null before the scan.
   */
  private @Nullable SoftReference<Row @Nullable []> sortedRows;

  private boolean wasRead;

  ScanIndex(int column) {
    this.column = column;
  }

  /**
   * Returns the rows that have one of {@code keys}, or null if the caller has to scan: for the
   * first read, which is often the only one, and if the table is too large.
   */
  @Nullable List<Row> findRows(List<Object> keys, RowFetcher fetcher, int tableIndex)
      throws SQLException {
    if (sortedRows == null && wasRead) {
      sortedRows = new SoftReference<>(readTable(fetcher, tableIndex));
    }
    wasRead = true;
    Row[] rows = sortedRows == null ? null : sortedRows.get();
    if (rows == null) {
      return null;
    }
    List<Row> found = new ArrayList<>(keys.size());
    for (Object key : keys) {
      int hash = key.hashCode();
      for (int index = findFirstIndex(rows, hash);
          index < rows.length && hashKey(rows[index]) == hash;
          index++) {
        if (key.equals(rows[index].get(column))) {
          found.add(rows[index]);
        }
      }
    }
    return found;
  }

  private Row @Nullable [] readTable(RowFetcher fetcher, int tableIndex) throws SQLException {
    List<Row> rows = new ArrayList<>();
    long bytes = 0;
    try (RowStream scan = fetcher.openRows(tableIndex, null, 0)) {
      for (Row row = scan.readRow(); row != null; row = scan.readRow()) {
        bytes += MemoryEstimates.estimateBytes(row);
        if (bytes > MAX_BYTES) {
          return null;
        }
        rows.add(row);
      }
    }
    rows.sort(Comparator.comparingInt(this::hashKey));
    return rows.toArray(Row[]::new);
  }

  private int findFirstIndex(Row[] rows, int hash) {
    int low = 0;
    for (int high = rows.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (hashKey(rows[middle]) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int hashKey(Row row) {
    return Objects.hashCode(row.get(column));
  }
}
