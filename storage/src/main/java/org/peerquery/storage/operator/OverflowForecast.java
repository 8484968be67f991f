package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * Tells early that a request for all rows would miss its deadline on the way to its row limit, so
 * that it reports {@code row_limit} and not {@code timeout}. It extrapolates once from the start
 * rows so far. Used once.
 */
final class OverflowForecast {
  private static final int START_ROWS_PER_CHECK = 1024;

  /** A request that ends within this part of its time needs no forecast. */
  private static final double MIN_TIME_SHARE = 0.125;

  /** The later start rows may yield fewer rows, and take less time, than the first. */
  private static final int SAFETY_FACTOR = 2;

  interface StartRows {
    boolean exceedsCount(long count) throws SQLException;
  }

  private final int rowLimit;
  private final IntSupplier resultRowCount;
  private final int initialRowCount;
  private final DoubleSupplier usedTimeShare;
  private final StartRows startRows;
  private boolean isDone;

  OverflowForecast(
      int rowLimit, IntSupplier resultRowCount, DoubleSupplier usedTimeShare, StartRows startRows) {
    this.rowLimit = rowLimit;
    this.resultRowCount = resultRowCount;
    this.initialRowCount = resultRowCount.getAsInt();
    this.usedTimeShare = usedTimeShare;
    this.startRows = startRows;
  }

  boolean predictsOverflow(long startRowCount) throws SQLException {
    if (isDone || startRowCount % START_ROWS_PER_CHECK != 0) {
      return false;
    }
    double timeShare = usedTimeShare.getAsDouble();
    isDone = timeShare >= MIN_TIME_SHARE;
    double rowShare = (double) (resultRowCount.getAsInt() - initialRowCount) / rowLimit;
    return isDone
        && rowShare > 0
        && startRows.exceedsCount(
            (long) (SAFETY_FACTOR * startRowCount / Math.min(timeShare, rowShare)));
  }
}
