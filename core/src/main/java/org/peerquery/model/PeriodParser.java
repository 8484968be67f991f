package org.peerquery.model;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the spellings of a {@link DatePeriod} that docs/search.md lists. An uncertain or
 * approximate date means the days that it states, without a margin.
 */
final class PeriodParser {
  private static final int MAX_LENGTH = 64;
  private static final int YEAR_LENGTH = "YYYY".length();
  private static final int MONTH_LENGTH = "YYYY-MM".length();
  private static final int DAY_LENGTH = "YYYY-MM-DD".length();

  /** EDTF numbers spring, summer, autumn and winter in place of the month. */
  static final int FIRST_SEASON = 21;

  private static final int LAST_SEASON = 24;

  /** Only a whole text may be such a year, since 6/1793 and 85-06-12 mean something else. */
  private static final Pattern SHORT_YEAR = Pattern.compile("[1-9]\\d?");

  private static final Pattern TIMESTAMP =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)" + DatePeriod.TIME_SUFFIX);
  static final String APPROXIMATION_PREFIX = "(?:(?:um|circa|ca|c) |ca?\\. ?)?";
  private static final Pattern DATE =
      Pattern.compile(
          APPROXIMATION_PREFIX
              + "(?:(?<year>\\d{4}|[1-9]\\d\\d)(?:-(?<month>\\d\\d|XX)(?:-(?<day>\\d\\d|XX))?)?"
              + "|(?<masked>\\d{3}X|\\d\\dXX|\\dXXX)"
              + "|(?<decade>\\d{3}|[1-9]\\d)0(?:'?s|er))[?~%]?",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern YEAR_RANGE = Pattern.compile("([^-–]+?) ?[-–] ?([^-–]+)");
  private static final Pattern ABBREVIATED_RANGE =
      Pattern.compile(
          APPROXIMATION_PREFIX + "(?<first>[1-9]\\d{3}) ?[-–/] ?(?<last>1[3-9]|[2-9]\\d)[?~%]?",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern BEFORE_MIN_YEAR =
      Pattern.compile("(?:(?:-\\d{4}|0000)(?:-\\d\\d){0,2}|Y-\\d{5,})[?~%]?");
  private static final Pattern AFTER_MAX_YEAR = Pattern.compile("Y[1-9]\\d{4,}[?~%]?");

  private PeriodParser() {}

  static @Nullable DatePeriod parsePeriod(String text) {
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    DatePeriod period = parseNumericPeriod(text);
    return period != null || text.chars().noneMatch(Character::isDigit)
        ? period
        : WordedPeriodParser.parsePeriod(text);
  }

  /** Parses the spellings that {@link WordedPeriodParser} does not add. */
  static @Nullable DatePeriod parseNumericPeriod(String text) {
    DatePeriod years =
        isNumericDate(text) && !exceedsLastMonth(text) ? null : parseAbbreviatedRange(text);
    if (years != null) {
      return years;
    }
    int slashIndex = text.indexOf('/');
    if (slashIndex >= 0) {
      return parseRange(text.substring(0, slashIndex), text.substring(slashIndex + 1));
    }
    DatePeriod date = parseDate(text);
    if (date != null) {
      return date;
    }
    if (SHORT_YEAR.matcher(text).matches()) {
      return createPartialDate(Integer.parseInt(text), 0, 0);
    }
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (timestamp.matches()) {
      return parseDate(timestamp.group(1));
    }
    if (text.indexOf('-') < 0 && text.indexOf('–') < 0) {
      return null;
    }
    Matcher range = YEAR_RANGE.matcher(text);
    return range.matches() ? parseRange(range.group(1), range.group(2)) : null;
  }

  /**
   * Parses {@code 1914-18}. EDTF reads {@code 1921-22} as summer 1921, but the range contains that
   * season, so {@code OVERLAPS} misses a row under neither reading.
   */
  private static @Nullable DatePeriod parseAbbreviatedRange(String text) {
    Matcher range = ABBREVIATED_RANGE.matcher(text);
    if (!range.matches()) {
      return null;
    }
    int firstYear = Integer.parseInt(range.group("first"));
    int lastYear = firstYear / 100 * 100 + Integer.parseInt(range.group("last"));
    return lastYear > firstYear
        ? new DatePeriod(LocalDate.of(firstYear, 1, 1), LocalDate.of(lastYear, 12, 31))
        : null;
  }

  private static boolean exceedsLastMonth(String numericDate) {
    return numericDate.length() == MONTH_LENGTH
        && Integer.parseInt(numericDate, YEAR_LENGTH + 1, MONTH_LENGTH, 10) > 12;
  }

  private static @Nullable DatePeriod parseRange(String startText, String endText) {
    DatePeriod start = parseBound(startText, BEFORE_MIN_YEAR);
    DatePeriod end = parseBound(endText, AFTER_MAX_YEAR);
    return start == null || end == null ? null : DatePeriod.createPeriod(start.first(), end.last());
  }

  /** A bound that matches {@code outOfRange} lies beyond every date, and so is open. */
  private static @Nullable DatePeriod parseBound(String text, Pattern outOfRange) {
    DatePeriod date = parseDate(text);
    return date == null
            && (DatePeriod.isOpenBound(text)
                || text.equals("?")
                || outOfRange.matcher(text).matches())
        ? DatePeriod.UNBOUNDED
        : date;
  }

  private static @Nullable DatePeriod parseDate(String text) {
    if (isNumericDate(text)) {
      return createPartialDate(
          Integer.parseInt(text, 0, YEAR_LENGTH, 10),
          text.length() > YEAR_LENGTH
              ? Integer.parseInt(text, YEAR_LENGTH + 1, MONTH_LENGTH, 10)
              : 0,
          text.length() > MONTH_LENGTH
              ? Integer.parseInt(text, MONTH_LENGTH + 1, DAY_LENGTH, 10)
              : 0);
    }
    Matcher date = DATE.matcher(text);
    if (!date.matches()) {
      return null;
    }
    if (date.group("year") != null) {
      return createPartialDate(
          parseField(date.group("year")),
          parseField(date.group("month")),
          parseField(date.group("day")));
    }
    String masked =
        date.group("masked") != null
            ? date.group("masked").replace('x', 'X')
            : date.group("decade") + "X";
    return new DatePeriod(
        LocalDate.of(Math.max(1, Integer.parseInt(masked.replace('X', '0'))), 1, 1),
        LocalDate.of(Integer.parseInt(masked.replace('X', '9')), 12, 31));
  }

  /** Recognizes the usual spellings without a regular expression, since scans parse each cell. */
  private static boolean isNumericDate(String text) {
    int length = text.length();
    if (length != YEAR_LENGTH && length != MONTH_LENGTH && length != DAY_LENGTH) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      boolean isSeparator = index == YEAR_LENGTH || index == MONTH_LENGTH;
      if (isSeparator ? character != '-' : (character < '0' || character > '9')) {
        return false;
      }
    }
    return true;
  }

  /** Returns 0 for a missing or unspecified field. */
  private static int parseField(@Nullable String digits) {
    return digits == null || digits.equalsIgnoreCase("XX") ? 0 : Integer.parseInt(digits);
  }

  /** A {@code month} or {@code day} of 0 is unknown. */
  static @Nullable DatePeriod createPartialDate(int year, int month, int day) {
    if (year == 0 || day > 31) {
      return null;
    }
    if (month == 0) {
      return new DatePeriod(LocalDate.of(year, 1, 1), LocalDate.of(year, 12, 31));
    }
    if (month > 12) {
      return month >= FIRST_SEASON && month <= LAST_SEASON && day == 0
          ? createSeason(year, month - FIRST_SEASON)
          : null;
    }
    YearMonth yearMonth = YearMonth.of(year, month);
    if (day == 0) {
      return new DatePeriod(yearMonth.atDay(1), yearMonth.atEndOfMonth());
    }
    return yearMonth.isValidDay(day)
        ? new DatePeriod(yearMonth.atDay(day), yearMonth.atDay(day))
        : null;
  }

  /** Spring begins in March, and winter ends in February of the next year. */
  private static @Nullable DatePeriod createSeason(int year, int seasonIndex) {
    YearMonth firstMonth = YearMonth.of(year, 3 * (seasonIndex + 1));
    LocalDate last = firstMonth.plusMonths(2).atEndOfMonth();
    return last.getYear() > DatePeriod.MAX_YEAR ? null : new DatePeriod(firstMonth.atDay(1), last);
  }
}
