package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Row;

/**
 * The rows that one task has read, in bounded memory. Its goals mostly differ only in filters and
 * lost columns, so the later ones need no SQL.
 */
final class SharedRows {
  private static final long MAX_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 96;

  /**
   * A read of the rows with one value, or with any of a {@link Domain}, in {@code column}. It is no
   * record, because their generated methods are slow in code from the C1 compiler.
   */
  static final class Read {
    private final int tableIndex;
    private final int column;
    private final Object key;

    Read(int tableIndex, int column, Object key) {
      this.tableIndex = tableIndex;
      this.column = column;
      this.key = key;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Read read
          && tableIndex == read.tableIndex
          && column == read.column
          && key.equals(read.key);
    }

    @Override
    public int hashCode() {
      return (tableIndex * 61 + column) * 0x9E3779B9 + key.hashCode();
    }
  }

  private final Map<Read, List<Row>> rowsByRead = new HashMap<>();

  /** The most bytes that each unfinished read is known to exceed. */
  private final Map<Read, Integer> exceededBytes = new HashMap<>();

  private long bytes;
  private long rowCount;

  long getRowCount() {
    return rowCount;
  }

  @Nullable List<Row> findRows(Read read) {
    return rowsByRead.get(read);
  }

  void offerRows(Read read, List<Row> rows) {
    if (bytes < MAX_BYTES) {
      rowsByRead.put(read, rows);
      bytes += ENTRY_BYTES;
      rowCount += rows.size();
      for (int index = 0; index < rows.size(); index++) {
        bytes += MemoryEstimates.estimateBytes(rows.get(index));
      }
    }
  }

  /** {@code rows} must be all that have one of {@code keys} in {@code column}. */
  void offerRowsByKey(int tableIndex, int column, List<Object> keys, List<Row> rows) {
    Map<@Nullable Object, List<Row>> rowsByKey = new HashMap<>();
    for (Row row : rows) {
      rowsByKey.computeIfAbsent(row.get(column), _ -> new ArrayList<>(2)).add(row);
    }
    for (Object key : keys) {
      offerRows(new Read(tableIndex, column, key), rowsByKey.getOrDefault(key, List.of()));
    }
  }

  boolean isKnownToExceed(Read read, int byteCount) {
    return !exceededBytes.isEmpty() && exceededBytes.getOrDefault(read, -1) >= byteCount;
  }

  void recordExcess(Read read, int byteCount) {
    if (bytes < MAX_BYTES) {
      exceededBytes.merge(read, byteCount, Math::max);
      bytes += ENTRY_BYTES;
    }
  }
}
