package org.peerquery.record;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Term;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Values;

/** Finds the rows of a {@link TableCopy} by the value of one term. Immutable. */
interface RowIndex {
  enum Kind {
    KEYS,
    WORDS,
    PERIODS,
    ORDER
  }

  /** Returns at least the rows with a value in {@code domain}, which is of this index's kind. */
  BitSet findRows(Domain domain);

  long getByteCount();

  /** Returns null if only a scan finds the values of {@code domain}. */
  static @Nullable Kind selectKind(Domain domain) {
    List<Interval> intervals = domain.intervals();
    boolean hasOnlyPoints = true;
    for (int index = 0; index < intervals.size() && hasOnlyPoints; index++) {
      hasOnlyPoints = intervals.get(index).isPoint();
    }
    if (hasOnlyPoints) {
      return Kind.KEYS;
    }
    if (domain.findRequiredPeriod() != null) {
      return Kind.PERIODS;
    }
    if (Vocabulary.servesDomain(domain)) {
      return Kind.WORDS;
    }
    return intervals.getFirst().equals(Interval.ALL) ? null : Kind.ORDER;
  }

  static RowIndex buildIndex(Kind kind, TableCopy table, Term term) {
    return switch (kind) {
      case KEYS -> new Keys(table, term);
      case WORDS -> new Vocabulary(table, term);
      case PERIODS -> new Periods(table, term);
      case ORDER -> new Order(table, term);
    };
  }

  /** A hash table. */
  final class Keys implements RowIndex {
    private static final int ROW_MASK = TableCopy.MAX_ROW_COUNT - 1;

    private final int rowCount;
    private final int bucketShift;

    /** The start of each bucket in {@code entries}, and the end of the last. */
    private final int[] starts;

    /** Each has a row in {@link #ROW_MASK}, and bits of its value's hash above. */
    private final int[] entries;

    Keys(TableCopy table, Term term) {
      rowCount = table.getRowCount();
      int bucketCount = Integer.highestOneBit(Math.max(2, rowCount));
      bucketShift = Long.numberOfLeadingZeros(bucketCount - 1L);
      starts = new int[bucketCount + 1];
      long[] hashes = new long[rowCount];
      BitSet valuedRows = new BitSet(rowCount);
      for (int row = 0; row < rowCount; row++) {
        Object value = table.computeValue(term, row);
        if (value != null) {
          valuedRows.set(row);
          hashes[row] = hashKey(value);
          starts[(int) (hashes[row] >>> bucketShift)]++;
        }
      }
      for (int bucket = 1; bucket < starts.length; bucket++) {
        starts[bucket] += starts[bucket - 1];
      }
      entries = new int[starts[bucketCount]];
      for (int row = rowCount; (row = valuedRows.previousSetBit(row - 1)) >= 0; ) {
        entries[--starts[(int) (hashes[row] >>> bucketShift)]] = computeTag(hashes[row]) | row;
      }
    }

    /** Passes {@code visitor} at least the rows whose value is {@code key}. */
    void visitRows(Object key, IntConsumer visitor) {
      long hash = hashKey(key);
      int bucket = (int) (hash >>> bucketShift);
      for (int position = starts[bucket]; position < starts[bucket + 1]; position++) {
        if ((entries[position] & ~ROW_MASK) == computeTag(hash)) {
          visitor.accept(entries[position] & ROW_MASK);
        }
      }
    }

    @Override
    public BitSet findRows(Domain domain) {
      BitSet rows = new BitSet(rowCount);
      for (Interval point : domain.intervals()) {
        visitRows(Objects.requireNonNull(point.low()), rows::set);
      }
      return rows;
    }

    @Override
    public long getByteCount() {
      return Integer.BYTES * ((long) starts.length + entries.length);
    }

    private static long hashKey(Object key) {
      return key.hashCode() * 0x9E3779B97F4A7C15L;
    }

    private static int computeTag(long hash) {
      return (int) (hash >>> Short.SIZE) & ~ROW_MASK;
    }
  }

  /** The first and last epoch day of each row's period. */
  final class Periods implements RowIndex {
    private final int[] firstDays;

    /** The least int for a row without a period. */
    private final int[] lastDays;

    Periods(TableCopy table, Term term) {
      firstDays = new int[table.getRowCount()];
      lastDays = new int[firstDays.length];
      for (int row = 0; row < firstDays.length; row++) {
        DatePeriod period =
            table.computeValue(term, row) instanceof String text
                ? DatePeriod.parsePeriod(text)
                : null;
        firstDays[row] = period == null ? 0 : period.getFirstEpochDay();
        lastDays[row] = period == null ? Integer.MIN_VALUE : period.getLastEpochDay();
      }
    }

    @Override
    public BitSet findRows(Domain domain) {
      DatePeriod period = Objects.requireNonNull(domain.findRequiredPeriod());
      int first = period.getFirstEpochDay();
      int last = period.getLastEpochDay();
      BitSet rows = new BitSet(firstDays.length);
      for (int row = 0; row < firstDays.length; row++) {
        if (lastDays[row] >= first && firstDays[row] <= last) {
          rows.set(row);
        }
      }
      return rows;
    }

    @Override
    public long getByteCount() {
      return 2L * Integer.BYTES * firstDays.length;
    }
  }

  /** The rows with a value, in its order. A search computes the values that it compares. */
  final class Order implements RowIndex {
    private final TableCopy table;
    private final Term term;
    private final int[] sortedRows;

    Order(TableCopy table, Term term) {
      this.table = table;
      this.term = term;
      @Nullable Object[] values = new Object[table.getRowCount()];
      Arrays.setAll(values, row -> table.computeValue(term, row));
      sortedRows =
          IntStream.range(0, values.length)
              .filter(row -> values[row] != null)
              .boxed()
              .sorted(
                  Comparator.comparing(
                      row -> Objects.requireNonNull(values[row]), Values::compareValues))
              .mapToInt(Integer::intValue)
              .toArray();
    }

    @Override
    public BitSet findRows(Domain domain) {
      BitSet rows = new BitSet(table.getRowCount());
      for (Interval interval : domain.intervals()) {
        int end = countRows(interval, /* includesInterval= */ true);
        for (int index = countRows(interval, /* includesInterval= */ false); index < end; index++) {
          rows.set(sortedRows[index]);
        }
      }
      return rows;
    }

    @Override
    public long getByteCount() {
      return (long) Integer.BYTES * sortedRows.length;
    }

    /** Counts the rows below {@code interval}, and with {@code includesInterval} those in it. */
    private int countRows(Interval interval, boolean includesInterval) {
      int low = 0;
      for (int high = sortedRows.length; low < high; ) {
        int middle = (low + high) >>> 1;
        Object value = Objects.requireNonNull(table.computeValue(term, sortedRows[middle]));
        if (interval.locateValue(value) < (includesInterval ? 1 : 0)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
