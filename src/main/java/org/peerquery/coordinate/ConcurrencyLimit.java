package org.peerquery.coordinate;

import java.util.concurrent.TimeUnit;

/**
 * The number of queries that a coordinator runs at once, adapted by additive increase and
 * multiplicative decrease. The bottleneck can be on any peer, so the only signal is what becomes of
 * the queries. Not thread-safe.
 */
final class ConcurrencyLimit implements AdmissionLimit {
  static final int MIN_LIMIT = 8;
  static final int INITIAL_LIMIT = 32;
  static final int MAX_LIMIT = 256;

  /** The longest stall whose queries an uncongested limit grows to hold. */
  private static final double STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What a finished query says about the load on the network. */
  enum LoadSignal {
    /** It waited out a few peers, so keeping up takes many more queries at once. */
    STALLED_PEERS,
    HEADROOM,
    NONE,
    /** It was slow, or a peer refused its subquery. */
    CONGESTION,
    /** Many peers timed out. Each such signal takes a whole timeout, so it must count for more. */
    COLLAPSE
  }

  private double limit = INITIAL_LIMIT;
  private long lastDecreaseNanos = System.nanoTime();

  /** The quick answers in about the last {@link #STALL_NANOS}, as an exponentially decaying sum. */
  private double recentAnswerCount;

  private long lastAnswerNanos = System.nanoTime();

  int getLimit() {
    return (int) limit;
  }

  /** No asker gets more than three quarters of the limit. */
  @Override
  public boolean allowsQuery(int runningCount, int askerRunningCount) {
    return runningCount < getLimit() && 4 * askerRunningCount < 3 * getLimit();
  }

  @Override
  public int getOverloadQueueLength() {
    return getLimit() / 4;
  }

  @Override
  public void recordSignal(LoadSignal signal, long startNanos, int runningCount) {
    boolean isTooLowForStall = signal == LoadSignal.HEADROOM && countAnswer() > limit;
    // A limit that is mostly unused is not the cause of congestion.
    if (2 * runningCount < limit && !isTooLowForStall) {
      return;
    }
    switch (signal) {
      case STALLED_PEERS -> limit = Math.min(MAX_LIMIT, limit + 1);
      case HEADROOM -> limit = Math.min(MAX_LIMIT, limit + 0.25);
      case NONE -> {}
      case CONGESTION -> decreaseLimit(0.7, startNanos);
      case COLLAPSE -> decreaseLimit(0.25, startNanos);
    }
  }

  /** Returns the updated {@link #recentAnswerCount}. */
  private double countAnswer() {
    long nowNanos = System.nanoTime();
    recentAnswerCount =
        1 + recentAnswerCount * Math.exp((lastAnswerNanos - nowNanos) / STALL_NANOS);
    lastAnswerNanos = nowNanos;
    return recentAnswerCount;
  }

  private void decreaseLimit(double factor, long startNanos) {
    // Queries that began before the last decrease reflect the limit before it.
    if (startNanos - lastDecreaseNanos > 0) {
      limit = Math.max(MIN_LIMIT, factor * limit);
      lastDecreaseNanos = System.nanoTime();
    }
  }
}
