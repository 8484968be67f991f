package org.peerquery.dispatch;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the round-trip time of one stream without queueing, as the minimum of its recent
 * samples. Old samples expire, because a route that has become longer would otherwise count as
 * queueing for as long as the connection lasts; see journal/real-machines.md. Not thread-safe.
 */
final class BaseRoundTrip {
  /** A sample counts during its own window and the next. */
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long previousMinNanos = Long.MAX_VALUE;
  private long currentMinNanos = Long.MAX_VALUE;
  private long windowStartNanos;

  /** Returns the estimate, or 0 before the first sample. */
  long getNanos() {
    return hasSample() ? Math.min(previousMinNanos, currentMinNanos) : 0;
  }

  void recordSample(long roundTripNanos, long nowNanos) {
    if (!hasSample() || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinNanos = currentMinNanos;
      currentMinNanos = roundTripNanos;
    } else {
      currentMinNanos = Math.min(currentMinNanos, roundTripNanos);
    }
  }

  private boolean hasSample() {
    return currentMinNanos != Long.MAX_VALUE;
  }
}
