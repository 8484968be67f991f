package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Versions;

class ConfirmationBatcherTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final AtomicLong startCount = new AtomicLong();
  private final CompletableFuture<Boolean> voterReply = new CompletableFuture<>();

  @Test
  void queriesShareOnlyAConfirmationThatStartsAfterTheirArrival() {
    ConfirmationBatcher batcher = new ConfirmationBatcher(this::startConfirmation, HOUR_MILLIS);
    CompletableFuture<Boolean> thirdExecution = new CompletableFuture<>();
    var first = batcher.confirmVersion(new CompletableFuture<>());
    var second = batcher.confirmVersion(new CompletableFuture<>());
    var third = batcher.confirmVersion(thirdExecution);
    assertThat(startCount).hasValue(1);

    thirdExecution.completeExceptionally(new IllegalStateException("the query failed"));
    var fourth = batcher.confirmVersion(CompletableFuture.completedFuture(true));
    voterReply.complete(true);
    assertThat(first).isCompletedWithValue(new Versions(1, 0));
    assertThat(second).isCompletedWithValue(new Versions(2, 0));
    assertThat(third).isCompletedWithValue(new Versions(2, 0));
    assertThat(fourth).isCompletedWithValue(new Versions(3, 0));
  }

  @Test
  void confirmsDuringALongExecution() {
    ConfirmationBatcher batcher = new ConfirmationBatcher(this::startConfirmation, 50);
    voterReply.complete(true);
    for (long expected = 1; expected <= 3; expected++) {
      assertThat(batcher.confirmVersion(new CompletableFuture<>()))
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(new Versions(expected, 0));
    }
  }

  @Test
  void failureReachesEveryQueryOfTheBatch() {
    ConfirmationBatcher batcher = new ConfirmationBatcher(this::startConfirmation, HOUR_MILLIS);
    var _ = batcher.confirmVersion(new CompletableFuture<>());
    var running = batcher.confirmVersion(new CompletableFuture<>());
    var executed = batcher.confirmVersion(CompletableFuture.completedFuture(true));
    voterReply.completeExceptionally(new IllegalStateException("no majority"));
    assertThat(running).isCompletedExceptionally();
    assertThat(executed).isCompletedExceptionally();
  }

  /** The result is the ordinal number of the confirmation. */
  private CompletableFuture<Versions> startConfirmation() {
    long ordinal = startCount.incrementAndGet();
    return voterReply.thenApply(_ -> new Versions(ordinal, 0));
  }
}
