package org.peerquery.rewrite.factor;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Operations on a hash table from positive keys to booleans, in one {@code long[]} that only grows.
 * Its length is a power of two. A read takes no lock, and may miss a concurrent write. Writers must
 * exclude each other.
 */
public final class Verdicts {
  public static final int UNKNOWN = -1;
  static final int FALSE = 0;
  public static final int TRUE = 1;
  static final int KEY_BITS = Long.SIZE - 1;

  /** The estimated heap use of one entry. */
  static final int ENTRY_BYTES = 20;

  static final long[] EMPTY = new long[1];

  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

  private Verdicts() {}

  public static int findVerdict(long[] table, long key) {
    for (int index = MemoTable.hashKey(key); ; index++) {
      long entry = (long) ENTRY.getOpaque(table, index & (table.length - 1));
      if (entry == 0 || entry >>> 1 == key) {
        return entry == 0 ? UNKNOWN : (int) entry & 1;
      }
    }
  }

  /** Adds an entry to a table that has had {@code size} insertions, and returns the new table. */
  public static long[] addVerdict(long[] table, int size, long key, boolean verdict) {
    long[] result = table;
    if (3 * (size + 1) > 2 * table.length) {
      result = new long[Math.max(4, 2 * table.length)];
      for (long entry : table) {
        if (entry != 0) {
          insertEntry(result, entry);
        }
      }
    }
    insertEntry(result, key << 1 | (verdict ? TRUE : FALSE));
    return result;
  }

  private static void insertEntry(long[] table, long entry) {
    int index = MemoTable.hashKey(entry >>> 1);
    while (table[index & (table.length - 1)] != 0) {
      index++;
    }
    ENTRY.setOpaque(table, index & (table.length - 1), entry);
  }
}
