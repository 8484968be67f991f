package org.peerquery.rewrite.feature;

/**
 * A memo from two numbers of 20 bits to one of 24 bits, with one word for each entry, so that it
 * stays in the processor's cache. It drops an entry that does not fit. Used by one thread.
 */
final class SmallMap {
  static final int ABSENT = 0;

  private static final int KEY_BITS = 20;
  private static final int VALUE_BITS = Long.SIZE - 2 * KEY_BITS;

  private long[] entries = new long[32];
  private int size;

  int get(int firstKey, int secondKey) {
    long key = (long) firstKey << KEY_BITS | secondKey;
    if ((firstKey | secondKey) >>> KEY_BITS != 0) {
      return ABSENT;
    }
    for (int index = hashKey(key); ; index++) {
      long entry = entries[index & (entries.length - 1)];
      if (entry >>> VALUE_BITS == key || entry == 0) {
        return (int) entry & ((1 << VALUE_BITS) - 1);
      }
    }
  }

  /** Adds an absent key, and returns {@code value}, which must be positive. */
  int put(int firstKey, int secondKey, int value) {
    if ((firstKey | secondKey) >>> KEY_BITS == 0 && value >>> VALUE_BITS == 0) {
      if (3 * ++size > entries.length) {
        long[] oldEntries = entries;
        entries = new long[4 * oldEntries.length];
        for (long entry : oldEntries) {
          if (entry != 0) {
            insertEntry(entry);
          }
        }
      }
      insertEntry(((long) firstKey << KEY_BITS | secondKey) << VALUE_BITS | value);
    }
    return value;
  }

  private void insertEntry(long entry) {
    int index = hashKey(entry >>> VALUE_BITS);
    while (entries[index & (entries.length - 1)] != 0) {
      index++;
    }
    entries[index & (entries.length - 1)] = entry;
  }

  static int hashKey(long key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> 40);
  }
}
