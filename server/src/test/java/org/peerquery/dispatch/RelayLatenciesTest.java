package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RelayLatenciesTest {
  private static final long SLOW_NANOS = 3 * RelayLatencies.TOLERANCE_NANOS;
  private static final long PERIOD_NANOS = RelayLatencies.MIN_SLOW_NANOS;

  private final RelayLatencies latencies = new RelayLatencies();

  @Test
  void oneFastRoundTripRestartsThePeriod() {
    latencies.recordRoundTrip("jena", 0, 0);
    latencies.recordRoundTrip("bonn", SLOW_NANOS, 0);
    latencies.recordRoundTrip("bonn", 0, 1);
    latencies.recordRoundTrip("bonn", SLOW_NANOS, PERIOD_NANOS);
    assertThat(latencies.isSlow("bonn")).isFalse();
    latencies.recordRoundTrip("bonn", SLOW_NANOS, 2 * PERIOD_NANOS);
    assertThat(latencies.isSlow("bonn")).isTrue();
  }

  @Test
  void noRelayIsSlowIfMostAre() {
    latencies.recordRoundTrip("ulm", 0, 0);
    for (int round = 0; round < 3; round++) {
      latencies.recordRoundTrip("jena", SLOW_NANOS, round * PERIOD_NANOS);
      latencies.recordRoundTrip("bonn", SLOW_NANOS, round * PERIOD_NANOS);
    }
    assertThat(List.of("ulm", "jena", "bonn")).noneMatch(latencies::isSlow);
  }

  @Test
  void relayIsCongestedOnlyWhileItRepliesAndMostAreLate() {
    long lateNanos = RelayLatencies.CONGESTED_NANOS + 1;
    latencies.recordRoundTrip("bonn", lateNanos, 0);
    assertThat(latencies.isCongested("bonn", 0)).isFalse();
    latencies.recordRoundTrip("jena", 0, 0);
    assertThat(latencies.isCongested("bonn", 0)).isFalse();
    latencies.recordRoundTrip("jena", lateNanos, 0);
    assertThat(latencies.isCongested("bonn", 0)).isTrue();
    assertThat(latencies.isCongested("bonn", RelayLatencies.MAX_REPLY_AGE_NANOS)).isFalse();
  }
}
