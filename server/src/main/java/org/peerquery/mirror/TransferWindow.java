package org.peerquery.mirror;

import java.util.concurrent.TimeUnit;

/**
 * The number of chunks that a transfer keeps in flight. It grows until the round trip rises, which
 * shows a queue that queries on the same connection would wait in too. Not thread-safe.
 */
final class TransferWindow {
  static final int MAX_SIZE = 64;
  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private int size = 1;
  private long minRoundTripNanos = Long.MAX_VALUE;

  int getSize() {
    return size;
  }

  void recordRoundTrip(long nanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, nanos);
    size =
        Math.clamp(
            nanos - minRoundTripNanos > MAX_QUEUEING_NANOS ? size - 1L : size + 1L, 1, MAX_SIZE);
  }
}
