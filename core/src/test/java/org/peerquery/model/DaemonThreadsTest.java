package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DaemonThreadsTest {
  @Test
  void refusedThreadFailsTheFutureSoThatItsCleanupRuns() {
    // No operating system provides a stack of this size.
    var result = DaemonThreads.startTask(Thread.ofPlatform().stackSize(1L << 60), () -> 1);
    assertThat(result.exceptionNow())
        .isInstanceOfSatisfying(
            PeerQueryException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(DaemonThreads.startTask("test", () -> 1).join()).isEqualTo(1);
  }
}
