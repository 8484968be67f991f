package org.peerquery;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.peerquery.model.Deadline;

/** Waits for the effects of other threads and processes. */
public final class Polling {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long MAX_INTERVAL_MILLIS = 20;

  /** A condition whose test may throw {@code E}. */
  public interface Condition<E extends Exception> {
    boolean isMet() throws E;
  }

  private Polling() {}

  /** Polls {@code condition} until it holds, and fails with {@code description} after a minute. */
  public static <E extends Exception> void waitUntil(String description, Condition<E> condition)
      throws E {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    for (long intervalMillis = 1;
        !condition.isMet();
        intervalMillis = Math.min(intervalMillis + 1, MAX_INTERVAL_MILLIS)) {
      if (deadline.isExpired()) {
        throw new AssertionError("timed out waiting until " + description);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(intervalMillis));
    }
  }
}
