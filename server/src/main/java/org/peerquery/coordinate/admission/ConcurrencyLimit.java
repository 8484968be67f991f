package org.peerquery.coordinate.admission;

import java.util.concurrent.TimeUnit;

/**
 * The number of queries that a coordinator runs at once, adapted by additive increase and
 * multiplicative decrease. The bottleneck can be on any peer, so the main signal is what becomes of
 * the queries. Only {@link #recordStartDelay} and {@link #recordLateRead} are thread-safe.
 *
 * <p>That signal takes seconds. While the coordinator's own threads wait for a core, it therefore
 * runs no more queries than it finishes in {@link #SATURATED_LATENCY_NANOS}. More would add no
 * throughput, and would starve its event loop, for which every query of the network waits.
 */
public final class ConcurrencyLimit implements AdmissionLimit {
  static final int MIN_LIMIT = 8;
  static final int MIN_SATURATED_LIMIT = 16;
  static final int INITIAL_LIMIT = 32;
  static final int MAX_LIMIT = 256;

  /** The longest stall whose queries an uncongested limit grows to hold. */
  private static final double STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final double SATURATED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final double SATURATED_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final double START_DELAY_WEIGHT = 1.0 / 32;

  /** What a finished query says about the load on the network. */
  public enum LoadSignal {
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

  /** The quick answers, and all finished queries, in about the last {@link #STALL_NANOS}. */
  private double recentAnswerCount;

  private double recentQueryCount;
  private long lastSignalNanos = System.nanoTime();

  /** A moving average. Concurrent updates can lose a sample. */
  private volatile double startDelayNanos;

  private volatile long lateReadEndNanos = System.nanoTime();

  int getLimit() {
    if (System.nanoTime() - lateReadEndNanos < 0) {
      return MIN_LIMIT;
    }
    if (!isSaturated()) {
      return (int) limit;
    }
    double finishedCount = recentQueryCount * SATURATED_LATENCY_NANOS / STALL_NANOS;
    return (int) Math.min(limit, Math.max(MIN_SATURATED_LIMIT, finishedCount));
  }

  private boolean isSaturated() {
    return startDelayNanos >= SATURATED_START_DELAY_NANOS;
  }

  /**
   * Records that this peer read an HTTP request late. If its cores are saturated, it runs few
   * queries for a while, so that its own clients at least get their refusals.
   */
  public void recordLateRead() {
    if (isSaturated()) {
      lateReadEndNanos = System.nanoTime() + (long) STALL_NANOS;
    }
  }

  /** Records how long an admitted query waited until its thread ran. */
  public void recordStartDelay(long delayNanos) {
    double averageNanos = startDelayNanos;
    startDelayNanos = averageNanos + START_DELAY_WEIGHT * (delayNanos - averageNanos);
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
    updateRecentCounts(signal);
    boolean isTooLowForStall = signal == LoadSignal.HEADROOM && recentAnswerCount > limit;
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

  private void updateRecentCounts(LoadSignal signal) {
    long nowNanos = System.nanoTime();
    double decay = Math.exp((lastSignalNanos - nowNanos) / STALL_NANOS);
    lastSignalNanos = nowNanos;
    recentQueryCount = 1 + decay * recentQueryCount;
    recentAnswerCount = (signal == LoadSignal.HEADROOM ? 1 : 0) + decay * recentAnswerCount;
  }

  private void decreaseLimit(double factor, long startNanos) {
    // Queries that began before the last decrease reflect the limit before it.
    if (startNanos - lastDecreaseNanos > 0) {
      limit = Math.max(MIN_LIMIT, factor * limit);
      lastDecreaseNanos = System.nanoTime();
    }
  }
}
