package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.registry.node.PollBackoff.MAX_SPREAD_MILLIS;
import static org.peerquery.registry.node.PollBackoff.MIN_RETRY_MILLIS;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.peerquery.registry.node.PollBackoff.Retry;

final class PollBackoffTest {
  private static final int MEMBER_COUNT = 800;

  private final PollBackoff backoff = new PollBackoff(new Random(1));

  @Test
  void membersOfALostVoterSpreadTheirHandshakes() {
    int[] countsByTenth = new int[10];
    for (int index = 0; index < MEMBER_COUNT; index++) {
      backoff.recordLeader();
      Retry retry = backoff.chooseRetry(/* hasReply= */ false, MEMBER_COUNT);
      assertThat(retry.changesVoter()).isTrue();
      countsByTenth[(int) (10 * retry.delayMillis() / MAX_SPREAD_MILLIS)]++;
    }
    assertThat(countsByTenth).doesNotContain(0);
    assertThat(countsByTenth[0]).isLessThan(MEMBER_COUNT / 5);
  }

  @Test
  void memberWaitsForOneElectionAndThenLeavesAVoterWithoutALeader() {
    backoff.recordLeader();
    Retry first = backoff.chooseRetry(/* hasReply= */ true, MEMBER_COUNT);
    assertThat(first.changesVoter()).isFalse();
    assertThat(first.delayMillis()).isBetween(MAX_SPREAD_MILLIS, 2 * MAX_SPREAD_MILLIS);
    assertThat(backoff.chooseRetry(/* hasReply= */ true, MEMBER_COUNT))
        .isEqualTo(new Retry(MIN_RETRY_MILLIS, true));
  }

  @Test
  void startingOrUrgentMemberChangesItsVoterAtOnce() {
    assertThat(backoff.chooseRetry(/* hasReply= */ false, MEMBER_COUNT))
        .isEqualTo(new Retry(MIN_RETRY_MILLIS, true));
    assertThat(backoff.chooseRetry(/* hasReply= */ true, MEMBER_COUNT))
        .isEqualTo(new Retry(2 * MIN_RETRY_MILLIS, true));
    backoff.recordLeader();
    assertThat(backoff.chooseRetry(/* hasReply= */ true, 0))
        .isEqualTo(new Retry(MIN_RETRY_MILLIS, true));
  }
}
