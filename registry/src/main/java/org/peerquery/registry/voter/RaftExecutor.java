package org.peerquery.registry.voter;

import io.microraft.executor.RaftNodeExecutor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The thread of one Raft node. MicroRaft's default would outlive the node, and keep its state in
 * memory, until the last timer has fired.
 */
final class RaftExecutor implements RaftNodeExecutor {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("registry-raft").factory());

  RaftExecutor() {
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public void submit(Runnable task) {
    executor.execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    var _ = executor.schedule(task, delay, unit);
  }

  /**
   * Drops the timers. Queued tasks still run, since they complete futures that callers wait for.
   */
  void stopThread() {
    executor.shutdown();
  }
}
