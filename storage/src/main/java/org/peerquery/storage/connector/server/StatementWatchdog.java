package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.slf4j.LoggerFactory;

/**
 * Cancels the SQL of one snapshot while its interruption holds. The connection stays open, unless
 * the server does not react.
 */
final class StatementWatchdog {
  private static final int PERIOD_MILLIS = 10;

  /** A task of many short statements stops by itself, and a request would cost a connection. */
  private static final int PERIODS_BEFORE_CANCEL = 2;

  /** A request that arrives between two statements cancels nothing, and is repeated. */
  private static final int PERIODS_PER_CANCEL = 10;

  private static final int PERIODS_BEFORE_ABORT = 100;
  private static final long CANCEL_TIMEOUT_MILLIS = 1000;
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private final ServerConnection connection;
  private final BooleanSupplier interruption;
  private final Future<?> pollTask;

  // Guarded by this.
  private int interruptedPeriodCount;
  private @Nullable Thread cancelThread;
  private boolean isStopped;

  StatementWatchdog(ServerConnection connection, BooleanSupplier interruption) {
    this.connection = connection;
    this.interruption = interruption;
    pollTask =
        TIMER.scheduleWithFixedDelay(
            this::pollInterruption, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  synchronized boolean hasCancelled() {
    return cancelThread != null;
  }

  /** Returns false if a cancel request is still under way, and could hit a later statement. */
  boolean stopWatching() {
    pollTask.cancel(false);
    Thread pending;
    synchronized (this) {
      isStopped = true;
      pending = cancelThread;
    }
    try {
      if (pending != null) {
        pending.join(CANCEL_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return pending == null || !pending.isAlive();
  }

  private synchronized void pollInterruption() {
    if (isStopped || !interruption.getAsBoolean()) {
      interruptedPeriodCount = 0;
      return;
    }
    if (interruptedPeriodCount == PERIODS_BEFORE_ABORT) {
      startRequest(connection::closeSockets);
    } else if (interruptedPeriodCount % PERIODS_PER_CANCEL == PERIODS_BEFORE_CANCEL
        && (cancelThread == null || !cancelThread.isAlive())) {
      cancelThread = startRequest(connection.backend()::cancelStatement);
    }
    interruptedPeriodCount++;
  }

  private interface Request {
    void sendRequest() throws IOException, SQLException;
  }

  /** A request opens a connection, which must not delay the timer that all sessions share. */
  private static Thread startRequest(Request request) {
    Thread thread =
        DaemonThreads.createReplaceableBuilder()
            .name("subquery-cancel")
            .unstarted(
                () -> {
                  try {
                    request.sendRequest();
                  } catch (IOException | SQLException e) {
                    LoggerFactory.getLogger(StatementWatchdog.class)
                        .debug("Cancelling SQL failed", e);
                  }
                });
    // An exception would end the polls, which repeat a cancel request.
    var _ = DaemonThreads.tryStartThread(thread);
    return thread;
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("subquery-watchdog").daemon().factory());
    executor.setRemoveOnCancelPolicy(true);
    return executor;
  }
}
