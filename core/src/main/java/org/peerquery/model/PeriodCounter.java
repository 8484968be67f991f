package org.peerquery.model;

/** Counts the values of a text column of dates that {@code OVERLAPS} cannot read. */
public final class PeriodCounter {
  private static final int YEAR_LENGTH = "YYYY".length();

  private long periodCount;
  private long unreadCount;
  private boolean hasPeriodThatIsNoNumber;

  /** Returns false if {@code text} is unread: neither blank nor a period. */
  public boolean addValue(String text) {
    if (text.isBlank()) {
      return true;
    }
    if (DatePeriod.parsePeriod(text) == null) {
      unreadCount++;
      return false;
    }
    periodCount += text.length() >= YEAR_LENGTH ? 1 : 0;
    hasPeriodThatIsNoNumber = hasPeriodThatIsNoNumber || !text.chars().allMatch(Character::isDigit);
    return true;
  }

  /**
   * Returns 0 unless the column holds dates: most values are periods, and not all of those are bare
   * numbers, which could be identifiers.
   */
  public long getUnreadCount() {
    return hasPeriodThatIsNoNumber && periodCount > unreadCount ? unreadCount : 0;
  }
}
