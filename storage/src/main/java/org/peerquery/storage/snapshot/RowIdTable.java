package org.peerquery.storage.snapshot;

import java.sql.SQLException;

/**
 * A hash table of fixed size from 64-bit hashes to row ids. It keeps 32 bits of each hash, so a
 * lookup gives candidates that the caller verifies. It drops what does not fit.
 */
final class RowIdTable {
  private static final int MAX_LOAD_PERCENT = 70;

  /** Bounds the probes for a hash that many rows have. */
  private static final int MAX_ROWS_PER_HASH = 4;

  interface RowFilter {
    boolean acceptsRow(int rowId) throws SQLException;
  }

  /** Each has the low half of a hash, and a positive row id. */
  private final long[] slots;

  private final long capacity;
  private long size;

  RowIdTable(long expectedSize, long maxBytes) {
    capacity = Math.min(expectedSize, computeCapacity(maxBytes));
    slots = new long[Math.toIntExact(capacity * 100 / MAX_LOAD_PERCENT + 1)];
  }

  static long computeCapacity(long maxBytes) {
    return maxBytes / Long.BYTES * MAX_LOAD_PERCENT / 100;
  }

  boolean isFull() {
    return size == capacity;
  }

  void addRow(long hash, int rowId) {
    int index = findFirstSlot(hash);
    int equalCount = 0;
    for (; slots[index] != 0; index = findNextSlot(index)) {
      equalCount += hasHash(index, hash) ? 1 : 0;
    }
    if (equalCount < MAX_ROWS_PER_HASH && !isFull()) {
      slots[index] = hash << Integer.SIZE | rowId;
      size++;
    }
  }

  /** Returns the first candidate that passes {@code filter}, or 0. */
  int findRow(long hash, RowFilter filter) throws SQLException {
    for (int index = findFirstSlot(hash); slots[index] != 0; index = findNextSlot(index)) {
      if (hasHash(index, hash) && filter.acceptsRow((int) slots[index])) {
        return (int) slots[index];
      }
    }
    return 0;
  }

  private boolean hasHash(int index, long hash) {
    return (int) (slots[index] >> Integer.SIZE) == (int) hash;
  }

  private int findFirstSlot(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int findNextSlot(int index) {
    return index + 1 == slots.length ? 0 : index + 1;
  }
}
