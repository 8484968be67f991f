package org.peerquery.rewrite.factor;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Operations on a hash table in one {@code long[]} that only grows. Each entry is one word: a
 * positive key, and a value in the low {@code valueBits} bits. The length is a power of two. A read
 * takes no lock, and may miss a concurrent write. Writers must exclude each other.
 */
final class WordTables {
  static final int ABSENT = -1;

  /** The estimated heap use of one entry. */
  static final int ENTRY_BYTES = 20;

  static final long[] EMPTY = new long[1];

  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

  private WordTables() {}

  static int findValue(long[] table, int valueBits, long key) {
    for (int index = MemoTable.hashKey(key); ; index++) {
      long entry = (long) ENTRY.getAcquire(table, index & (table.length - 1));
      if (entry == 0 || entry >>> valueBits == key) {
        return entry == 0 ? ABSENT : (int) (entry & ((1L << valueBits) - 1));
      }
    }
  }

  /** Adds an entry to a table that has had {@code size} insertions, and returns the new table. */
  static long[] addValue(long[] table, int valueBits, int size, long key, int value) {
    long[] result = table;
    if (3 * (size + 1) > 2 * table.length) {
      result = new long[Math.max(4, 2 * table.length)];
      for (long entry : table) {
        if (entry != 0) {
          insertEntry(result, valueBits, entry);
        }
      }
    }
    insertEntry(result, valueBits, key << valueBits | value);
    return result;
  }

  private static void insertEntry(long[] table, int valueBits, long entry) {
    int index = MemoTable.hashKey(entry >>> valueBits);
    while (table[index & (table.length - 1)] != 0) {
      index++;
    }
    ENTRY.setRelease(table, index & (table.length - 1), entry);
  }
}
