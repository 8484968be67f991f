package org.peerquery.server;

import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.DaemonThreads;

/**
 * Ends the process when a platform thread dies that nothing replaces. The peer would otherwise stay
 * ready, and keep its roles, without doing that thread's work. {@link DaemonThreads} starts the
 * threads that are exempt.
 */
final class ProcessSupervisor {
  /** Equals the status of {@code -XX:+ExitOnOutOfMemoryError}. */
  static final int FATAL_EXIT_STATUS = 3;

  private final AsyncLogStream log = new AsyncLogStream(System.err);
  private volatile Runnable shutdownAction = () -> {};
  private volatile boolean isShuttingDown;

  private ProcessSupervisor() {}

  /** Also replaces standard error with an {@link AsyncLogStream}, which every exit drains. */
  static ProcessSupervisor installHandlers() {
    ProcessSupervisor supervisor = new ProcessSupervisor();
    // The JDK starts its timer thread at the first timeout, and does not retry if that fails.
    new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES).complete(true);
    CarrierThreads.startCarriers();
    // Without a free file descriptor for its native library, this would fail for good.
    var _ = ManagementFactory.getThreadMXBean();
    Runtime.getRuntime().addShutdownHook(new Thread(supervisor::runShutdown, "shutdown"));
    Thread.setDefaultUncaughtExceptionHandler(supervisor::handleFailure);
    System.setErr(new PrintStream(supervisor.log, true, System.err.charset()));
    return supervisor;
  }

  void setShutdownAction(Runnable action) {
    shutdownAction = action;
  }

  private void runShutdown() {
    isShuttingDown = true;
    shutdownAction.run();
    log.drainQueue();
  }

  /**
   * A virtual thread serves one request or session. Shutdown hooks could wait for a dead thread.
   */
  private void handleFailure(Thread thread, Throwable failure) {
    boolean isFatal = !thread.isVirtual() && !isShuttingDown;
    try {
      DaemonThreads.printFailure(thread, failure);
      if (isFatal) {
        System.err.println(
            "peerquery: exiting, because the thread "
                + thread.getName()
                + " ended with "
                + failure);
      }
      log.drainQueue();
    } finally {
      if (isFatal) {
        Runtime.getRuntime().halt(FATAL_EXIT_STATUS);
      }
    }
  }
}
