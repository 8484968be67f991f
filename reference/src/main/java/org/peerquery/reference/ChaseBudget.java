package org.peerquery.reference;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/** The time and memory of one chase. Past either, it throws {@link Chase.LimitException}. */
final class ChaseBudget {
  /** Keeps no state, so all threads can share it. */
  static final ChaseBudget UNLIMITED = new ChaseBudget(null, Long.MAX_VALUE);

  private final @Nullable Deadline deadline;
  private long remainingRowCount;

  ChaseBudget(@Nullable Deadline deadline, long rowCount) {
    this.deadline = deadline;
    remainingRowCount = rowCount;
  }

  void checkDeadline() {
    if (deadline != null && deadline.isExpired()) {
      throw new Chase.LimitException();
    }
  }

  /**
   * Counts rows that the chase holds from now on, or releases them if {@code count} is negative.
   */
  void reserveRows(int count) {
    if (deadline != null) {
      remainingRowCount -= count;
      if (remainingRowCount < 0) {
        throw new Chase.LimitException();
      }
    }
  }
}
