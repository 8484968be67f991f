package org.peerquery.logic;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Values;

/** A range of values, in which a null bound is infinite. */
public record Interval(
    @Nullable Object low, boolean lowInclusive, @Nullable Object high, boolean highInclusive) {
  public static final Interval ALL = new Interval(null, false, null, false);

  private static final int MAX_LISTED_DAY_COUNT = 31;

  public static Interval ofPoint(Object value) {
    return new Interval(value, true, value, true);
  }

  public boolean isPoint() {
    return low != null && low.equals(high);
  }

  /** Returns the dates from bound to bound, or null unless they are those of at most a month. */
  public @Nullable List<LocalDate> listDays() {
    if (!(low instanceof LocalDate first && high instanceof LocalDate last)
        || last.toEpochDay() - first.toEpochDay() > MAX_LISTED_DAY_COUNT) {
      return null;
    }
    List<LocalDate> days = new ArrayList<>();
    for (LocalDate day = first; !day.isAfter(last); day = day.plusDays(1)) {
      days.add(day);
    }
    return days;
  }

  /** Returns a negative number if {@code value} lies below this range, and a positive one above. */
  public int locateValue(Object value) {
    if (low != null && Values.compareValues(value, low) < (lowInclusive ? 0 : 1)) {
      return -1;
    }
    return high != null && Values.compareValues(high, value) < (highInclusive ? 0 : 1) ? 1 : 0;
  }

  boolean isEmpty() {
    return low != null
        && high != null
        && Values.compareValues(high, low) < (lowInclusive && highInclusive ? 0 : 1);
  }

  int compareLow(Interval other) {
    if (low == null || other.low == null) {
      return Boolean.compare(low != null, other.low != null);
    }
    int order = Values.compareValues(low, other.low);
    return order != 0 ? order : Boolean.compare(other.lowInclusive, lowInclusive);
  }

  int compareHigh(Interval other) {
    if (high == null || other.high == null) {
      return Boolean.compare(high == null, other.high == null);
    }
    int order = Values.compareValues(high, other.high);
    return order != 0 ? order : Boolean.compare(highInclusive, other.highInclusive);
  }

  /** Returns whether {@code next}, which does not start earlier, overlaps or adjoins this range. */
  boolean reachesInterval(Interval next) {
    return high == null
        || next.low == null
        || Values.compareValues(high, next.low) >= (highInclusive || next.lowInclusive ? 0 : 1);
  }

  /** Returns the range from the low bound of this one to the high bound of {@code end}. */
  Interval extendTo(Interval end) {
    return new Interval(low, lowInclusive, end.high, end.highInclusive);
  }
}
