package org.peerquery.coordinate.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets an asking peer repeat a coordinator's refusal without two more round trips. For {@link
 * #BACKOFF_NANOS} after a refusal, it has no more queries in progress than it had then. It keeps no
 * other history, so its refusals end with the coordinators'. Thread-safe.
 */
public final class AskerBackoff {
  /** Bounds the connections, request bodies and responses that one asking peer holds. */
  static final int MAX_ACTIVE_COUNT = 512;

  static final int MIN_ACTIVE_COUNT = 2;
  static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** One pause of this process also makes it read requests late. */
  private static final int LATE_READ_ACTIVE_COUNT = 32;

  private final LongSupplier nanoClock;
  private int activeCount;
  private int backoffLimit;
  private long backoffEndNanos;

  public AskerBackoff(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    backoffEndNanos = nanoClock.getAsLong();
  }

  public synchronized boolean isShedding() {
    return activeCount >= (isBackingOff() ? backoffLimit : MAX_ACTIVE_COUNT);
  }

  public synchronized void recordStart() {
    activeCount++;
  }

  public synchronized void recordEnd(boolean wasRefused) {
    activeCount--;
    if (wasRefused) {
      startBackoff(Math.max(MIN_ACTIVE_COUNT, activeCount));
    }
  }

  /** Records that this peer's own event loop is the bottleneck, for which a refusal is cheaper. */
  public synchronized void recordLateRead() {
    if (!isBackingOff()) {
      startBackoff(LATE_READ_ACTIVE_COUNT);
    }
  }

  private void startBackoff(int limit) {
    backoffLimit = limit;
    backoffEndNanos = nanoClock.getAsLong() + BACKOFF_NANOS;
  }

  private boolean isBackingOff() {
    return nanoClock.getAsLong() - backoffEndNanos < 0;
  }
}
