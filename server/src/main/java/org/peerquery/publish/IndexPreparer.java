package org.peerquery.publish;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.Tasks;

/**
 * Builds a new snapshot's value indexes and row arrays in the background. They only speed up
 * queries, so the commit of a withdrawal does not depend on them. Used by the {@link Publisher}'s
 * thread, except for {@link #close}.
 */
final class IndexPreparer implements AutoCloseable {
  /** Suffices for a small snapshot, whose first queries then find their indexes. */
  private static final long MIN_WAIT_MILLIS = 1_000;

  private static final long POLL_MILLIS = 100;
  private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

  private final ExecutorService thread = Tasks.createPool("snapshot-indexes", 1, 2);
  private Future<?> lastBuild = CompletableFuture.completedFuture(true);

  /**
   * Starts {@code build} in place of the previous one. A scheduled refresh waits for it for at most
   * {@code exportDuration}.
   *
   * @param hasCommand whether a publish was requested, which ends the wait after a second
   */
  void prepareIndexes(Runnable build, Duration exportDuration, BooleanSupplier hasCommand) {
    lastBuild.cancel(/* mayInterruptIfRunning= */ true);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    FutureTask<?> task =
        new FutureTask<>(build, true) {
          @Override
          protected void done() {
            completion.complete(true);
          }
        };
    lastBuild = task;
    try {
      thread.execute(task);
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      // Queries then build the indexes that they need.
      return;
    }
    Deadline deadline = Deadline.afterMillis(exportDuration.toMillis());
    boolean isDone = Tasks.awaitCompletion(completion, MIN_WAIT_MILLIS);
    while (!isDone && !deadline.isExpired() && !hasCommand.getAsBoolean()) {
      isDone = Tasks.awaitCompletion(completion, POLL_MILLIS);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    try {
      var _ = thread.awaitTermination(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
