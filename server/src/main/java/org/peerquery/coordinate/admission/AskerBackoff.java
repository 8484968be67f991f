package org.peerquery.coordinate.admission;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets an asking peer repeat a coordinator's refusal without two more round trips. For {@link
 * #BACKOFF_NANOS} after a refusal, it has no more queries in progress than it had then. It keeps no
 * other history, so its refusals end with the coordinators'. A client that has less than an equal
 * share of that limit is exempt. Thread-safe.
 */
public final class AskerBackoff {
  /** Bounds the connections, request bodies and responses that one asking peer holds. */
  static final int MAX_ACTIVE_COUNT = 512;

  /** The further queries that the clients below their share may have in progress. */
  private static final int EXEMPT_COUNT = 128;

  static final int MIN_ACTIVE_COUNT = 2;
  static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** One pause of this process also makes it read requests late. */
  private static final int LATE_READ_ACTIVE_COUNT = 32;

  /** So many missed deadlines within the period, with so many queries in progress, are overload. */
  private static final int MIN_MISS_COUNT = 8;

  private static final int MIN_CONGESTED_COUNT = 16;
  private static final long MISS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The times of the last {@link #MIN_MISS_COUNT} missed deadlines, oldest first. */
  private final ArrayDeque<Long> missNanos = new ArrayDeque<>();

  private final LongSupplier nanoClock;
  private final Map<Long, Integer> activeCountsByClient = new HashMap<>();
  private int activeCount;
  private int backoffLimit;
  private long backoffEndNanos;

  public AskerBackoff(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    backoffEndNanos = nanoClock.getAsLong();
  }

  public synchronized boolean isShedding(long clientId) {
    int limit = isBackingOff() ? backoffLimit : MAX_ACTIVE_COUNT;
    if (activeCount < limit) {
      return false;
    }
    int ownCount = activeCountsByClient.getOrDefault(clientId, 0);
    int clientCount = activeCountsByClient.size() + (ownCount == 0 ? 1 : 0);
    return ownCount >= limit / clientCount || activeCount >= MAX_ACTIVE_COUNT + EXEMPT_COUNT;
  }

  public synchronized void recordStart(long clientId) {
    activeCountsByClient.merge(clientId, 1, Integer::sum);
    activeCount++;
  }

  public synchronized void recordEnd(long clientId, boolean wasRefused) {
    activeCountsByClient.computeIfPresent(clientId, (_, count) -> count == 1 ? null : count - 1);
    activeCount--;
    if (wasRefused) {
      startBackoff(Math.clamp(activeCount, MIN_ACTIVE_COUNT, MAX_ACTIVE_COUNT));
    }
  }

  /** Records that this peer's own event loop is the bottleneck, for which a refusal is cheaper. */
  public synchronized void recordLateRead() {
    if (!isBackingOff()) {
      startBackoff(LATE_READ_ACTIVE_COUNT);
    }
  }

  /**
   * Records that a query in progress got no answer by its deadline, and returns whether that counts
   * as a refusal. A slow member gives partial answers instead, so many misses mean overload.
   */
  public synchronized boolean recordMissedDeadline() {
    long nowNanos = nanoClock.getAsLong();
    missNanos.addLast(nowNanos);
    if (missNanos.size() > MIN_MISS_COUNT) {
      missNanos.removeFirst();
    }
    return missNanos.size() == MIN_MISS_COUNT
        && nowNanos - missNanos.getFirst() < MISS_PERIOD_NANOS
        && activeCount >= MIN_CONGESTED_COUNT;
  }

  private void startBackoff(int limit) {
    backoffLimit = limit;
    backoffEndNanos = nanoClock.getAsLong() + BACKOFF_NANOS;
  }

  private boolean isBackingOff() {
    return nanoClock.getAsLong() - backoffEndNanos < 0;
  }
}
