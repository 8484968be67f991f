package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClientThrottleTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final ClientThrottle throttle = new ClientThrottle(nowNanos::get);

  @Test
  void shedsNothingWhileHalfOfTheQueriesAreAnswered() {
    for (int index = 0; index < 100; index++) {
      throttle.recordRefusal(1);
      assertThat(throttle.isShedding(1, 0)).isFalse();
      throttle.recordAnswer(1);
    }
  }

  @Test
  void shedsOnlyTheRefusedClientAndOnlyBriefly() {
    IntStream.range(0, 1_000).forEach(_ -> throttle.recordRefusal(1));
    assertThat(throttle.isShedding(1, 0)).isTrue();
    assertThat(throttle.isShedding(2, 0)).isFalse();
    nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1) / ClientThrottle.TOKENS_PER_SECOND);
    assertThat(throttle.isShedding(1, 0)).isFalse();
  }

  @Test
  void queriesInProgressHoldTokensOnlyUntilAnEmptiedBucketIsFull() {
    throttle.recordRefusal(0);
    assertThat(throttle.isShedding(0, 100)).isFalse();
    for (int count = 1; count < ClientThrottle.MAX_TOKEN_COUNT; count++) {
      throttle.recordRefusal(0);
    }
    for (int count = 1; count < ClientThrottle.MAX_TOKEN_COUNT; count++) {
      throttle.recordAnswer(0);
      assertThat(throttle.isShedding(0, count - 1)).isFalse();
      assertThat(throttle.isShedding(0, count)).isTrue();
    }
    throttle.recordAnswer(0);
    assertThat(throttle.isShedding(0, 100)).isFalse();
  }
}
