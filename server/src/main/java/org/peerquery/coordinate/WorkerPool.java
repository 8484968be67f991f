package org.peerquery.coordinate;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A cached thread pool that does not block the event loop that calls it. {@link Thread#start} waits
 * until the new thread has had a core, so a separate thread starts the workers.
 */
final class WorkerPool implements Executor, AutoCloseable {
  private static final long STACK_BYTES = 8 << 20;

  private final SynchronousQueue<Runnable> idleWorkerQueue = new SynchronousQueue<>();
  private final ExecutorService workers =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          idleWorkerQueue,
          Thread.ofPlatform().name("query-", 1).daemon().stackSize(STACK_BYTES).factory());
  private final ExecutorService starter =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("query-starter").daemon().factory());

  @Override
  public void execute(Runnable task) {
    if (!idleWorkerQueue.offer(task)) {
      starter.execute(() -> workers.execute(task));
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
