package org.peerquery.model;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The days on which something can have happened, from {@code first} to {@code last} inclusive.
 *
 * <p>A cell of type {@link ValueType#PERIOD} holds {@link #formatPeriod the canonical spelling}, so
 * equality, order, packing and hashing are those of text (journal/periods.md).
 *
 * @param first {@link LocalDate#MIN} for an open start
 * @param last {@link LocalDate#MAX} for an open end
 */
public record DatePeriod(LocalDate first, LocalDate last) {
  public static final String OPEN_BOUND = "..";
  public static final int MAX_YEAR = 9999;

  /** A regular expression for the time of day after a date. */
  public static final String TIME_SUFFIX =
      "[ T]([01]\\d|2[0-3]):[0-5]\\d(:[0-6]\\d(\\.\\d+)?)?(Z|[+-]\\d\\d(:?\\d\\d)?)?";

  static final DatePeriod UNBOUNDED = new DatePeriod(LocalDate.MIN, LocalDate.MAX);

  private static final int YEAR_LENGTH = "YYYY".length();
  private static final int MONTH_LENGTH = "YYYY-MM".length();
  private static final Pattern ISO_SPELLING =
      Pattern.compile(
          "%1$s(/%1$s)?".formatted("((?!0000)\\d{4}(-(0\\d|1[0-2])(-\\d\\d)?)?|\\.\\.)?"));

  /** Returns null if {@code first} is after {@code last}, or if both are open. */
  public static @Nullable DatePeriod createPeriod(LocalDate first, LocalDate last) {
    DatePeriod period = new DatePeriod(first, last);
    return first.isAfter(last) || period.equals(UNBOUNDED) ? null : period;
  }

  /** Returns null unless {@code text} has a spelling that docs/search.md lists. */
  public static @Nullable DatePeriod parsePeriod(String text) {
    return PeriodParser.parsePeriod(text);
  }

  /**
   * Returns whether {@code text} is a whole or partial ISO 8601 date, or an interval of two. Only
   * such values suggest the type period, which would drop a qualifier such as {@code circa}.
   */
  public static boolean isIsoPeriod(String text) {
    return parsePeriod(text) != null && ISO_SPELLING.matcher(text).matches();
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

  /** Returns an int above the least, also for an open start. */
  public int getFirstEpochDay() {
    return toEpochDay(first);
  }

  public int getLastEpochDay() {
    return toEpochDay(last);
  }

  public boolean isWholeYear() {
    return first.getYear() == last.getYear()
        && first.getDayOfYear() == 1
        && last.getDayOfYear() == last.lengthOfYear();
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
    if (isWholeYear()) {
      return start.substring(0, YEAR_LENGTH);
    }
    if (first.getDayOfMonth() == 1 && last.equals(YearMonth.from(first).atEndOfMonth())) {
      return start.substring(0, MONTH_LENGTH);
    }
    return start + "/" + (hasEnd() ? last.toString() : OPEN_BOUND);
  }

  private static int toEpochDay(LocalDate day) {
    return Math.clamp(day.toEpochDay(), Integer.MIN_VALUE + 1, Integer.MAX_VALUE);
  }

  private static Object convertDay(LocalDate day, ValueType type) {
    return type == ValueType.DATE ? day : (Object) (long) day.getYear();
  }
}
