package org.peerquery.coordinate;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Versions;

/**
 * Lets concurrent queries share one version confirmation, which takes six messages. Thread-safe.
 *
 * <p>A query needs the confirmation only when its execution ends. The next one therefore starts an
 * interval after the previous one, or as soon as one of its queries has been executed. A query
 * joins only a confirmation that has not started, so that covers every change acknowledged before
 * the query arrived. See journal/postgres-fdw.md.
 */
final class ConfirmationBatcher {
  private record Batch(CompletableFuture<Boolean> trigger, CompletableFuture<Versions> version) {}

  private final Supplier<CompletableFuture<Versions>> confirmation;
  private final long intervalNanos;
  private long nextStartNanos = System.nanoTime();
  private @Nullable Batch openBatch;

  ConfirmationBatcher(Supplier<CompletableFuture<Versions>> confirmation, long intervalMillis) {
    this.confirmation = confirmation;
    this.intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
  }

  /**
   * Returns the result of a confirmation that starts after this call and by the end of {@code
   * execution}.
   */
  CompletableFuture<Versions> confirmVersion(CompletableFuture<?> execution) {
    Batch batch;
    boolean isDue;
    synchronized (this) {
      long delayNanos = nextStartNanos - System.nanoTime();
      isDue = delayNanos <= 0;
      if (openBatch == null) {
        CompletableFuture<Boolean> trigger = new CompletableFuture<>();
        openBatch = new Batch(trigger, trigger.thenCompose(_ -> startConfirmation()));
        if (!isDue) {
          var _ = trigger.completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
        }
      }
      batch = openBatch;
    }
    if (isDue) {
      batch.trigger().complete(true);
    } else {
      var _ = execution.whenComplete((_, _) -> batch.trigger().complete(true));
    }
    return batch.version().copy();
  }

  private CompletableFuture<Versions> startConfirmation() {
    synchronized (this) {
      openBatch = null;
      nextStartNanos = System.nanoTime() + intervalNanos;
    }
    return confirmation.get();
  }
}
