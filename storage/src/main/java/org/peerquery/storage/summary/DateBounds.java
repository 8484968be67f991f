package org.peerquery.storage.summary;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.bulk.DamagedFileException;

/**
 * Bounds the values that one conversion gives the tuples of a {@link DateList} in a range of its
 * groups. It has converted every tuple, so it assumes nothing about the conversion. The bounds are
 * tight as far as that keeps the order of the months. Immutable.
 */
final class DateBounds {
  private static final int NO_OFFSET = -1;

  /** The tuples that a search converts to tighten a bound. */
  private static final int MAX_SCANNED_COUNT = 64;

  private static final int GROUP_COUNT = DateList.GROUP_COUNT;

  /** The extremes in one direction of the sort order. */
  private static final class Direction {
    final boolean isDescending;

    /**
     * By group, the tuple whose value sorts first among that group and those that follow it in this
     * direction. The last element is for the group without months alone.
     */
    final int[] firstOffsets = new int[GROUP_COUNT + 1];

    /** Likewise the first day that a period covers, negated if descending. Empty if not read. */
    final int[] firstDays;

    Direction(boolean isDescending, boolean readsPeriods) {
      this.isDescending = isDescending;
      firstDays = new int[readsPeriods ? GROUP_COUNT + 1 : 0];
      Arrays.fill(firstOffsets, NO_OFFSET);
      Arrays.fill(firstDays, Integer.MAX_VALUE);
    }

    int getStep() {
      return isDescending ? -1 : 1;
    }

    boolean precedesValue(@Nullable Object value, @Nullable Object other) {
      return RowOrder.compareCells(value, other, isDescending) < 0;
    }

    int getFirstDay(DatePeriod period) {
      return isDescending ? -toDay(period.last()) : toDay(period.first());
    }

    int getLastDay(DatePeriod period) {
      return isDescending ? -toDay(period.first()) : toDay(period.last());
    }

    private static int toDay(LocalDate date) {
      return Math.clamp(date.toEpochDay(), 1 - Integer.MAX_VALUE, Integer.MAX_VALUE - 1);
    }
  }

  private final DateList list;
  private final Term term;
  private final Direction ascending;
  private final Direction descending;

  private DateBounds(DateList list, Term term, boolean readsPeriods) {
    this.list = list;
    this.term = term;
    ascending = new Direction(false, readsPeriods);
    descending = new Direction(true, readsPeriods);
  }

  /**
   * Returns null if {@code list} is malformed or damaged, or if a conversion exceeds a limit.
   *
   * @param readsPeriods whether a search may require an overlap with a period
   */
  static @Nullable DateBounds computeBounds(DateList list, Term term, boolean readsPeriods) {
    DateBounds bounds = new DateBounds(list, term, readsPeriods);
    try {
      @Nullable Object[] least = new Object[GROUP_COUNT + 1];
      @Nullable Object[] greatest = new Object[GROUP_COUNT + 1];
      for (int group = 0; group <= GROUP_COUNT; group++) {
        int end = list.getStartOffset(group + 1);
        for (int offset = list.getStartOffset(group);
            offset < end;
            offset = list.getNextOffset(offset)) {
          Object value = bounds.convertTuple(offset);
          DatePeriod period =
              readsPeriods && value instanceof String text ? DatePeriod.parsePeriod(text) : null;
          addValue(bounds.ascending, least, group, offset, value, period);
          addValue(bounds.descending, greatest, group, offset, value, period);
        }
      }
      accumulateGroups(bounds.ascending, least);
      accumulateGroups(bounds.descending, greatest);
      return bounds;
    } catch (PeerQueryException
        | DamagedFileException
        | IndexOutOfBoundsException
        | IllegalArgumentException _) {
      return null;
    }
  }

  /**
   * Returns a value that none of {@code domain} precedes among the converted dates of {@code span}.
   * Returns null only if they have no value of {@code domain}.
   */
  @Nullable Object findBound(int span, Domain domain, boolean isDescending) {
    Direction direction = isDescending ? descending : ascending;
    Object bound = null;
    int firstMonth = DateSpan.getFirstMonth(span);
    int lastMonth = DateSpan.getLastMonth(span);
    if (firstMonth <= lastMonth) {
      int low =
          findFirstGroup(
              0, GROUP_COUNT, group -> DateSpan.getLastMonth(list.getSpan(group)) >= firstMonth);
      int end =
          findFirstGroup(
              low, GROUP_COUNT, group -> DateSpan.getFirstMonth(list.getSpan(group)) > lastMonth);
      bound = searchGroups(direction, low, end, domain);
    }
    Object other =
        DateSpan.includesDatesWithoutMonth(span)
            ? searchGroups(direction, GROUP_COUNT, GROUP_COUNT + 1, domain)
            : null;
    return direction.precedesValue(other, bound) ? other : bound;
  }

  private @Nullable Object searchGroups(
      Direction direction, int startGroup, int endGroup, Domain domain) {
    int low = startGroup;
    int end = endGroup;
    if (!domain.containsAll(Domain.VALUES)) {
      low = findFirstGroup(low, end, group -> !liesBeyond(descending, group, domain));
      end = findFirstGroup(low, end, group -> liesBeyond(ascending, group, domain));
    }
    Object best = null;
    int scannedCount = 0;
    for (int group = direction.isDescending ? end - 1 : low;
        group >= low && group < end;
        group += direction.getStep()) {
      Object rest = convertTuple(direction.firstOffsets[group]);
      if (!direction.precedesValue(rest, best)) {
        return best;
      }
      if (domain.contains(rest)) {
        return rest;
      }
      int endOffset = list.getStartOffset(group + 1);
      for (int offset = list.getStartOffset(group);
          offset < endOffset;
          offset = list.getNextOffset(offset)) {
        if (++scannedCount > MAX_SCANNED_COUNT) {
          return rest;
        }
        Object value = convertTuple(offset);
        best = direction.precedesValue(value, best) && domain.contains(value) ? value : best;
      }
    }
    return best;
  }

  /**
   * Returns true only if {@code group} and those that follow it have no value of {@code domain}.
   */
  private boolean liesBeyond(Direction direction, int group, Domain domain) {
    DatePeriod period = direction.firstDays.length == 0 ? null : domain.findRequiredPeriod();
    if (domain.intervals().isEmpty()
        || (period != null && direction.firstDays[group] > direction.getLastDay(period))) {
      return true;
    }
    Object limit =
        direction.isDescending
            ? domain.intervals().getFirst().low()
            : domain.intervals().getLast().high();
    return limit != null
        && direction.precedesValue(limit, convertTuple(direction.firstOffsets[group]));
  }

  /** Returns the first group that passes {@code test}, as all later ones must, or {@code end}. */
  private static int findFirstGroup(int start, int end, IntPredicate test) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private @Nullable Object convertTuple(int offset) {
    if (offset == NO_OFFSET) {
      return null;
    }
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    long heldBytes = meter.getHeldBytes();
    Object value = Terms.evaluateTerm(term, list.readTuple(offset).toList().toArray());
    meter.setHeldBytes(heldBytes);
    return value;
  }

  private static void addValue(
      Direction direction,
      @Nullable Object[] firstValues,
      int group,
      int offset,
      @Nullable Object value,
      @Nullable DatePeriod period) {
    if (direction.precedesValue(value, firstValues[group])) {
      firstValues[group] = value;
      direction.firstOffsets[group] = offset;
    }
    if (period != null) {
      direction.firstDays[group] =
          Math.min(direction.firstDays[group], direction.getFirstDay(period));
    }
  }

  /** Extends the extremes of each group to those that follow it. */
  private static void accumulateGroups(Direction direction, @Nullable Object[] firstValues) {
    for (int count = 1; count < GROUP_COUNT; count++) {
      int group = direction.isDescending ? count : GROUP_COUNT - 1 - count;
      int next = group + direction.getStep();
      if (direction.precedesValue(firstValues[next], firstValues[group])) {
        firstValues[group] = firstValues[next];
        direction.firstOffsets[group] = direction.firstOffsets[next];
      }
      if (direction.firstDays.length > 0) {
        direction.firstDays[group] =
            Math.min(direction.firstDays[group], direction.firstDays[next]);
      }
    }
  }
}
