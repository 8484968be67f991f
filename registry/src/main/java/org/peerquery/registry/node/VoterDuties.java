package org.peerquery.registry.node;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a blocking task on a thread that exists only while this member is a voter. Thread-safe.
 */
final class VoterDuties implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterDuties.class);
  private static final long INTERVAL_MILLIS = 1_000;

  private final Supplier<Runnable> taskFactory;
  private @Nullable ScheduledExecutorService executor;
  private boolean closed;

  VoterDuties(Supplier<Runnable> taskFactory) {
    this.taskFactory = taskFactory;
  }

  synchronized void setEnabled(boolean enabled) {
    if (enabled && executor == null && !closed) {
      Runnable task = taskFactory.get();
      var pool =
          new ScheduledThreadPoolExecutor(
              1, Thread.ofPlatform().daemon().name("registry-duties").factory());
      DaemonThreads.startEssentialThreads(pool::prestartCoreThread);
      executor = pool;
      var _ =
          executor.scheduleWithFixedDelay(
              () -> runTask(task), INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } else if (!enabled && executor != null) {
      executor.shutdownNow();
      executor = null;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    setEnabled(false);
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOGGER.error("the check of the members failed, and is repeated", e);
    }
  }
}
