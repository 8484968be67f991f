package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
  private final BatchInterval interval = new BatchInterval(10, 200, 10);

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
