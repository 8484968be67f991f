package org.peerquery.rewrite.factor;

import org.jspecify.annotations.Nullable;

/**
 * A hash table from {@code long} keys that only grows. Thread-safe; a read takes no lock and
 * allocates nothing, and may miss a concurrent write.
 */
public final class MemoTable<V> {
  /** The estimated heap use of one entry, without its value. */
  public static final int ENTRY_BYTES = 32;

  private record Entry(long key, Object value) {}

  private static final @Nullable Entry[] NO_ENTRIES = new Entry[1];

  private volatile @Nullable Entry[] entries = NO_ENTRIES;
  private int size;

  @SuppressWarnings("unchecked") // Only put stores values.
  public @Nullable V get(long key) {
    @Nullable Entry[] table = entries;
    for (int index = hashKey(key); ; index++) {
      Entry entry = table[index & (table.length - 1)];
      if (entry == null || entry.key() == key) {
        return entry == null ? null : (V) entry.value();
      }
    }
  }

  /** Returns the value that the table then has for {@code key}: the first that was put. */
  public synchronized V put(long key, V value) {
    V known = get(key);
    if (known != null) {
      return known;
    }
    @Nullable Entry[] table = entries;
    if (2 * ++size > table.length) {
      table = new Entry[Math.max(4, 2 * table.length)];
      for (Entry entry : entries) {
        if (entry != null) {
          insertEntry(table, entry);
        }
      }
    }
    insertEntry(table, new Entry(key, value));
    entries = table;
    return value;
  }

  private static void insertEntry(@Nullable Entry[] table, Entry entry) {
    int index = hashKey(entry.key());
    while (table[index & (table.length - 1)] != null) {
      index++;
    }
    table[index & (table.length - 1)] = entry;
  }

  static int hashKey(long key) {
    // A product alone leaves the high bits of a key out of the low bits that index a table.
    return (int) (((key ^ key >>> 31) * 0x9E3779B97F4A7C15L) >>> 33);
  }
}
