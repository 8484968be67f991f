package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.dispatch.PeerHealth.MIN_SLOW_NANOS;
import static org.peerquery.dispatch.PeerHealth.RECOVERY_NANOS;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.peerquery.dispatch.PeerHealth.ReplicaJob;
import org.peerquery.dispatch.PeerHealth.Route;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;

final class PeerHealthTest {
  private static final List<String> RELAYS = List.of("ulm", "jena", "bonn", "kiel");
  private static final long SLOW_NANOS = 3 * PeerHealth.TOLERANCE_NANOS;

  private long nowNanos;
  private Set<String> suspectedRelays = Set.of();
  private final PeerHealth health =
      new PeerHealth(relay -> suspectedRelays.contains(relay), () -> nowNanos);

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
    long lateNanos = PeerHealth.CONGESTED_NANOS + 1;
    health.recordRoundTrip("bonn", lateNanos);
    assertThat(health.tryMarkSilent("bonn")).isTrue();
    health.recordRoundTrip("jena", 0);
    assertThat(health.tryMarkSilent("bonn")).isTrue();
    health.recordRoundTrip("jena", lateNanos);
    health.recordRoundTrip("bonn", lateNanos);
    assertThat(health.tryMarkSilent("bonn")).isFalse();
    assertThat(selectAvoidedRelays(0.5)).isEmpty();
    nowNanos += PeerHealth.MAX_REPLY_AGE_NANOS;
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

  @Test
  void replicaThatLostAHedgeStillRelaysAndSuppliesSummaries() {
    MirrorSet mirrors = new MirrorSet(List.of("ulm"), List.of("ulm"), 0);
    Manifest manifest = Manifest.createDraft("jena", 1, 1, 0, 0, mirrors);
    health.recordReplicaFailure("jena", ReplicaJob.READ);
    assertThat(health.selectReplica(manifest, ReplicaJob.READ, List.of())).isEqualTo("ulm");
    assertThat(health.selectReplica(manifest, ReplicaJob.SUMMARY, List.of())).isEqualTo("jena");
    assertThat(selectAvoidedRelays(0.99)).isEmpty();
  }

  @Test
  void detourServesEachFailedRouteUntilThatRecovers() {
    health.recordRouteFailure("gotha", Route.DIRECT, nowNanos++);
    assertThat(health.listPeersWithoutDetour()).isEmpty();
    health.recordProbe("gotha", Route.DIRECT, false);
    assertThat(health.listPeersWithoutDetour()).containsExactly("gotha");
    health.recordDetour("gotha", "ulm");
    assertThat(health.findDetour("gotha", Route.RELAYED)).isNull();

    health.recordRouteFailure("gotha", Route.RELAYED, ++nowNanos);
    health.recordProbe("gotha", Route.DIRECT, true);
    assertThat(health.findDetour("gotha", Route.DIRECT)).isNull();
    assertThat(health.findDetour("gotha", Route.RELAYED)).isEqualTo("ulm");
    health.recordRouteFailure("gotha", Route.RELAYED, ++nowNanos);
    assertThat(health.findDetour("gotha", Route.RELAYED)).isNull();
    health.recordProbe("gotha", Route.RELAYED, true);
    assertThat(health.hasRouteFailures()).isFalse();
  }

  private List<String> selectAvoidedRelays(double draw, String... suspected) {
    suspectedRelays = Set.of(suspected);
    return health.selectAvoidedRelays(RELAYS, draw).stream().mapToObj(RELAYS::get).toList();
  }
}
