package org.peerquery.coordinate.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.peerquery.model.Askers;

/**
 * Limits the queries that one client runs at once, by their cost. Thread-safe.
 *
 * <p>Each client has a congestion window. Its answers halve that while the coordinator's threads
 * wait for cores, or while its large queries overload a member, and otherwise enlarge it. A client
 * can always run as many queries as all others together, unless its queries are much costlier than
 * usual. See journal/client-shares.md.
 */
final class ClientShares {
  static final int MIN_LIMIT = 4;

  /** Some answers of an ordinary lookup are large, but nearly all of a bulk query's. */
  static final int MIN_CONSECUTIVE_OVERLOADS = 8;

  static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final double MIN_COSTLY_LOG_RATIO = Math.log(6);

  /** Bounds a sample, so that it takes three costly queries to make a client costly. */
  private static final double MAX_LOG_RATIO = Math.log(24);

  private static final double MAX_CLIENT_COST_WEIGHT = 1.0 / 4;

  /**
   * A busy client's cost is averaged over this time, since some of its queries in a row are slow by
   * chance.
   */
  private static final double CLIENT_COST_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The usual cost follows a general slowdown sooner than any client's does. */
  private static final double USUAL_COST_WEIGHT = 1.0 / 16;

  private static final double COSTLY_SAMPLE_WEIGHT = 1.0 / 256;

  /** A query waits about this many times as long for a stalled member as it holds its permit. */
  private static final int SUSPENDED_QUERIES_PER_PERMIT = 8;

  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final CompletionException REFUSAL =
      FairSemaphore.createRefusal(
          "this token's queries have their share of the network; retry later, or send fewer at once");

  private final LongSupplier nanoClock;
  private final Map<String, Share> sharesByClient = new HashMap<>();
  private long sweepNanos;
  private int totalDemand;

  /** The mean logarithm of the queries' costs. A few slow ones would dominate a plain mean. */
  private double usualLogCost;

  private long sampleCount;

  ClientShares(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    sweepNanos = nanoClock.getAsLong();
  }

  /** Counts a query of the client until {@link Share#removeQuery}. */
  synchronized Share addQuery(String asker, long clientId) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sweepNanos > EXPIRY_NANOS) {
      sweepNanos = nowNanos;
      sharesByClient
          .values()
          .removeIf(idle -> idle.queryCount == 0 && nowNanos - idle.endNanos > EXPIRY_NANOS);
    }
    Share share =
        sharesByClient.computeIfAbsent(Askers.formatAsker(asker, clientId), _ -> new Share());
    share.queryCount++;
    totalDemand++;
    return share;
  }

  /** The state of one client, which the lock of its {@link ClientShares} guards. */
  final class Share {
    final FairSemaphore permits = new FairSemaphore(_ -> getLimit(), 1, REFUSAL, nanoClock);
    private int queryCount;
    private int suspendedCount;
    private double window = 1;
    private double logCostRatio;
    private int overloadCount;
    private long overloadEndNanos = nanoClock.getAsLong();
    private long answerNanos = nanoClock.getAsLong();
    private long endNanos;

    int getLimit() {
      synchronized (ClientShares.this) {
        if (overloadsMember() || (sharesByClient.size() > 1 && isCostly())) {
          return (int) window;
        }
        int minLimit = Math.max(MIN_LIMIT, totalDemand - (queryCount - suspendedCount));
        return sharesByClient.size() == 1
            ? Integer.MAX_VALUE
            : Math.max((int) window, minLimit + suspendedCount / SUSPENDED_QUERIES_PER_PERMIT);
      }
    }

    /** Returns whether the members that this client's queries wait for may be slow due to them. */
    boolean overloadsMember() {
      synchronized (ClientShares.this) {
        return nanoClock.getAsLong() - overloadEndNanos < 0;
      }
    }

    void addSuspendedCount(int change) {
      synchronized (ClientShares.this) {
        suspendedCount += change;
        totalDemand -= change;
      }
    }

    /**
     * @param costNanos how long the query held its permit
     * @param isContended whether the coordinator's threads wait for cores
     * @param hasOverload whether the answer is large, and lists a member as {@code overloaded}
     */
    void recordAnswer(long costNanos, boolean isContended, boolean hasOverload) {
      int runningCount = permits.getRunningCount();
      synchronized (ClientShares.this) {
        double logCost = Math.log((double) Math.max(1, costNanos));
        double logRatio = logCost - usualLogCost;
        usualLogCost +=
            logRatio
                * Math.max(
                    isCostly() ? COSTLY_SAMPLE_WEIGHT : USUAL_COST_WEIGHT, 1.0 / ++sampleCount);
        long nowNanos = nanoClock.getAsLong();
        double weight =
            Math.min(MAX_CLIENT_COST_WEIGHT, (nowNanos - answerNanos) / CLIENT_COST_WINDOW_NANOS);
        answerNanos = nowNanos;
        logCostRatio += weight * (Math.min(MAX_LOG_RATIO, logCost - usualLogCost) - logCostRatio);
        overloadCount = hasOverload ? Math.min(MIN_CONSECUTIVE_OVERLOADS, overloadCount + 1) : 0;
        boolean isCause =
            overloadCount == MIN_CONSECUTIVE_OVERLOADS || (hasOverload && overloadsMember());
        if (isCause) {
          overloadEndNanos = nowNanos + EXPIRY_NANOS;
        }
        if (isCause || (isContended && sharesByClient.size() > 1)) {
          window = Math.max(1, Math.min(window, runningCount) / 2);
        } else if (window < 2.0 * queryCount) {
          window += isCostly() || overloadsMember() ? 1 / window : 1;
        }
      }
    }

    void removeQuery() {
      synchronized (ClientShares.this) {
        queryCount--;
        totalDemand--;
        endNanos = nanoClock.getAsLong();
      }
    }

    private boolean isCostly() {
      return logCostRatio > MIN_COSTLY_LOG_RATIO;
    }
  }
}
