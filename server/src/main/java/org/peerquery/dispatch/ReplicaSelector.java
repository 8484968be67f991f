package org.peerquery.dispatch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.Manifest;

/**
 * Chooses among the owner and the mirrors of a snapshot, from how each has served this coordinator.
 * Confined to the event loop.
 */
final class ReplicaSelector {
  /** For this long, a replica that has failed or lost to a hedge is asked after the others. */
  static final long PENALTY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Exceeds a member's usual pauses for garbage collection and scheduling. */
  static final long MIN_HEDGE_DELAY_MILLIS = 30;

  private static final int HEDGE_DELAY_FACTOR = 3;
  private static final double LATENCY_WEIGHT = 0.002;

  private final Map<String, Long> failureNanos = new HashMap<>();
  private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
  private double meanLatencyNanos;

  /**
   * Returns the first of the owner and the holders that has no recent failure, or else the one with
   * the oldest. At least one of them must be outside {@code excluded}.
   */
  String selectReplica(Manifest manifest, List<String> excluded, long nowNanos) {
    List<String> holders = manifest.mirrors().holders();
    String best = manifest.member();
    long bestAgeNanos = Long.MIN_VALUE;
    for (int index = -1; index < holders.size(); index++) {
      String replica = index < 0 ? manifest.member() : holders.get(index);
      if (excluded.contains(replica)) {
        continue;
      }
      Long failed = failureNanos.get(replica);
      if (failed == null || nowNanos - failed > PENALTY_NANOS) {
        failureNanos.remove(replica);
        return replica;
      }
      if (nowNanos - failed > bestAgeNanos) {
        best = replica;
        bestAgeNanos = nowNanos - failed;
      }
    }
    return best;
  }

  RetryBudget getRetryBudget() {
    return retryBudget;
  }

  void recordFailure(String replica) {
    failureNanos.put(replica, System.nanoTime());
  }

  void recordLatency(long latencyNanos) {
    meanLatencyNanos += LATENCY_WEIGHT * (latencyNanos - meanLatencyNanos);
  }

  /** Grows with the load and the distances, so that only unusually slow requests are hedged. */
  long getHedgeDelayMillis() {
    return Math.max(
        MIN_HEDGE_DELAY_MILLIS,
        TimeUnit.NANOSECONDS.toMillis((long) (HEDGE_DELAY_FACTOR * meanLatencyNanos)));
  }
}
