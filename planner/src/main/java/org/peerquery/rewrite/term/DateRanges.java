package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Converts ranges between dates and their ISO text, which sort alike. */
final class DateRanges {
  private DateRanges() {}

  /**
   * Returns the arguments that a cast between dates and text maps into {@code domain}, where it is
   * not NULL. Returns null for another cast, and unless each bound is a date.
   */
  static @Nullable Domain findPreimage(ValueFunction function, Domain domain) {
    if (!(function instanceof ValueFunction.Cast(ValueType from, ValueType to))
        || (from != ValueType.DATE && to != ValueType.DATE)
        || !domain.patterns().isEmpty()) {
      return null;
    }
    List<Interval> intervals = new ArrayList<>();
    for (Interval interval : domain.intervals()) {
      Object low = convertBound(interval.low(), from);
      Object high = convertBound(interval.high(), from);
      if ((low == null) != (interval.low() == null)
          || (high == null) != (interval.high() == null)) {
        return null;
      }
      intervals.add(new Interval(low, interval.lowInclusive(), high, interval.highInclusive()));
    }
    return Domain.ofIntervals(intervals);
  }

  private static @Nullable Object convertBound(@Nullable Object bound, ValueType type) {
    String text = bound == null ? "" : Values.formatValue(bound);
    return Values.parseCanonical(ValueType.DATE, text) == null
        ? null
        : Values.parseCanonical(type, text);
  }
}
