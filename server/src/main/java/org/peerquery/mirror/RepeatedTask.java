package org.peerquery.mirror;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a blocking task on request, and again after the delay that it returns. A failure is logged
 * once, and retried with exponential backoff. Thread-safe.
 */
public final class RepeatedTask {
  /** The task then runs only on request. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final Logger LOGGER = LoggerFactory.getLogger(RepeatedTask.class);
  private static final long MIN_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 15_000;

  /** Members that start together lack each other for a while, which needs no warning. */
  private static final long QUIET_RETRY_MILLIS = 4_000;

  private final String description;
  private final BlockingWork.Work<Long> task;
  private final ExecutorService thread;
  private final ScheduledExecutorService timer;
  private final AtomicBoolean isQueued = new AtomicBoolean();

  // Confined to thread.
  private CompletableFuture<Boolean> timerCancellation = new CompletableFuture<>();
  private long retryMillis = MIN_RETRY_MILLIS;
  private boolean hasWarned;

  /** {@code thread} must run one task at a time. {@code task} returns a delay in milliseconds. */
  public RepeatedTask(
      String description,
      BlockingWork.Work<Long> task,
      ExecutorService thread,
      ScheduledExecutorService timer) {
    this.description = description;
    this.task = task;
    this.thread = thread;
    this.timer = timer;
  }

  public void requestRun() {
    if (!isQueued.getAndSet(true)
        && Tasks.submitTask(thread, this::runTask).isCompletedExceptionally()) {
      isQueued.set(false);
      if (!thread.isShutdown()) {
        // The operating system has refused a thread.
        Tasks.scheduleUnlessDone(
            new CompletableFuture<>(), timer, MIN_RETRY_MILLIS, this::requestRun);
      }
    }
  }

  /** Returns whether the task succeeded. */
  private boolean runTask() {
    isQueued.set(false);
    try {
      scheduleRun(task.computeResult());
      retryMillis = MIN_RETRY_MILLIS;
      hasWarned = false;
      return true;
    } catch (IOException | RuntimeException e) {
      if (!hasWarned && retryMillis >= QUIET_RETRY_MILLIS && !thread.isShutdown()) {
        hasWarned = true;
        LOGGER.warn(
            "Cannot {}; retrying. {}",
            description,
            e instanceof PeerQueryException ? e.getMessage() : e.toString());
      }
      scheduleRun(retryMillis);
      retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
      return false;
    }
  }

  private void scheduleRun(long delayMillis) {
    timerCancellation.complete(true);
    timerCancellation = new CompletableFuture<>();
    if (delayMillis != NEVER) {
      Tasks.scheduleUnlessDone(timerCancellation, timer, delayMillis, this::requestRun);
    }
  }
}
