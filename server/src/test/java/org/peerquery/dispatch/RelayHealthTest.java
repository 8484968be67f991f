package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.dispatch.RelayHealth.MIN_SLOW_NANOS;
import static org.peerquery.dispatch.RelayHealth.RECOVERY_NANOS;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RelayHealthTest {
  private static final List<String> RELAYS = List.of("ulm", "jena", "bonn", "kiel");
  private static final long SLOW_NANOS = 3 * RelayHealth.TOLERANCE_NANOS;

  private long nowNanos;
  private Set<String> suspectedRelays = Set.of();
  private final RelayHealth health =
      new RelayHealth(relay -> suspectedRelays.contains(relay), () -> nowNanos);

  @Test
  void oneFastRoundTripRestartsTheSlowPeriod() {
    health.recordRoundTrip("jena", 0);
    health.recordRoundTrip("bonn", SLOW_NANOS);
    health.recordRoundTrip("bonn", 0);
    nowNanos += MIN_SLOW_NANOS;
    health.recordRoundTrip("bonn", SLOW_NANOS);
    assertThat(health.isUnusable("bonn")).isFalse();
    nowNanos += MIN_SLOW_NANOS;
    health.recordRoundTrip("bonn", SLOW_NANOS);
    assertThat(health.isUnusable("bonn")).isTrue();
    assertThat(health.needsProbe("bonn")).isTrue();
  }

  @Test
  void noRelayIsSlowIfMostAre() {
    health.recordRoundTrip("ulm", 0);
    for (int round = 0; round < 3; round++) {
      health.recordRoundTrip("jena", SLOW_NANOS);
      health.recordRoundTrip("bonn", SLOW_NANOS);
      nowNanos += MIN_SLOW_NANOS;
    }
    assertThat(RELAYS).noneMatch(health::isUnusable);
  }

  @Test
  void relayIsNotSilentWhileItRepliesAndMostAreLate() {
    long lateNanos = RelayHealth.CONGESTED_NANOS + 1;
    health.recordRoundTrip("bonn", lateNanos);
    assertThat(health.tryMarkSilent("bonn")).isTrue();
    health.recordRoundTrip("jena", 0);
    assertThat(health.tryMarkSilent("bonn")).isTrue();
    health.recordRoundTrip("jena", lateNanos);
    health.recordRoundTrip("bonn", lateNanos);
    assertThat(health.tryMarkSilent("bonn")).isFalse();
    assertThat(selectAvoidedRelays(0.5)).isEmpty();
    nowNanos += RelayHealth.MAX_REPLY_AGE_NANOS;
    assertThat(health.tryMarkSilent("bonn")).isTrue();
    assertThat(selectAvoidedRelays(0.5)).containsExactly("bonn");
  }

  @Test
  void recoveredRelayRegainsItsShareGradually() {
    assertThat(selectAvoidedRelays(0.99)).isEmpty();
    assertThat(selectAvoidedRelays(0.5, "jena")).containsExactly("jena");
    nowNanos = RECOVERY_NANOS / 2;
    assertThat(selectAvoidedRelays(0.2)).isEmpty();
    assertThat(selectAvoidedRelays(0.3)).containsExactly("jena");
    nowNanos = RECOVERY_NANOS;
    assertThat(selectAvoidedRelays(0.99)).isEmpty();
  }

  @Test
  void avoidsNoRecoveringRelayIfFewerThanHalfWouldRemain() {
    selectAvoidedRelays(0.5, "ulm", "jena");
    assertThat(selectAvoidedRelays(0.5)).containsExactly("ulm", "jena");
    assertThat(selectAvoidedRelays(0.5, "bonn")).containsExactly("bonn");
  }

  private List<String> selectAvoidedRelays(double draw, String... suspected) {
    suspectedRelays = Set.of(suspected);
    return health.selectAvoidedRelays(RELAYS, draw).stream().mapToObj(RELAYS::get).toList();
  }
}
