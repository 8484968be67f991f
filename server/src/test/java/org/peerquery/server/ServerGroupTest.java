package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ServerGroupTest {
  @Test
  void drainsAllServersAtTheSameTimeAndWaitsForThem() {
    CyclicBarrier draining = new CyclicBarrier(2);
    AtomicInteger closedCount = new AtomicInteger();
    try (ServerGroup group = new ServerGroup()) {
      for (int index = 0; index < draining.getParties(); index++) {
        group.addServer(
            () -> {
              draining.await(30, TimeUnit.SECONDS);
              closedCount.incrementAndGet();
            });
      }
    }
    assertThat(closedCount).hasValue(2);
  }
}
