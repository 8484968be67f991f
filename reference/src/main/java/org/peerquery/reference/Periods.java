package org.peerquery.reference;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction.PeriodFunction;

/** The functions of periods, written independently of the versions that the peers use. */
final class Periods {
  private static final int MAX_LENGTH = 64;
  private static final List<String> PREFIXES =
      List.of("UM ", "CIRCA ", "CA. ", "CA.", "CA ", "C. ", "C.", "C ");
  private static final List<Integer> SEASON_MONTHS = List.of(3, 6, 9, 12);
  private static final Pattern PARTIAL_DATE =
      Pattern.compile("(?!0000)([0-9]{4})(?:-([0-9]{2})(?:-([0-2][0-9]|3[01]))?)?");
  private static final Pattern ABBREVIATED_RANGE =
      Pattern.compile("([A-Za-z. ]*([1-9][0-9])([0-9]{2})) ?[-–/] ?([0-9]{2})[?~%]?");
  private static final String TIMESTAMP =
      "[0-9]{4}-[0-9]{2}-[0-9]{2}[T ]([01][0-9]|2[0-3]):[0-5][0-9](:[0-6][0-9]([.][0-9]+)?)?"
          + "(Z|[-+][0-9]{2}|[-+][0-9]{2}:?[0-9]{2})?";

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
      case WHOLE_YEAR -> {
        String year = Integer.toString(start.first.getYear());
        yield start.equals(parseDays(year)) ? year : null;
      }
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
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    if (text.matches("[1-9][0-9]?")) {
      return parsePartialDate("0".repeat(4 - text.length()) + text);
    }
    if (text.matches(TIMESTAMP)) {
      return parsePartialDate(text.substring(0, 10));
    }
    Matcher abbreviated = ABBREVIATED_RANGE.matcher(text);
    if (abbreviated.matches()) {
      String start = abbreviated.group(1);
      String century = abbreviated.group(2);
      String endYear = abbreviated.group(4);
      if (endYear.compareTo("12") > 0 && endYear.compareTo(abbreviated.group(3)) > 0) {
        return joinDays(parseDate(start), parseDate(century + endYear));
      }
    }
    Days date = parseDate(text);
    String[] bounds = text.split(text.contains("/") ? "/" : " ?[-–] ?", -1);
    if (date != null || bounds.length != 2) {
      return date;
    }
    if (!text.contains("/") && List.of(bounds).contains("")) {
      return null;
    }
    return joinDays(
        parseBound(bounds[0], "(0000|-[0-9]{4})(-[0-9]{2}(-[0-9]{2})?)?|Y-[0-9]{5,}"),
        parseBound(bounds[1], "Y[1-9][0-9]{4,}"));
  }

  private static @Nullable Days joinDays(@Nullable Days start, @Nullable Days end) {
    if (start == null || end == null || end.last.isBefore(start.first)) {
      return null;
    }
    Days joined = new Days(start.first, end.last);
    return joined.equals(ALL_DAYS) ? null : joined;
  }

  /** {@code remoteYear} matches the years outside 1 to 9999 on the side of this bound. */
  private static @Nullable Days parseBound(String text, String remoteYear) {
    return List.of("", "..", "?").contains(text) || text.matches("(" + remoteYear + ")[?~%]?")
        ? ALL_DAYS
        : parseDate(text);
  }

  /** Rewrites {@code text} step by step to a partial date, or to one for each end. */
  private static @Nullable Days parseDate(String text) {
    if (!text.chars().allMatch(character -> character < 128)) {
      return null;
    }
    String upper = text.toUpperCase(Locale.ROOT);
    String prefix = PREFIXES.stream().filter(upper::startsWith).findFirst().orElse("");
    String date =
        upper
            .substring(prefix.length())
            .replaceFirst("[?~%]\\z", "")
            .replaceFirst("^([1-9][0-9]{2})(?![0-9X])", "0$1")
            .replaceFirst("^([0-9]{3})0(S|'S|ER)\\z", "$1X")
            .replace("-XX", "-00");
    if (date.length() != 4 || !date.matches("[0-9]+X+")) {
      return parsePartialDate(date);
    }
    return joinDays(
        parsePartialDate(date.replace('X', '0').replace("0000", "0001")),
        parsePartialDate(date.replace('X', '9')));
  }

  private static @Nullable Days parsePartialDate(String text) {
    Matcher matcher = PARTIAL_DATE.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int year = Integer.parseInt(matcher.group(1));
    int month = matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2));
    int day = month == 0 || matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    if (month > 20 && month <= 20 + SEASON_MONTHS.size() && day == 0) {
      LocalDate first = LocalDate.of(year, SEASON_MONTHS.get(month - 21), 1);
      LocalDate last = first.plusMonths(3).minusDays(1);
      return last.getYear() > 9999 ? null : new Days(first, last);
    }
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
    for (int length = 4; length <= first.length(); length++) {
      if (days.equals(parseDays(first.substring(0, length)))) {
        return first.substring(0, length);
      }
    }
    return first + "/" + (days.last.equals(LocalDate.MAX) ? ".." : days.last.toString());
  }
}
