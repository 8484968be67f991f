package org.peerquery.model;

import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;

/**
 * The days on which something can have happened, from {@code first} to {@code last} inclusive.
 *
 * <p>A cell of type {@link ValueType#PERIOD} holds {@link #formatPeriod the canonical spelling}, so
 * equality, order, packing and hashing are those of text (journal/periods.md). Each spelling that
 * {@link #parsePeriod} accepts begins with the year of its first day, unless its start is open.
 * Index probes rely on that.
 *
 * @param first {@link LocalDate#MIN} for an open start
 * @param last {@link LocalDate#MAX} for an open end
 */
public record DatePeriod(LocalDate first, LocalDate last) {
  public static final String OPEN_BOUND = "..";
  public static final int MAX_YEAR = 9999;

  private static final int YEAR_LENGTH = "YYYY".length();
  private static final int MONTH_LENGTH = "YYYY-MM".length();
  private static final int DAY_LENGTH = "YYYY-MM-DD".length();
  private static final DatePeriod UNBOUNDED = new DatePeriod(LocalDate.MIN, LocalDate.MAX);

  /** Returns null if {@code first} is after {@code last}, or if both are open. */
  public static @Nullable DatePeriod createPeriod(LocalDate first, LocalDate last) {
    DatePeriod period = new DatePeriod(first, last);
    return first.isAfter(last) || period.equals(UNBOUNDED) ? null : period;
  }

  /**
   * Parses {@code YYYY}, {@code YYYY-MM} or {@code YYYY-MM-DD}, where a month or day of 00 is
   * unknown, or two of those around a slash, of which one can be {@code ..} or empty. Returns null
   * for other text.
   */
  public static @Nullable DatePeriod parsePeriod(String text) {
    if (text.length() > 2 * DAY_LENGTH + 1) {
      return null;
    }
    int slashIndex = text.indexOf('/');
    if (slashIndex < 0) {
      return parsePartialDate(text);
    }
    DatePeriod start = parseBound(text.substring(0, slashIndex));
    DatePeriod end = parseBound(text.substring(slashIndex + 1));
    return start == null || end == null ? null : createPeriod(start.first, end.last);
  }

  /** Returns the canonical spelling of the period that {@code text} spells, or null. */
  public static @Nullable String normalizeSpelling(String text) {
    DatePeriod period = parsePeriod(text);
    return period == null ? null : period.formatPeriod();
  }

  public static boolean isOpenBound(String text) {
    return text.isEmpty() || text.equals(OPEN_BOUND);
  }

  public boolean hasStart() {
    return !first.equals(LocalDate.MIN);
  }

  public boolean hasEnd() {
    return !last.equals(LocalDate.MAX);
  }

  /** Returns the first day as a date, or its year as an integer. Returns null if it is open. */
  public @Nullable Object findLowBound(ValueType type) {
    return hasStart() ? convertDay(first, type) : null;
  }

  /** Returns the last day as a date, or its year as an integer. Returns null if it is open. */
  public @Nullable Object findHighBound(ValueType type) {
    return hasEnd() ? convertDay(last, type) : null;
  }

  /** Returns the shortest period that contains this one and {@code other}. */
  public DatePeriod extendPeriod(DatePeriod other) {
    return new DatePeriod(
        first.isBefore(other.first) ? first : other.first,
        last.isAfter(other.last) ? last : other.last);
  }

  public boolean overlapsPeriod(DatePeriod other) {
    return !first.isAfter(other.last) && !last.isBefore(other.first);
  }

  public boolean containsPeriod(DatePeriod other) {
    return !first.isAfter(other.first) && !last.isBefore(other.last);
  }

  /** Spells a calendar year, month or day by itself. These spellings sort by their first day. */
  public String formatPeriod() {
    String start = hasStart() ? first.toString() : OPEN_BOUND;
    if (first.equals(last)) {
      return start;
    }
    if (first.getYear() == last.getYear()) {
      if (first.getDayOfYear() == 1 && last.getDayOfYear() == last.lengthOfYear()) {
        return start.substring(0, YEAR_LENGTH);
      }
      if (first.getDayOfMonth() == 1 && last.equals(YearMonth.from(first).atEndOfMonth())) {
        return start.substring(0, MONTH_LENGTH);
      }
    }
    return start + "/" + (hasEnd() ? last.toString() : OPEN_BOUND);
  }

  private static Object convertDay(LocalDate day, ValueType type) {
    return type == ValueType.DATE ? day : (Object) (long) day.getYear();
  }

  private static @Nullable DatePeriod parseBound(String text) {
    return isOpenBound(text) ? UNBOUNDED : parsePartialDate(text);
  }

  private static @Nullable DatePeriod parsePartialDate(String text) {
    int length = text.length();
    if (length != YEAR_LENGTH && length != MONTH_LENGTH && length != DAY_LENGTH) {
      return null;
    }
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      boolean isSeparator = index == YEAR_LENGTH || index == MONTH_LENGTH;
      if (isSeparator ? character != '-' : (character < '0' || character > '9')) {
        return null;
      }
    }
    int year = Integer.parseInt(text, 0, YEAR_LENGTH, 10);
    int month =
        length > YEAR_LENGTH ? Integer.parseInt(text, YEAR_LENGTH + 1, MONTH_LENGTH, 10) : 0;
    int day = length > MONTH_LENGTH ? Integer.parseInt(text, MONTH_LENGTH + 1, DAY_LENGTH, 10) : 0;
    if (year == 0 || month > 12 || day > 31) {
      return null;
    }
    if (month == 0) {
      return new DatePeriod(Year.of(year).atDay(1), LocalDate.of(year, 12, 31));
    }
    YearMonth yearMonth = YearMonth.of(year, month);
    if (day == 0) {
      return new DatePeriod(yearMonth.atDay(1), yearMonth.atEndOfMonth());
    }
    return yearMonth.isValidDay(day)
        ? new DatePeriod(yearMonth.atDay(day), yearMonth.atDay(day))
        : null;
  }
}
