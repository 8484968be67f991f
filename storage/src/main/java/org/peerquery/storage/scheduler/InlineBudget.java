package org.peerquery.storage.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket that limits evaluation in the caller's thread to half of the wall time, in bursts
 * of {@link #MAX_CREDIT_NANOS}. The caller is an event loop, which also reads HTTP requests and
 * runs the timers of their deadlines. Not thread-safe.
 */
final class InlineBudget {
  static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private long creditNanos = MAX_CREDIT_NANOS;
  private long updateNanos;

  InlineBudget(long nowNanos) {
    updateNanos = nowNanos;
  }

  /** Credits the time since the last evaluation. {@link #endEvaluation} must follow. */
  void beginEvaluation(long nowNanos) {
    creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + nowNanos - updateNanos);
    updateNanos = nowNanos;
  }

  /** Returns whether the current evaluation may start another task. */
  boolean hasCredit(long nowNanos) {
    return nowNanos - updateNanos < creditNanos;
  }

  void endEvaluation(long nowNanos) {
    creditNanos -= nowNanos - updateNanos;
    updateNanos = nowNanos;
  }
}
