package org.peerquery.dispatch;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.QueryBudget;

/**
 * Decides when one coordinator repeats a call at another replica or through another relay. Confined
 * to the event loop.
 *
 * <p>In an overload every call is slow or refused, and repeating each would sustain it. So calls
 * are hedged only while few are slow, and within a token bucket. An outage needs only a burst,
 * since {@link PeerHealth} then avoids the peer that has lost.
 */
final class HedgePolicy {
  static final int CAPACITY = 2_000;

  /** The bucket also fills within this time without any call. */
  static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(30);

  static final double TOKENS_PER_CALL = 0.02;

  /** If more than one call in this many is slow, so is the network. */
  private static final int SLOW_SHARE_DIVISOR = 4;

  /** So few targets add no load, whatever their share. */
  private static final int SMALL_TARGET_COUNT = 3;

  /** Exceeds a member's usual pauses for garbage collection and scheduling. */
  private static final long MIN_DELAY_MILLIS = 30;

  private static final int DELAY_FACTOR = 3;
  private static final double LATENCY_WEIGHT = 0.002;

  /** A request for more rows is slow by itself. */
  private static final int MAX_SMALL_ROW_LIMIT = 1_024;

  /** A relay holds a call for its batch interval, and its failure detection takes longer still. */
  private static final long MIN_RELAY_DELAY_MILLIS = 300;

  private static final long MAX_RELAY_DELAY_MILLIS = 1_000;

  private final LongSupplier nanoClock;
  private double tokenCount = CAPACITY;
  private long refillNanos;
  private double meanLatencyNanos;

  HedgePolicy(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    refillNanos = nanoClock.getAsLong();
  }

  /** Returns whether the slow ones of {@code callCount} calls are too few to show an overload. */
  static boolean isIsolated(int slowCallCount, int slowTargetCount, int callCount) {
    return slowTargetCount <= SMALL_TARGET_COUNT
        || slowCallCount <= Math.max(1, callCount / SLOW_SHARE_DIVISOR);
  }

  /** Returns when replicas are hedged however many are slow, as in the outage of a site. */
  static long computeForcedDelayMillis(Deadline round) {
    return Math.max(MIN_DELAY_MILLIS, QueryBudget.computeFirstAttemptMillis(round));
  }

  /** Returns how long a relay may send nothing before its targets take a second route too. */
  static long computeRelayDelayMillis(Deadline round) {
    return Math.clamp(
        QueryBudget.computeFirstAttemptMillis(round),
        MIN_RELAY_DELAY_MILLIS,
        MAX_RELAY_DELAY_MILLIS);
  }

  /** Grows with the load and the distances, so that only unusually slow requests are hedged. */
  long computeReplicaDelayMillis(int rowLimit, Deadline round) {
    return Math.max(
        rowLimit <= MAX_SMALL_ROW_LIMIT ? MIN_DELAY_MILLIS : computeForcedDelayMillis(round),
        TimeUnit.NANOSECONDS.toMillis((long) (DELAY_FACTOR * meanLatencyNanos)));
  }

  void recordLatency(long latencyNanos) {
    meanLatencyNanos += LATENCY_WEIGHT * (latencyNanos - meanLatencyNanos);
  }

  void recordCalls(int callCount) {
    addTokens(TOKENS_PER_CALL * callCount);
  }

  /**
   * Returns whether {@code callCount} calls may be repeated.
   *
   * @param isRequired whether the query would otherwise fail; the others leave half of the tokens
   */
  boolean tryAcquire(int callCount, boolean isRequired) {
    long nowNanos = nanoClock.getAsLong();
    addTokens((double) CAPACITY * (nowNanos - refillNanos) / REFILL_NANOS);
    refillNanos = nowNanos;
    if (tokenCount < (isRequired ? 1 : CAPACITY / 2)) {
      return false;
    }
    tokenCount -= callCount;
    return true;
  }

  private void addTokens(double count) {
    tokenCount = Math.min(CAPACITY, tokenCount + count);
  }
}
