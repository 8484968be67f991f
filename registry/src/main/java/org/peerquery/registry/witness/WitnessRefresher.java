package org.peerquery.registry.witness;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.peerquery.model.Deadline;
import org.peerquery.registry.state.Directory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refreshes a voter's witnesses after each change of the members, after some were missed, and at
 * least once a minute, until its thread is interrupted. It also reads the voter's mark when that
 * loses its leader, which would otherwise have exposed a log that was reverted with the process.
 */
public record WitnessRefresher(
    MarkRegister marks,
    Supplier<Directory> directories,
    BooleanSupplier isRunning,
    BooleanSupplier hasLeader)
    implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessRefresher.class);
  private static final long MIN_INTERVAL_MILLIS = 500;
  private static final long MIN_REQUEST_INTERVAL_MILLIS = 10_000;
  private static final long MAX_INTERVAL_MILLIS = 60_000;

  /** Members that start with this voter replace its first, poor choice soon after they run. */
  private static final long START_PERIOD_MILLIS = 120_000;

  private static final long MAX_START_INTERVAL_MILLIS = 2_000;

  @Override
  public void run() {
    long directoryVersion = 0;
    long intervalMillis = 0;
    Deadline nextRefresh = Deadline.afterMillis(0);
    Deadline requestPause = Deadline.afterMillis(0);
    Deadline startPeriod = Deadline.afterMillis(START_PERIOD_MILLIS);
    boolean hadLeader = false;
    while (!Thread.currentThread().isInterrupted()) {
      boolean knowsLeader = hasLeader.getAsBoolean();
      if (hadLeader && !knowsLeader && MarkRegister.supportsWitnesses(directories.get())) {
        readMarks();
      }
      hadLeader = knowsLeader;
      if (!isRunning.getAsBoolean() || directoryVersion != directories.get().version()) {
        directoryVersion = directories.get().version();
        intervalMillis = MIN_INTERVAL_MILLIS;
        nextRefresh.cancel();
      }
      if (marks.isResuming() || (marks.takeRefreshRequest() && requestPause.isExpired())) {
        requestPause = Deadline.afterMillis(MIN_REQUEST_INTERVAL_MILLIS);
        nextRefresh.cancel();
      }
      if (nextRefresh.isExpired() && isRunning.getAsBoolean()) {
        intervalMillis =
            refreshWitnesses()
                ? MAX_INTERVAL_MILLIS
                : Math.min(
                    2 * intervalMillis,
                    startPeriod.isExpired() ? MAX_INTERVAL_MILLIS : MAX_START_INTERVAL_MILLIS);
        nextRefresh = Deadline.afterMillis(intervalMillis);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MIN_INTERVAL_MILLIS));
    }
  }

  private void readMarks() {
    try {
      var _ = marks.readMarks();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("cannot read this voter's mark", e);
    }
  }

  private boolean refreshWitnesses() {
    try {
      return marks.refreshWitnesses();
    } catch (IOException | RuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        LOGGER.warn("cannot refresh this voter's witnesses: {}", e.toString());
      }
      return false;
    }
  }
}
