package org.peerquery.coordinate;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.DaemonThreads;

/**
 * A cached thread pool that does not block the event loop that calls it. {@link Thread#start} waits
 * until the new thread has had a core, so a separate thread starts the workers.
 */
final class WorkerPool implements Executor, AutoCloseable {
  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final SynchronousQueue<Runnable> idleWorkerQueue = new SynchronousQueue<>();
  private final ExecutorService workers;
  private final ExecutorService starter;

  WorkerPool() {
    this(
        DaemonThreads.createQueryBuilder("query-").factory(),
        DaemonThreads.createReplaceableBuilder().name("query-starter").factory());
  }

  WorkerPool(ThreadFactory workerFactory, ThreadFactory starterFactory) {
    workers =
        new ThreadPoolExecutor(
            0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, idleWorkerQueue, workerFactory);
    starter = Executors.newSingleThreadExecutor(starterFactory);
  }

  /** Either runs {@code task} or throws, because a task may be the only one to release a permit. */
  @Override
  public void execute(Runnable task) {
    if (!idleWorkerQueue.offer(task)) {
      try {
        starter.execute(() -> startWorker(task));
      } catch (OutOfMemoryError e) {
        throw new RejectedExecutionException("cannot start a thread", e);
      }
    }
  }

  /** While the operating system refuses a new thread, waits for a worker to become idle. */
  private void startWorker(Runnable task) {
    try {
      do {
        try {
          workers.execute(task);
          return;
        } catch (OutOfMemoryError e) {
          if (starter.isShutdown()) {
            throw e;
          }
        }
      } while (!idleWorkerQueue.offer(task, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Refuses new tasks, and interrupts the accepted ones once they have started. */
  @Override
  public synchronized void close() {
    if (!starter.isShutdown()) {
      starter.execute(workers::shutdownNow);
      starter.shutdown();
    }
  }
}
