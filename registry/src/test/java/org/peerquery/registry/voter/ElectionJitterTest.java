package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ElectionJitterTest {
  @Test
  void spreadsElectionTimeoutsButNotHeartbeats() {
    RaftExecutor executor = new RaftExecutor(3_000);
    assertThat(LongStream.generate(() -> executor.addJitter(3_000)).limit(1_000))
        .allMatch(millis -> millis >= 3_000 && millis < 4_500)
        .anyMatch(millis -> millis < 3_250)
        .anyMatch(millis -> millis > 4_250);
    assertThat(executor.addJitter(1_000)).isEqualTo(1_000);
    executor.stopThread();
  }
}
