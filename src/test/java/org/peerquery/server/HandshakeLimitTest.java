package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.server.HandshakeLimit.MAX_WAIT_NANOS;

import org.junit.jupiter.api.Test;

final class HandshakeLimitTest {
  private static final long RESUME_NANOS = 10 * MAX_WAIT_NANOS;

  private final HandshakeLimit limit = new HandshakeLimit();

  @Test
  void oldConnectionsAreRefusedOnlyOnceTheBacklogPersists() {
    assertThat(limit.admitArrival(0, RESUME_NANOS)).isTrue();
    assertThat(limit.admitArrival(0, RESUME_NANOS + MAX_WAIT_NANOS - 1)).isTrue();
    assertThat(limit.admitArrival(0, RESUME_NANOS + MAX_WAIT_NANOS)).isFalse();
  }

  @Test
  void recentConnectionIsServedAndEndsTheRefusals() {
    limit.admitArrival(0, RESUME_NANOS);
    assertThat(limit.admitArrival(2 * RESUME_NANOS, 2 * RESUME_NANOS)).isTrue();
    assertThat(limit.admitArrival(2 * RESUME_NANOS, 3 * RESUME_NANOS)).isTrue();
  }
}
