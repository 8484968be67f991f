package org.peerquery.registry.voter;

import io.microraft.executor.RaftNodeExecutor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The thread of one Raft node. MicroRaft's default would outlive the node, and keep its state in
 * memory, until the last timer has fired.
 */
final class RaftExecutor implements RaftNodeExecutor {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("registry-raft").factory());

  private final long electionTimeoutMillis;

  RaftExecutor(long electionTimeoutMillis) {
    this.electionTimeoutMillis = electionTimeoutMillis;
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
    var _ = executor.schedule(task, addJitter(unit.toMillis(delay)), TimeUnit.MILLISECONDS);
  }

  /**
   * Lengthens an election timeout by up to a half. MicroRaft adds only 100 ms, which can be less
   * than a candidate's flush, so the candidates of a split vote would split the next one too.
   */
  long addJitter(long delayMillis) {
    return delayMillis < electionTimeoutMillis
        ? delayMillis
        : delayMillis + ThreadLocalRandom.current().nextLong(electionTimeoutMillis / 2);
  }

  /**
   * Drops the timers. Queued tasks still run, since they complete futures that callers wait for.
   */
  void stopThread() {
    executor.shutdown();
  }
}
