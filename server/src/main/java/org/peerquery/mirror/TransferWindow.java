package org.peerquery.mirror;

import java.util.concurrent.TimeUnit;

/**
 * The number of chunks that a transfer keeps in flight. It grows until the link has a queue, which
 * queries on the same connection would wait in too. A queue delays every chunk, and a busy core
 * only some, so each decision takes the least of several round trips. Not thread-safe.
 */
final class TransferWindow {
  static final int MAX_SIZE = 64;
  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A chunk is late only if these many in a row are. */
  private static final int SAMPLE_COUNT = 4;

  private int size = 1;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private int lateCount;

  int getSize() {
    return size;
  }

  /** {@code nanos} excludes the time in which the sender produced the chunk. */
  void recordRoundTrip(long nanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, nanos);
    lateCount = nanos - minRoundTripNanos > MAX_QUEUEING_NANOS ? lateCount + 1 : 0;
    if (lateCount == 0) {
      size = Math.min(size + 1, MAX_SIZE);
    } else if (lateCount >= SAMPLE_COUNT) {
      size = Math.max(size - 1, 1);
    }
  }
}
