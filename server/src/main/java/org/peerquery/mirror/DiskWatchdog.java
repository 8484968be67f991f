package org.peerquery.mirror;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Tasks;

/**
 * Ends an owner's wait for this mirror once its disk has stalled. The process still answers pings
 * then, so the owner cannot notice that. Thread-safe.
 */
final class DiskWatchdog implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final long STALL_MILLIS = 5_000;

  private final ScheduledExecutorService timer;
  private final ExecutorService thread = Tasks.createPool("mirror-disk-check", 1, 64);

  DiskWatchdog(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  /** Returns a copy of {@code staging} that fails if a repeated {@code write} blocks. */
  <T> CompletableFuture<T> watchStaging(CompletableFuture<T> staging, BlockingWork.Work<?> write) {
    CompletableFuture<T> watched = staging.copy();
    scheduleCheck(watched, write);
    return watched;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void scheduleCheck(CompletableFuture<?> watched, BlockingWork.Work<?> write) {
    Tasks.scheduleUnlessDone(
        watched, timer, CHECK_INTERVAL_MILLIS, () -> checkDisk(watched, write));
  }

  /** A write that fails is no stall, and the staging reports its own errors. */
  private void checkDisk(CompletableFuture<?> watched, BlockingWork.Work<?> write) {
    CompletableFuture<?> check = BlockingWork.submitWork(thread, write);
    Tasks.scheduleUnlessDone(
        check,
        timer,
        STALL_MILLIS,
        () ->
            watched.completeExceptionally(
                new PeerQueryException(
                    ErrorCode.UNAVAILABLE,
                    "its disk has completed no write for " + STALL_MILLIS + " ms")));
    var _ = check.whenComplete((_, _) -> scheduleCheck(watched, write));
  }
}
