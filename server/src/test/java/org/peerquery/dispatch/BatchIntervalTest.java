package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
  private final BatchInterval interval = new BatchInterval(10, 200, 10);

  @Test
  void minimumFollowsTheRateOfQueries() {
    BatchInterval interval = new BatchInterval(25, 200, 4);
    long nowNanos = 0;
    for (int[] rateAndMillis : new int[][] {{100, 25}, {200, 39}, {2_000, 50}, {2, 25}}) {
      for (int count = 0; count < 2 * rateAndMillis[0]; count += 2) {
        nowNanos += 2_000_000_000 / rateAndMillis[0];
        interval.recordQueries(2, nowNanos);
      }
      assertThat(Math.round(interval.getNanos() / 1e6)).isEqualTo(rateAndMillis[1]);
    }
  }

  @Test
  void followsTheQueueingDelayWithinItsBounds() {
    assertThat(applyDelays(0)).isEqualTo(10);
    assertThat(applyDelays(6)).isBetween(59L, 60L);
    assertThat(applyDelays(5_000)).isBetween(199L, 200L);
    assertThat(applyDelays(0)).isEqualTo(10);
  }

  @Test
  void minorityOfSlowPeersDoesNotSlowTheGroup() {
    assertThat(applyDelays(0, 0, 400)).isEqualTo(10);
  }

  private long applyDelays(long... delaysMillis) {
    for (int sample = 0; sample < 3_000; sample++) {
      interval.recordQueueingDelay(
          TimeUnit.MILLISECONDS.toNanos(delaysMillis[sample % delaysMillis.length]));
    }
    return TimeUnit.NANOSECONDS.toMillis(interval.getNanos());
  }
}
