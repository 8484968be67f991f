package org.peerquery.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.registry.protocol.Tasks;

@Timeout(120)
final class IndexPreparerTest {
  @Test
  void endlessBuildBlocksNoPublishAndEndsWithTheNext() {
    CompletableFuture<Boolean> interruption = new CompletableFuture<>();
    Runnable endlessBuild =
        () -> {
          Tasks.awaitCompletion(new CompletableFuture<>(), Long.MAX_VALUE);
          interruption.complete(true);
        };
    try (IndexPreparer preparer = new IndexPreparer()) {
      preparer.prepareIndexes(endlessBuild, Duration.ofDays(1), () -> true);
      assertThat(interruption).isNotDone();
      preparer.prepareIndexes(endlessBuild, Duration.ZERO, () -> false);
    }
    assertThat(interruption.join()).isTrue();
  }

  @Test
  void scheduledRefreshWaitsForABuildThatIsShorterThanItsExport() {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    try (IndexPreparer preparer = new IndexPreparer()) {
      preparer.prepareIndexes(
          () -> {
            Tasks.sleepMillis(1_500);
            completion.complete(true);
          },
          Duration.ofDays(1),
          () -> false);
      assertThat(completion).isDone();
    }
  }
}
