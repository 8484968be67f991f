package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.storage.lookup.Lookup;

/**
 * The rows that one task has looked up, in bounded memory. Its goals mostly differ only in filters
 * and lost columns, so the later ones need no SQL.
 */
final class SharedRows {
  private static final long MIN_CAPACITY_BYTES = 4 << 20;

  /** The goals over a whole table exceed any capacity, and gain nothing from a larger one. */
  private static final long MAX_CAPACITY_BYTES = 32 << 20;

  private static final int ENTRY_BYTES = 96;

  private final Map<Lookup, List<Row>> rowsByLookup = new HashMap<>();

  /** The most bytes that each unfinished read is known to exceed. */
  private final Map<Lookup, Integer> exceededBytes = new HashMap<>();

  private final long capacityBytes;
  private long bytes;
  private long rowCount;

  SharedRows(long capacityBytes) {
    this.capacityBytes = Math.clamp(capacityBytes, MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
  }

  long getFreeByteCount() {
    return capacityBytes - bytes;
  }

  long getRowCount() {
    return rowCount;
  }

  @Nullable List<Row> findRows(Lookup lookup) {
    return rowsByLookup.get(lookup);
  }

  void offerRows(Lookup lookup, List<Row> rows) {
    if (bytes < capacityBytes) {
      rowsByLookup.put(lookup, rows);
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
      offerRows(
          new Lookup(tableIndex, column, key), List.copyOf(rowsByKey.getOrDefault(key, List.of())));
    }
  }

  boolean isKnownToExceed(Lookup lookup, int byteCount) {
    return !exceededBytes.isEmpty() && exceededBytes.getOrDefault(lookup, -1) >= byteCount;
  }

  void recordExcess(Lookup lookup, int byteCount) {
    if (bytes < capacityBytes) {
      exceededBytes.merge(lookup, byteCount, Math::max);
      bytes += ENTRY_BYTES;
    }
  }
}
