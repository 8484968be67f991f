package org.peerquery.storage.summary;

import java.time.LocalDate;
import java.util.List;
import org.peerquery.model.Values;

/**
 * A set of dates in an int: a range of <i>months</i>, and whether it has the dates without one, and
 * NULL.
 *
 * <p>A stored date's month is guessed from its digits, whatever its format. The guess is part of
 * the protocol. A wrong one only loosens {@link DateBounds}, which converts the actual values.
 */
final class DateSpan {
  static final int NO_MONTH = -1;

  private static final int MONTH_BITS = 15;
  private static final int MAX_MONTH = (1 << MONTH_BITS) - 1;

  /** A year alone precedes its January. */
  private static final int MONTHS_PER_YEAR = 13;

  private static final int YEAR_DIGIT_COUNT = 4;
  private static final int NO_MONTH_FLAG = 1 << (2 * MONTH_BITS);

  private static final int NULL_FLAG = NO_MONTH_FLAG << 1;
  private static final int FLAGS = NO_MONTH_FLAG | NULL_FLAG;

  static final int EMPTY = packSpan(MAX_MONTH, 0, 0);
  static final int ALL = packSpan(0, MAX_MONTH, FLAGS);

  private DateSpan() {}

  /** Returns the span of one date, which is not 0. {@code cells} is empty for NULL. */
  static int ofDate(List<Object> cells) {
    return cells.isEmpty() ? EMPTY | NULL_FLAG : ofMonth(guessMonth(cells));
  }

  static int ofMonth(int month) {
    return month == NO_MONTH ? EMPTY | NO_MONTH_FLAG : packSpan(month, month, 0);
  }

  /** Exceeds {@link #getLastMonth} if the span has no month. */
  static int getFirstMonth(int span) {
    return (span >> MONTH_BITS) & MAX_MONTH;
  }

  static int getLastMonth(int span) {
    return span & MAX_MONTH;
  }

  static boolean includesDatesWithoutMonth(int span) {
    return (span & NO_MONTH_FLAG) != 0;
  }

  static int uniteSpans(int left, int right) {
    return packSpan(
        Math.min(getFirstMonth(left), getFirstMonth(right)),
        Math.max(getLastMonth(left), getLastMonth(right)),
        (left | right) & FLAGS);
  }

  static int intersectSpans(int left, int right) {
    int first = Math.max(getFirstMonth(left), getFirstMonth(right));
    int last = Math.min(getLastMonth(left), getLastMonth(right));
    int flag = left & right & FLAGS;
    return first > last ? EMPTY | flag : packSpan(first, last, flag);
  }

  /** Returns the month of the first of {@code cells} that has a year, or {@link #NO_MONTH}. */
  static int guessMonth(List<Object> cells) {
    int month = NO_MONTH;
    for (int index = 0; index < cells.size() && month == NO_MONTH; index++) {
      month =
          cells.get(index) instanceof LocalDate date
              ? packMonth(date.getYear(), date.getMonthValue())
              : parseMonth(Values.formatValue(cells.get(index)));
    }
    return month;
  }

  /** Takes the first four digits in a row as the year, as in 1790-03, 179003 and 04.03.1790. */
  private static int parseMonth(String text) {
    for (int start = 0; start + YEAR_DIGIT_COUNT <= text.length(); start++) {
      int year = parseDigits(text, start, YEAR_DIGIT_COUNT);
      if (year >= 0) {
        int end = start + YEAR_DIGIT_COUNT;
        int month = parseDigits(text, text.startsWith("-", end) ? end + 1 : end, 2);
        return packMonth(year, month >= 0 ? month : parseDigits(text, start - 3, 2));
      }
    }
    return NO_MONTH;
  }

  /** Returns -1 unless {@code text} has {@code count} ASCII digits from {@code start}. */
  private static int parseDigits(String text, int start, int count) {
    int number = start < 0 || start + count > text.length() ? -1 : 0;
    for (int index = start; number >= 0 && index < start + count; index++) {
      char digit = text.charAt(index);
      number = digit < '0' || digit > '9' ? -1 : 10 * number + digit - '0';
    }
    return number;
  }

  private static int packMonth(int year, int month) {
    int offset = month >= 0 && month < MONTHS_PER_YEAR ? month : 0;
    return Math.clamp((long) MONTHS_PER_YEAR * year + offset, 1, MAX_MONTH);
  }

  private static int packSpan(int first, int last, int flag) {
    return flag | (first << MONTH_BITS) | last;
  }
}
