package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.dispatch.SlowStart.DURATION_NANOS;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlowStartTest {
  private final SlowStart slowStart = new SlowStart();

  @Test
  void recoveredRelayRegainsItsShareGradually() {
    assertThat(selectAvoidedRelays(0, 0.99)).isEmpty();
    selectAvoidedRelays(0, 0.5, 1);
    assertThat(selectAvoidedRelays(DURATION_NANOS / 2, 0.2)).isEmpty();
    assertThat(selectAvoidedRelays(DURATION_NANOS / 2, 0.3)).containsExactly(1);
    assertThat(selectAvoidedRelays(DURATION_NANOS, 0.99)).isEmpty();
  }

  @Test
  void avoidsNoRelayIfFewerThanHalfWouldRemain() {
    selectAvoidedRelays(0, 0.5, 0, 1);
    assertThat(selectAvoidedRelays(1, 0.5)).containsExactly(0, 1);
    assertThat(selectAvoidedRelays(2, 0.5, 2)).isEmpty();
  }

  private int[] selectAvoidedRelays(long nowNanos, double draw, int... downRelays) {
    BitSet down = new BitSet();
    IntStream.of(downRelays).forEach(down::set);
    return slowStart.selectAvoidedRelays(List.of("a", "b", "c", "d"), down, nowNanos, draw).stream()
        .toArray();
  }
}
