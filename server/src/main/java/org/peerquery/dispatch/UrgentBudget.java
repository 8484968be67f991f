package org.peerquery.dispatch;

/**
 * A token bucket for the messages that a relay sends between two batches. Under overload every call
 * is urgent, and its messages would add to the overload. Not thread-safe.
 */
final class UrgentBudget {
  /** The bucket gains this many tokens in an interval, and holds one, for each peer. */
  private static final double MESSAGES_PER_PEER = 0.5;

  /**
   * Such a call is mostly for the members that have just committed, and nearly every query waits
   * for one. It always passes.
   */
  private static final int SMALL_MESSAGE_COUNT = 2;

  private double usedTokens;
  private long updateNanos = System.nanoTime();

  /** Returns whether a call may send {@code messageCount} messages before the next batch. */
  boolean tryAcquire(int messageCount, int peerCount, long intervalNanos, long nowNanos) {
    double intervalCount = (double) (nowNanos - updateNanos) / Math.max(1, intervalNanos);
    usedTokens = Math.max(0, usedTokens - intervalCount * MESSAGES_PER_PEER * peerCount);
    updateNanos = nowNanos;
    if (messageCount > SMALL_MESSAGE_COUNT && usedTokens + messageCount > peerCount) {
      return false;
    }
    usedTokens = Math.min(peerCount, usedTokens + messageCount);
    return true;
  }
}
