package org.peerquery.registry.protocol;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Waiting and thread pools for the registry's blocking code, none of which runs on an event loop.
 */
public final class Tasks {
  private Tasks() {}

  /** Creates a pool that holds no thread while it is idle. */
  public static ExecutorService createPool(String name, int threadCount, int queueCapacity) {
    return createPool(Thread.ofPlatform().daemon().name(name + "-", 0), threadCount, queueCapacity);
  }

  /**
   * Like {@link #createPool}, with virtual threads, for tasks that mostly wait for other members. A
   * task that computes or uses the disk for long would block one of the few carrier threads.
   */
  public static ExecutorService createVirtualPool(String name, int threadCount, int queueCapacity) {
    return createPool(Thread.ofVirtual().name(name + "-", 0), threadCount, queueCapacity);
  }

  private static ExecutorService createPool(
      Thread.Builder threadBuilder, int threadCount, int queueCapacity) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            DaemonThreads.IDLE_TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(queueCapacity),
            threadBuilder.factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Runs {@code task} on {@code pool}. The future fails if the pool is full or shut down. */
  public static <T> CompletableFuture<T> submitTask(ExecutorService pool, Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, pool);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(
          pool.isShutdown()
              ? createStoppedError()
              : new PeerQueryException(
                  ErrorCode.OVERLOADED, "too many registry requests are waiting; retry later", e));
    } catch (OutOfMemoryError e) {
      // A pool that cannot start a thread may have queued the task already.
      return CompletableFuture.failedFuture(
          new PeerQueryException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the operating system refused a new thread; retry later",
              e));
    }
  }

  /** Waits for {@code future}. Any failure or interrupt is thrown as a coded error. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw convertFailure(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createStoppedError();
    }
  }

  /**
   * Returns whether {@code future} is done within {@code timeoutMillis}. An interrupt ends the
   * wait.
   */
  public static boolean awaitCompletion(CompletableFuture<?> future, long timeoutMillis) {
    try {
      future.get(timeoutMillis, TimeUnit.MILLISECONDS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return future.isDone();
    } catch (ExecutionException | TimeoutException e) {
      return future.isDone();
    }
  }

  /** Waits for {@code future}, and returns null if it fails. */
  public static <T> @Nullable T awaitResultOrNull(CompletableFuture<T> future) {
    try {
      return awaitResult(future);
    } catch (PeerQueryException e) {
      return null;
    }
  }

  /**
   * Sends a request to all {@code peers} at once, and returns the replies of those that succeed.
   */
  public static <T> Map<String, T> collectReplies(
      Collection<String> peers, Function<String, CompletableFuture<T>> request) {
    Map<String, CompletableFuture<T>> futures = new TreeMap<>();
    peers.forEach(peer -> futures.put(peer, request.apply(peer)));
    Map<String, T> replies = new TreeMap<>();
    futures.forEach(
        (peer, future) -> {
          T reply = awaitResultOrNull(future);
          if (reply != null) {
            replies.put(peer, reply);
          }
        });
    return replies;
  }

  public static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createStoppedError();
    }
  }

  /** Fails {@code future} with {@code error} once {@code deadline} passes or is cancelled. */
  public static void failAtDeadline(
      CompletableFuture<?> future,
      Deadline deadline,
      ScheduledExecutorService timer,
      Supplier<PeerQueryException> error) {
    Runnable expiry =
        () -> {
          if (!future.isDone()) {
            future.completeExceptionally(error.get());
          }
        };
    deadline.addCancelListener(expiry);
    scheduleUnlessDone(future, timer, deadline.getRemainingMillis(), expiry);
  }

  /** Runs {@code task} after {@code delayMillis}, unless {@code future} is done by then. */
  public static void scheduleUnlessDone(
      CompletableFuture<?> future,
      ScheduledExecutorService timer,
      long delayMillis,
      Runnable task) {
    try {
      ScheduledFuture<?> scheduled = timer.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
      var _ = future.whenComplete((result, failure) -> scheduled.cancel(false));
    } catch (RejectedExecutionException e) {
      future.completeExceptionally(createStoppedError());
    }
  }

  public static PeerQueryException convertFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return convertFailure(cause);
    }
    return failure instanceof PeerQueryException coded
        ? coded
        : new PeerQueryException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
  }

  public static PeerQueryException createStoppedError() {
    return new PeerQueryException(ErrorCode.UNAVAILABLE, "this peer is shutting down");
  }
}
