package org.peerquery.dispatch;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Sets the time between two batches from the queueing delay of the peers that receive them.
 *
 * <p>A peer with a core of its own starts on a message at once, and the interval stays at its
 * minimum. Peers that share a machine wait for a core. Fewer messages are then the only way to
 * lower the load, so the interval grows in proportion to that wait. The median of each window of
 * samples keeps a few slow peers from slowing their group.
 *
 * <p>Under heavy load every peer gets a message in each interval, so the minimum then grows with
 * the rate of queries. Confined to the event loop.
 */
final class BatchInterval {
  private static final int WINDOW_SIZE = 31;

  /** The weights of a new median. Overload must end quickly, and must not return at once. */
  private static final double RISE_WEIGHT = 0.25;

  private static final double FALL_WEIGHT = 0.1;

  /** The delay that sending and reading a whole group's messages causes on an idle machine. */
  private static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The minimum is multiplied by the rate of queries divided by this, from 1 to the maximum. */
  private static final double BASE_QUERIES_PER_SECOND = 128;

  private static final double MAX_LOAD_FACTOR = 2;
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long minNanos;
  private final long maxNanos;
  private final long gain;
  private final long[] delaySamples = new long[WINDOW_SIZE];
  private int sampleCount;
  private double intervalNanos;
  private double loadFactor = 1;
  private long windowStartNanos;
  private long windowQueryCount;

  /** Creates an interval of {@code minMillis} plus {@code gain} times the delay. */
  BatchInterval(long minMillis, long maxMillis, long gain) {
    this.minNanos = TimeUnit.MILLISECONDS.toNanos(minMillis);
    this.maxNanos = Math.max(minNanos, TimeUnit.MILLISECONDS.toNanos(maxMillis));
    this.gain = gain;
    this.intervalNanos = (double) minNanos;
  }

  static BatchInterval ofFixedMillis(long millis) {
    return new BatchInterval(millis, millis, 0);
  }

  long getNanos() {
    return (long) Math.min((double) maxNanos, Math.max(intervalNanos, loadFactor * minNanos));
  }

  /** {@code queryCount} must be positive. */
  void recordQueries(int queryCount, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (windowQueryCount == 0 || elapsedNanos >= RATE_WINDOW_NANOS) {
      double queriesPerSecond = windowQueryCount * 1e9 / Math.max(1, elapsedNanos);
      loadFactor = Math.clamp(queriesPerSecond / BASE_QUERIES_PER_SECOND, 1, MAX_LOAD_FACTOR);
      windowStartNanos = nowNanos;
      windowQueryCount = 0;
    }
    windowQueryCount += queryCount;
  }

  void recordQueueingDelay(long delayNanos) {
    delaySamples[sampleCount++] = delayNanos;
    if (sampleCount == WINDOW_SIZE) {
      sampleCount = 0;
      Arrays.sort(delaySamples);
      long excessNanos = delaySamples[WINDOW_SIZE / 2] - TOLERATED_DELAY_NANOS;
      long targetNanos = Math.clamp(minNanos + gain * excessNanos, minNanos, maxNanos);
      intervalNanos +=
          (targetNanos > intervalNanos ? RISE_WEIGHT : FALL_WEIGHT) * (targetNanos - intervalNanos);
    }
  }
}
