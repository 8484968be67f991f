package org.peerquery.postgres.statement;

/**
 * Measures one statement from the arrival of its first message to its last row. The waits for the
 * client, and for earlier statements of its session, do not count. Not thread-safe.
 */
public final class StatementTimer {
  private long startNanos = System.nanoTime();
  private long pauseNanos = startNanos;

  /** Resumes for a message that arrived at {@code arrivalNanos}. */
  public void resumeTimer(long arrivalNanos) {
    excludeWait(Math.max(0, arrivalNanos - pauseNanos));
  }

  /** Pauses until the next message arrives. */
  public void pauseTimer() {
    pauseNanos = System.nanoTime();
  }

  public void excludeWait(long waitNanos) {
    startNanos += waitNanos;
  }

  void resetTimer() {
    startNanos = System.nanoTime();
  }

  void resetPausedTimer() {
    startNanos = pauseNanos;
  }

  /** Returns the {@link System#nanoTime} from which the statement's timeout counts. */
  long getStartNanos() {
    return startNanos;
  }
}
