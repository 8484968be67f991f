package org.peerquery.rewrite;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs tasks on at most half a core: its one thread pauses after each for as long as it took, and
 * ends when idle.
 */
final class BackgroundExecutor implements Executor {
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("wide-planner").daemon().factory());

  @Override
  public void execute(Runnable task) {
    thread.execute(
        () -> {
          long startNanos = System.nanoTime();
          task.run();
          LockSupport.parkNanos(System.nanoTime() - startNanos);
        });
  }
}
