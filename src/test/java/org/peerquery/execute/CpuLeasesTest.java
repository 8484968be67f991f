package org.peerquery.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class CpuLeasesTest {
  @Test
  void threadWaitsUntilALeaseIsReleased() throws InterruptedException {
    CpuLeases leases = new CpuLeases(1, Duration.ofHours(1));
    leases.acquireLease();
    Thread waiter = Thread.ofPlatform().daemon().start(leases::acquireLease);
    waitUntil("the thread waits", () -> waiter.getState() == Thread.State.TIMED_WAITING);
    leases.releaseLease();
    assertThat(waiter.join(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void leaseThatIsNeverReleasedExpires() throws InterruptedException {
    CpuLeases leases = new CpuLeases(1, Duration.ofMillis(10));
    leases.acquireLease();
    Thread waiter = Thread.ofPlatform().daemon().start(leases::acquireLease);
    assertThat(waiter.join(Duration.ofMinutes(1))).isTrue();
  }
}
