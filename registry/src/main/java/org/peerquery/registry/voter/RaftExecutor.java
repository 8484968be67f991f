package org.peerquery.registry.voter;

import io.microraft.executor.RaftNodeExecutor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/**
 * The thread of one Raft node. MicroRaft's default would outlive the node, and keep its state in
 * memory, until the last timer has fired.
 */
final class RaftExecutor implements RaftNodeExecutor {
  /** Longer than the heartbeat timeout, after which the other voters elect another leader. */
  private static final long STALL_TIMEOUT_MILLIS = 5_000;

  /** Null between tasks. */
  private volatile @Nullable Deadline taskDeadline;

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("registry-raft").factory()) {
        @Override
        protected void beforeExecute(Thread thread, Runnable task) {
          taskDeadline = Deadline.afterMillis(STALL_TIMEOUT_MILLIS);
        }

        @Override
        protected void afterExecute(Runnable task, Throwable failure) {
          taskDeadline = null;
        }
      };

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

  boolean isStalled() {
    Deadline deadline = taskDeadline;
    return deadline != null && deadline.isExpired();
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
