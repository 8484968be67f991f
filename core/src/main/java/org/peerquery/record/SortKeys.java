package org.peerquery.record;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Term;

/**
 * Memoizes, for the anchor rows of one {@link MemberCopy}, the <i>key</i> of their first value in a
 * sort column: a number that never decreases along the sort order. So a page skips most records
 * without reading them. Thread-safe.
 */
final class SortKeys {
  /** No key is even. */
  static final long UNKNOWN = 0;

  /** The key of a value whose type has no others. It precedes all, and so skips no record. */
  static final long UNORDERED = Long.MIN_VALUE | 1;

  private static final int CHARACTER_BITS = 7;
  private static final int CHARACTER_COUNT = (Long.SIZE - 1) / CHARACTER_BITS;
  private static final int MAX_CHARACTER = (1 << CHARACTER_BITS) - 1;

  /** A member's factors are interned, so the queries of all askers can have equal ones. */
  private record Source(
      RecordFactor factor, Term conversion, List<Integer> slots, boolean isDescending) {}

  private final Map<Source, AtomicLongArray> keysBySource = new ConcurrentHashMap<>(2);
  private final AtomicLong byteCount = new AtomicLong();
  private final long maxByteCount;

  SortKeys(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  long getMaxByteCount() {
    return maxByteCount;
  }

  /** Returns the keys of {@code cell} by anchor row, which the caller fills. */
  AtomicLongArray getKeys(
      RecordFactor factor, RecordFeature.Cell cell, boolean isDescending, int rowCount) {
    Source source =
        new Source(
            factor,
            cell.conversion().term(),
            Arrays.stream(cell.slots()).boxed().toList(),
            isDescending);
    AtomicLongArray keys = keysBySource.get(source);
    if (keys == null) {
      keys = new AtomicLongArray(rowCount);
      if (byteCount.addAndGet((long) Long.BYTES * rowCount) > maxByteCount) {
        keysBySource.clear();
        byteCount.set((long) Long.BYTES * rowCount);
      }
      keysBySource.put(source, keys);
    }
    return keys;
  }

  /** The keys of values compare only within one type, as in a result column. NULL is last. */
  static long computeKey(@Nullable Object value, boolean isDescending) {
    long key;
    if (value == null) {
      return Long.MAX_VALUE;
    } else if (value instanceof String text) {
      key = packPrefix(text);
    } else if (value instanceof LocalDate date) {
      key = 2 * date.toEpochDay();
    } else if (value instanceof Long integer) {
      key = 2 * Math.clamp(integer, Long.MIN_VALUE / 4, Long.MAX_VALUE / 4);
    } else {
      return UNORDERED;
    }
    return (isDescending ? ~key : key) | 1;
  }

  /** A character beyond ASCII ends the prefix, which then follows all that continue in ASCII. */
  private static long packPrefix(String text) {
    long prefix = 0;
    int character = 0;
    for (int index = 0; index < CHARACTER_COUNT; index++) {
      if (character != MAX_CHARACTER) {
        character = index < text.length() ? Math.min(text.charAt(index), MAX_CHARACTER) : 0;
      }
      prefix = prefix << CHARACTER_BITS | character;
    }
    return prefix;
  }
}
