package org.peerquery.dispatch;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for the time that a relay's event loop spends evaluating subqueries on its cache.
 * Without it, one thread does the work of a whole group while that group's peers are idle. See
 * journal/snapshots-on-machines.md. Not thread-safe.
 */
final class EvaluationBudget {
  /** Evaluation may take one part in this many of the elapsed time. */
  static final int SHARE_DIVISOR = 4;

  /** The evaluation time that an idle relay has saved up. */
  static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** The time from which the bucket is full again. */
  private long refilledNanos;

  EvaluationBudget(long nowNanos) {
    refilledNanos = nowNanos;
  }

  boolean isExhausted(long nowNanos) {
    return refilledNanos - nowNanos > BURST_NANOS * SHARE_DIVISOR;
  }

  void recordEvaluation(long startNanos, long endNanos) {
    refilledNanos =
        startNanos
            + Math.max(0, refilledNanos - startNanos)
            + (endNanos - startNanos) * SHARE_DIVISOR;
  }
}
