package org.peerquery.rewrite.term;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/**
 * Counts the elementary steps of one search, for the work limits of its operations.
 *
 * <p>A result that a work limit cuts short depends on its input alone, and may be memoized. One
 * that the clock cuts short must not be, so an expired deadline throws and yields no result.
 */
public final class WorkMeter {
  /**
   * Ends the operation in work. Its workspace is then unusable, and the shared memos are intact.
   */
  public static final class DeadlineException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DeadlineException() {
      super("the deadline of the search has expired", null, false, false);
    }
  }

  private static final int STEPS_PER_CLOCK_READ = 128;

  private @Nullable Deadline deadline;
  private long spentWork;
  private long nextClockRead = STEPS_PER_CLOCK_READ;

  /** Makes {@link #spendWork} throw once {@code deadline} has expired, or never if it is null. */
  public void setDeadline(@Nullable Deadline deadline) {
    this.deadline = deadline;
  }

  /** Returns a meter with the same deadline and a count of its own. */
  public WorkMeter createSibling() {
    WorkMeter sibling = new WorkMeter();
    sibling.deadline = deadline;
    return sibling;
  }

  /** Counts one step, and returns the total. */
  public long spendWork() {
    spendWork(1);
    return spentWork;
  }

  public void spendWork(int stepCount) {
    spentWork += stepCount;
    if (spentWork >= nextClockRead) {
      nextClockRead = spentWork + STEPS_PER_CLOCK_READ;
      if (deadline != null && deadline.isExpired()) {
        throw new DeadlineException();
      }
    }
  }

  public long getSpentWork() {
    return spentWork;
  }
}
