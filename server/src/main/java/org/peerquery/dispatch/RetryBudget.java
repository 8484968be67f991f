package org.peerquery.dispatch;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for one coordinator's hedges, and its retries after {@code OVERLOADED}. In an
 * overload every request is slow or refused, and repeating each would sustain it. An outage needs
 * only a burst, since a replica that has lost is then avoided. Confined to the event loop.
 */
final class RetryBudget {
  static final int CAPACITY = 2_000;

  /** The bucket also fills within this time without any request. */
  static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(30);

  static final double TOKENS_PER_REQUEST = 0.02;

  private double tokenCount = CAPACITY;
  private long refillNanos;

  RetryBudget(long nowNanos) {
    refillNanos = nowNanos;
  }

  void recordRequests(int requestCount) {
    addTokens(TOKENS_PER_REQUEST * requestCount);
  }

  /**
   * Returns whether {@code requestCount} requests may be repeated.
   *
   * @param isRequired whether the query would otherwise fail; the others leave half of the tokens
   */
  boolean tryAcquire(int requestCount, boolean isRequired, long nowNanos) {
    addTokens((double) CAPACITY * (nowNanos - refillNanos) / REFILL_NANOS);
    refillNanos = nowNanos;
    if (tokenCount < (isRequired ? 1 : CAPACITY / 2)) {
      return false;
    }
    tokenCount -= requestCount;
    return true;
  }

  private void addTokens(double count) {
    tokenCount = Math.min(CAPACITY, tokenCount + count);
  }
}
