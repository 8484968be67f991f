package org.peerquery.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.registry.protocol.Tasks;

@Timeout(120)
final class StalledMirrorTest {
  @Test
  void blockedWriteEndsTheWaitButNotTheStaging() {
    CompletableFuture<Boolean> staging = new CompletableFuture<>();
    try (DiskWatchdog watchdog = new DiskWatchdog(GlobalEventExecutor.INSTANCE)) {
      CompletableFuture<Boolean> watched =
          watchdog.watchStaging(staging, () -> Tasks.awaitCompletion(staging, Long.MAX_VALUE));
      assertThatThrownBy(watched::get).hasMessageContaining("no write");
      assertThat(staging).isNotDone();
    }
  }

  @Test
  void waitForASmallDiffDoesNotGrowWithTheSnapshot() {
    assertThat(
            MirrorProtocol.createUpdateDeadline(40_000_000_000L, 1_000, Duration.ofSeconds(2))
                .getRemainingMillis())
        .isLessThanOrEqualTo(9_000);
  }
}
