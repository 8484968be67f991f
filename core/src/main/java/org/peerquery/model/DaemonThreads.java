package org.peerquery.model;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Starts the threads that a peer can outlive. An uncaught exception in any other platform thread
 * ends the peer's process.
 *
 * <p>At a limit such as {@code RLIMIT_NPROC}, {@link Thread#start} throws an {@link
 * OutOfMemoryError} that {@code -XX:+ExitOnOutOfMemoryError} does not cover.
 */
public final class DaemonThreads {
  /** A member has many executors, and the members of a host share its limit of threads. */
  public static final long IDLE_TIMEOUT_MILLIS = 50;

  /** Parsing and planning recurse over the terms of a query. */
  private static final long QUERY_STACK_BYTES = 8 << 20;

  private DaemonThreads() {}

  /** Returns a builder of threads that their owner replaces, whose failure is only logged. */
  public static Thread.Builder.OfPlatform createReplaceableBuilder() {
    return Thread.ofPlatform().daemon().uncaughtExceptionHandler(DaemonThreads::printFailure);
  }

  /** Like {@link #createReplaceableBuilder}, for threads that plan or execute queries. */
  public static Thread.Builder.OfPlatform createQueryBuilder(String namePrefix) {
    return createReplaceableBuilder().name(namePrefix, 1).stackSize(QUERY_STACK_BYTES);
  }

  /** Returns a pool whose threads are all running, so that no task has to start one. */
  public static ExecutorService startFixedPool(String namePrefix, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createReplaceableBuilder().name(namePrefix, 0).factory());
    pool.prestartAllCoreThreads();
    return pool;
  }

  /** Returns an executor that runs its tasks in order, on a thread that ends when it is idle. */
  public static Executor createSerialExecutor(String threadName) {
    return new ThreadPoolExecutor(
        0,
        1,
        IDLE_TIMEOUT_MILLIS,
        TimeUnit.MILLISECONDS,
        new LinkedBlockingQueue<>(),
        createReplaceableBuilder().name(threadName).factory());
  }

  /** Prints {@code failure} to standard error in the JVM's format. */
  public static void printFailure(Thread thread, Throwable failure) {
    System.err.print("Exception in thread \"" + thread.getName() + "\" ");
    failure.printStackTrace(System.err);
  }

  /** Returns false if the operating system refuses to start {@code thread}. */
  public static boolean tryStartThread(Thread thread) {
    try {
      thread.start();
      return true;
    } catch (OutOfMemoryError _) {
      return false;
    }
  }

  /** Runs {@code starter}, and treats a thread that it cannot start like one that has died. */
  public static void startEssentialThreads(Runnable starter) {
    try {
      starter.run();
    } catch (OutOfMemoryError e) {
      reportFatalFailure(e);
      throw e;
    }
  }

  /** Passes {@code failure} to the JVM's default handler, which ends a peer's process. */
  public static void reportFatalFailure(Throwable failure) {
    Thread current = Thread.currentThread();
    current.getThreadGroup().uncaughtException(current, failure);
  }

  /** Runs {@code task} on a new thread. The future fails with {@code OVERLOADED} without one. */
  public static <T> CompletableFuture<T> startTask(String threadName, Supplier<T> task) {
    return startTask(Thread.ofPlatform().daemon().name(threadName), task);
  }

  static <T> CompletableFuture<T> startTask(Thread.Builder builder, Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, builder::start);
    } catch (OutOfMemoryError e) {
      return CompletableFuture.failedFuture(createRefusalError(e));
    }
  }

  /** Returns the error of a request for which {@link Thread#start} has thrown {@code cause}. */
  public static PeerQueryException createRefusalError(OutOfMemoryError cause) {
    return new PeerQueryException(
        ErrorCode.OVERLOADED,
        "the operating system refused a new thread; retry later, or raise the peer's limit of processes",
        cause);
  }
}
