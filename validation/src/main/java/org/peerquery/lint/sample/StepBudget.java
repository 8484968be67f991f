package org.peerquery.lint.sample;

import java.util.concurrent.CancellationException;
import org.peerquery.model.Deadline;

/**
 * Bounds the work of a search by a count of steps, so that its result does not depend on the
 * machine. The deadline only limits the wait on an overloaded one. Not thread-safe.
 */
final class StepBudget {
  private static final int STEPS_PER_CLOCK_READ = 4_096;

  private final Deadline deadline;
  private long remainingStepCount;
  private long nextClockRead;
  private boolean isTimedOut;

  StepBudget(long stepCount, Deadline deadline) {
    this.deadline = deadline;
    remainingStepCount = stepCount;
    nextClockRead = stepCount;
  }

  void addSteps(int stepCount) {
    remainingStepCount -= stepCount;
  }

  /** Throws once the deadline has passed, to stop a function or pattern that counts no steps. */
  void checkDeadline() {
    if (deadline.isExpired()) {
      isTimedOut = true;
      throw new CancellationException();
    }
  }

  boolean isExhausted() {
    if (remainingStepCount <= nextClockRead) {
      nextClockRead = remainingStepCount - STEPS_PER_CLOCK_READ;
      isTimedOut = deadline.isExpired();
    }
    return isTimedOut || remainingStepCount <= 0;
  }
}
