package org.peerquery.reference;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction.PeriodFunction;

/** The functions of periods, written independently of the versions that the peers use. */
final class Periods {
  private static final Pattern PARTIAL_DATE =
      Pattern.compile("(?!0000)([0-9]{4})(?:-([0-9]{2})(?:-([0-2][0-9]|3[01]))?)?");

  /** The bounds are inclusive, and an open one is the least or greatest {@link LocalDate}. */
  private record Days(LocalDate first, LocalDate last) {}

  private static final Days ALL_DAYS = new Days(LocalDate.MIN, LocalDate.MAX);

  private Periods() {}

  static @Nullable String applyFunction(PeriodFunction function, List<Object> arguments) {
    Days start = parseDays((String) arguments.getFirst());
    Days end = parseDays((String) arguments.getLast());
    if (start == null || end == null) {
      return null;
    }
    return switch (function) {
      case PERIOD -> formatDays(joinDays(start, end));
      case PERIOD_START -> start.first.equals(LocalDate.MIN) ? null : start.first.toString();
      case PERIOD_END -> end.last.equals(LocalDate.MAX) ? null : end.last.toString();
    };
  }

  static @Nullable Long findYear(String text) {
    Days days = parseDays(text);
    return days == null || days.first.getYear() != days.last.getYear()
        ? null
        : Long.valueOf(days.last.getYear());
  }

  /** Returns null if {@code text} spells no period. */
  static @Nullable Boolean testOverlap(String text, DatePeriod period) {
    Days days = parseDays(text);
    return days == null
        ? null
        : Boolean.valueOf(
            !(days.last.isBefore(period.first()) || period.last().isBefore(days.first)));
  }

  private static @Nullable Days parseDays(String text) {
    String[] bounds = text.split("/", -1);
    return bounds.length > 2
        ? null
        : joinDays(parseBound(bounds[0]), parseBound(bounds[bounds.length - 1]));
  }

  private static @Nullable Days joinDays(@Nullable Days start, @Nullable Days end) {
    if (start == null || end == null || end.last.isBefore(start.first)) {
      return null;
    }
    Days joined = new Days(start.first, end.last);
    return joined.equals(ALL_DAYS) ? null : joined;
  }

  private static @Nullable Days parseBound(String text) {
    Matcher matcher = PARTIAL_DATE.matcher(text);
    if (!matcher.matches()) {
      return text.isEmpty() || text.equals("..") ? ALL_DAYS : null;
    }
    int year = Integer.parseInt(matcher.group(1));
    int month = matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2));
    int day = month == 0 || matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    try {
      YearMonth lastMonth = YearMonth.of(year, month == 0 ? 12 : month);
      return new Days(
          LocalDate.of(year, Math.max(month, 1), Math.max(day, 1)),
          day == 0 ? lastMonth.atEndOfMonth() : lastMonth.atDay(day));
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** Returns the shortest beginning of the first day that spells {@code days}, or both bounds. */
  private static @Nullable String formatDays(@Nullable Days days) {
    if (days == null) {
      return null;
    }
    String first = days.first.equals(LocalDate.MIN) ? ".." : days.first.toString();
    for (int length = 1; length <= first.length(); length++) {
      if (days.equals(parseDays(first.substring(0, length)))) {
        return first.substring(0, length);
      }
    }
    return first + "/" + (days.last.equals(LocalDate.MAX) ? ".." : days.last.toString());
  }
}
