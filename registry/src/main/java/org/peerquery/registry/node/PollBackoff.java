package org.peerquery.registry.node;

import java.util.random.RandomGenerator;

/**
 * Chooses when and where a {@link Watcher} polls after a poll without a leader. The polls of one
 * watcher never overlap, so this is not thread-safe.
 *
 * <p>The loss of a voter ends the polls of a fifth of all members at once, and an election ends all
 * of them. Each change of voter costs a TLS handshake on an event loop that confirms the version of
 * every query. So the members of a large network spread their changes over some seconds, and first
 * wait for the election at the voter that they have. See journal/voter-loss.md.
 */
final class PollBackoff {
  static final long MIN_RETRY_MILLIS = 50;
  static final long MAX_SPREAD_MILLIS = 3_000;

  private static final long MAX_RETRY_MILLIS = 2_000;
  private static final long SPREAD_MILLIS_PER_MEMBER = 4;

  record Retry(long delayMillis, boolean changesVoter) {}

  private final RandomGenerator random;
  private long retryMillis = MIN_RETRY_MILLIS;

  // Each applies once after a poll with a leader, so a member that starts tries all voters quickly.
  private boolean spreadsChange;
  private boolean waitsForElection;

  PollBackoff(RandomGenerator random) {
    this.random = random;
  }

  void recordLeader() {
    retryMillis = MIN_RETRY_MILLIS;
    spreadsChange = true;
    waitsForElection = true;
  }

  /**
   * @param hasReply whether the voter answered that it has no leader
   * @param memberCount how many members may be retrying too, or 0 if this one must not wait
   */
  Retry chooseRetry(boolean hasReply, int memberCount) {
    long spreadMillis = Math.min(MAX_SPREAD_MILLIS, SPREAD_MILLIS_PER_MEMBER * memberCount);
    if (spreadMillis > MIN_RETRY_MILLIS && hasReply && waitsForElection) {
      waitsForElection = false;
      return new Retry(spreadMillis + random.nextLong(spreadMillis), /* changesVoter= */ false);
    }
    long delayMillis = retryMillis;
    if (spreadMillis > MIN_RETRY_MILLIS && !hasReply && spreadsChange) {
      spreadsChange = false;
      delayMillis = random.nextLong(MIN_RETRY_MILLIS, spreadMillis);
    }
    retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
    return new Retry(delayMillis, /* changesVoter= */ true);
  }
}
