package org.peerquery.coordinate.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;

/**
 * The congestion window of an asking peer: how many of its queries may be at the coordinators at
 * once. Not thread-safe.
 *
 * <p>A refusal by the coordinators costs two round trips, and takes that CPU from the admitted
 * queries. So repeated refusals shrink the window to the queries that are still in progress, and
 * the excess is refused here. Without refusals each answer widens the window, used or not, so that
 * it does not hold back the queries that pile up while a peer stalls.
 */
public final class AskerLimit implements AdmissionLimit {
  public static final int MIN_LIMIT = 2;
  public static final int INITIAL_LIMIT = 32;

  /** Bounds the connections, request bodies and responses that one asking peer holds. */
  static final int MAX_LIMIT = 512;

  public static final long CONGESTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * One pause of a process can fail many queries. Congestion counts only once a query fails that
   * began this long after the first failure.
   */
  public static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** During an overload, this is also the ratio of forwarded refusals to answers. */
  private static final double CONGESTED_INCREMENT = 0.125;

  private final LongSupplier nanoClock;
  private double limit = INITIAL_LIMIT;
  private long firstSignalNanos;
  private long congestionEndNanos;
  private boolean isConfirmed;

  public AskerLimit(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    congestionEndNanos = nanoClock.getAsLong();
  }

  @Override
  public boolean allowsQuery(int runningCount, int askerRunningCount) {
    return runningCount < (int) limit || (runningCount < INITIAL_LIMIT && !isCongested());
  }

  /** While the coordinators refuse queries, their own queues keep the network busy. */
  @Override
  public int getOverloadQueueLength() {
    return isCongested() ? 0 : (int) Math.max(limit, INITIAL_LIMIT) / 4;
  }

  @Override
  public void recordSignal(LoadSignal signal, long startNanos, int runningCount) {
    switch (signal) {
      case HEADROOM, STALLED_PEERS ->
          limit =
              Math.min(
                  MAX_LIMIT,
                  isCongested() ? limit + CONGESTED_INCREMENT : Math.max(limit, INITIAL_LIMIT) + 1);
      case NONE -> {}
      case CONGESTION, COLLAPSE -> recordCongestion(startNanos, runningCount);
    }
  }

  private void recordCongestion(long startNanos, int runningCount) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - congestionEndNanos >= 0) {
      firstSignalNanos = nowNanos;
      isConfirmed = false;
    }
    congestionEndNanos = nowNanos + CONGESTION_NANOS;
    isConfirmed |= startNanos - firstSignalNanos >= CONFIRMATION_NANOS;
    if (isConfirmed) {
      limit = Math.max(MIN_LIMIT, runningCount - 1);
    }
  }

  private boolean isCongested() {
    return isConfirmed && nanoClock.getAsLong() - congestionEndNanos < 0;
  }
}
