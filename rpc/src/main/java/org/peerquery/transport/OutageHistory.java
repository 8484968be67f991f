package org.peerquery.transport;

import java.util.concurrent.TimeUnit;

/**
 * Tells a peer whose link or process keeps stopping from one that is only slow. It outlives the
 * connections to that peer. Confined to the event loop.
 */
final class OutageHistory {
  /** Load delays pongs by any amount up to this. A longer silence is an outage. */
  static final long MIN_OUTAGE_MILLIS = 1_000;

  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long lastOutageNanos = System.nanoTime() - MEMORY_NANOS;
  private long previousOutageNanos = lastOutageNanos;
  private long silenceStartNanos;
  private boolean isSilent;

  /** Records that an established connection has been silent for {@code silentMillis}. */
  void beginSilence(long silentMillis) {
    if (!isSilent) {
      isSilent = true;
      silenceStartNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(silentMillis);
    }
  }

  /** Records that the peer was heard, on any connection. */
  void endSilence() {
    if (isSilent) {
      isSilent = false;
      long nowNanos = System.nanoTime();
      if (TimeUnit.NANOSECONDS.toMillis(nowNanos - silenceStartNanos) >= MIN_OUTAGE_MILLIS) {
        previousOutageNanos = lastOutageNanos;
        lastOutageNanos = nowNanos;
      }
    }
  }

  boolean isSilent() {
    return isSilent;
  }

  boolean hasRecentOutage() {
    return System.nanoTime() - lastOutageNanos < MEMORY_NANOS;
  }

  /** Returns whether two outages have ended recently, so that a silence is probably a third. */
  boolean isFlapping() {
    return System.nanoTime() - previousOutageNanos < MEMORY_NANOS;
  }
}
