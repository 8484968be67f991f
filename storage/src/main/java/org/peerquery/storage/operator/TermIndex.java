package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.logic.TextPattern;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Row;
import org.peerquery.model.Values;
import org.peerquery.storage.scheduler.WorkBudget;

/** The tuples of a {@link TupleIndex} in the order of one term's value, without NULL. Immutable. */
final class TermIndex {
  private static final int BYTES_PER_ENTRY = 16;

  /** Testing this many entries takes about as long as reading a row. */
  private static final int ENTRIES_PER_ROW = 64;

  private record Entry(Object value, int tuple) {}

  private final Object[] values;
  private final int[] tuples;

  // The epoch days of the period that each value spells. Without one, the last is the least int.
  private final int[] firstDays;
  private final int[] lastDays;

  private final long byteCount;

  private TermIndex(List<Entry> entries, long byteCount, WorkBudget budget) {
    this.byteCount = byteCount;
    values = new Object[entries.size()];
    tuples = new int[values.length];
    firstDays = new int[values.length];
    lastDays = new int[values.length];
    for (int index = 0; index < values.length; index++) {
      budget.chargeRows(1);
      values[index] = entries.get(index).value;
      tuples[index] = entries.get(index).tuple;
      DatePeriod period =
          values[index] instanceof String text ? DatePeriod.parsePeriod(text) : null;
      firstDays[index] = period == null ? 0 : period.getFirstEpochDay();
      lastDays[index] = period == null ? Integer.MIN_VALUE : period.getLastEpochDay();
    }
  }

  /** Variable i of {@code term} is cell i of a tuple. Returns null above {@code maxBytes}. */
  static @Nullable TermIndex buildIndex(
      List<Row> tuples, Term term, long maxBytes, WorkBudget budget) {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < tuples.size() && byteCount <= maxBytes; index++) {
      budget.chargeRows(1);
      Object value = Terms.evaluateTerm(term, tuples.get(index).toList().toArray());
      if (value != null) {
        entries.add(new Entry(value, index));
        byteCount +=
            BYTES_PER_ENTRY
                + (term instanceof Term.Call ? MemoryEstimates.estimateValueBytes(value) : 0);
      }
    }
    if (byteCount > maxBytes) {
      return null;
    }
    entries.sort((left, right) -> Values.compareValues(left.value, right.value));
    return new TermIndex(entries, byteCount, budget);
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns those of {@code candidates} whose value is in {@code domain}. */
  BitSet findTuples(Domain domain, BitSet candidates, WorkBudget budget) {
    DatePeriod period = domain.findRequiredPeriod();
    int first = period == null ? Integer.MIN_VALUE : period.getFirstEpochDay();
    int last = period == null ? Integer.MAX_VALUE : period.getLastEpochDay();
    List<TextPattern> patterns = new ArrayList<>(domain.patterns());
    if (period != null) {
      patterns.remove(new PeriodPattern(period, /* negated= */ false));
    }
    BitSet found = new BitSet();
    for (Interval interval : domain.intervals()) {
      Object low = interval.low();
      Object high = interval.high();
      int start = low == null ? 0 : countValues(low, !interval.lowInclusive());
      int end = high == null ? values.length : countValues(high, interval.highInclusive());
      budget.chargeRows(1 + Math.max(0, end - start) / ENTRIES_PER_ROW);
      for (int index = start; index < end; index++) {
        if (lastDays[index] >= first && firstDays[index] <= last && candidates.get(tuples[index])) {
          if (!patterns.isEmpty()) {
            budget.chargeRows(1);
          }
          if (patterns.isEmpty() || domain.contains(values[index])) {
            found.set(tuples[index]);
          }
        }
      }
    }
    return found;
  }

  /** Returns {@code selected} in the order of their values, without those that have none. */
  int[] sortTuples(BitSet selected, boolean isDescending) {
    int[] sorted = new int[selected.cardinality()];
    int count = 0;
    for (int index = 0; index < tuples.length && count < sorted.length; index++) {
      int tuple = tuples[isDescending ? tuples.length - 1 - index : index];
      if (selected.get(tuple)) {
        sorted[count++] = tuple;
      }
    }
    return Arrays.copyOf(sorted, count);
  }

  /** Counts the values below {@code bound}, and with {@code includesBound} the equal ones too. */
  private int countValues(Object bound, boolean includesBound) {
    int low = 0;
    for (int high = values.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Values.compareValues(values[middle], bound) < (includesBound ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
