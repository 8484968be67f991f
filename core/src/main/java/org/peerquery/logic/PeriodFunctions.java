package org.peerquery.logic;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Evaluates the functions of periods, and finds the days that their arguments must overlap. */
final class PeriodFunctions {
  private PeriodFunctions() {}

  static @Nullable String applyFunction(PeriodFunction function, List<Object> arguments) {
    DatePeriod start = DatePeriod.parsePeriod(Values.formatValue(arguments.getFirst()));
    DatePeriod end =
        arguments.size() == 1
            ? start
            : DatePeriod.parsePeriod(Values.formatValue(arguments.getLast()));
    if (start == null || end == null) {
      return null;
    }
    return switch (function) {
      case PERIOD -> {
        DatePeriod period = DatePeriod.createPeriod(start.first(), end.last());
        yield period == null ? null : period.formatPeriod();
      }
      case PERIOD_START -> start.hasStart() ? start.first().toString() : null;
      case PERIOD_END -> end.hasEnd() ? end.last().toString() : null;
      case WHOLE_YEAR -> start.isWholeYear() ? Integer.toString(start.first().getYear()) : null;
    };
  }

  /** Returns the year in which all days of the period {@code text} lie, or null. */
  static @Nullable Long findYear(String text) {
    DatePeriod period = DatePeriod.parsePeriod(text);
    return period != null && period.first().getYear() == period.last().getYear()
        ? Long.valueOf(period.first().getYear())
        : null;
  }

  /** Returns a domain for an argument of {@code call} if its result is in {@code domain}. */
  static @Nullable Domain findArgumentDomain(Term.Call call, int argumentIndex, Domain domain) {
    DatePeriod overlapped =
        call.function() == PeriodFunction.PERIOD
                || call.function() == PeriodFunction.WHOLE_YEAR
                || !domain.patterns().isEmpty()
            ? findOverlappedPeriod(domain)
            : encloseDates(domain);
    if (overlapped == null && argumentIndex == 0 && call.function() != PeriodFunction.WHOLE_YEAR) {
      return createDomain(encloseFirstDays(domain));
    }
    if (overlapped != null && call.getArgumentCount() == 2) {
      overlapped =
          argumentIndex == 0
              ? DatePeriod.createPeriod(LocalDate.MIN, overlapped.last())
              : DatePeriod.createPeriod(overlapped.first(), LocalDate.MAX);
    }
    return createDomain(overlapped);
  }

  /** Returns a domain with the periods that overlap one of {@code dates}. */
  static @Nullable Domain findPeriods(Domain dates) {
    return createDomain(encloseDates(dates));
  }

  /**
   * Returns the dates or years that {@code function} spells as a period that overlaps {@code
   * period}, or null unless it is such a cast.
   */
  static @Nullable Domain findCastArguments(ValueFunction function, DatePeriod period) {
    return function instanceof ValueFunction.Cast(ValueType from, ValueType to)
            && to == ValueType.TEXT
            && (from == ValueType.DATE || from == ValueType.INTEGER)
        ? Domain.ofIntervals(
            List.of(
                new Interval(period.findLowBound(from), true, period.findHighBound(from), true)))
        : null;
  }

  /** Returns a period that every period in {@code domain} overlaps, or null if it finds none. */
  private static @Nullable DatePeriod findOverlappedPeriod(Domain domain) {
    List<Object> points = domain.getPoints();
    if (points == null) {
      return domain.findRequiredPeriod();
    }
    return points.stream()
        .flatMap(point -> Stream.ofNullable(DatePeriod.parsePeriod(Values.formatValue(point))))
        .reduce(DatePeriod::extendPeriod)
        .map(hull -> DatePeriod.createPeriod(hull.first(), hull.last()))
        .orElse(null);
  }

  /** Returns the period between the outer bounds of {@code dates}, which can be spelled as text. */
  private static @Nullable DatePeriod encloseDates(Domain dates) {
    return dates.intervals().isEmpty()
        ? null
        : DatePeriod.createPeriod(
            parseBound(dates.intervals().getFirst().low(), LocalDate.MIN),
            parseBound(dates.intervals().getLast().high(), LocalDate.MAX));
  }

  /**
   * Returns a period with the first day of each canonical spelling in {@code spellings}, which sort
   * by that day. Returns null unless both outer bounds begin with a year.
   */
  private static @Nullable DatePeriod encloseFirstDays(Domain spellings) {
    List<Interval> intervals = spellings.intervals();
    DatePeriod low = intervals.isEmpty() ? null : parseDayOrYear(intervals.getFirst().low());
    DatePeriod high = intervals.isEmpty() ? null : parseDayOrYear(intervals.getLast().high());
    return low == null || high == null ? null : DatePeriod.createPeriod(low.first(), high.last());
  }

  /** Returns the day that {@code bound} spells, or else the year with which it begins, or null. */
  private static @Nullable DatePeriod parseDayOrYear(@Nullable Object bound) {
    if (!(bound instanceof String text)) {
      return null;
    }
    if (Values.parseCanonical(ValueType.DATE, text) instanceof LocalDate day) {
      return new DatePeriod(day, day);
    }
    Interval year = DomainPushdown.findYear(text);
    return year == null ? null : encloseDates(Domain.ofIntervals(List.of(year)));
  }

  private static LocalDate parseBound(@Nullable Object bound, LocalDate openBound) {
    return bound != null
            && Values.parseCanonical(ValueType.DATE, Values.formatValue(bound))
                instanceof LocalDate date
        ? date
        : openBound;
  }

  private static @Nullable Domain createDomain(@Nullable DatePeriod overlapped) {
    return overlapped == null ? null : Domain.ofPattern(new PeriodPattern(overlapped, false));
  }
}
