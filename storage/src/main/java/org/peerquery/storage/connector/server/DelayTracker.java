package org.peerquery.storage.connector.server;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.SlowAccess;

/** Finds out why the statements of one session are slow. */
final class DelayTracker {
  private static final long MIN_LOCK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MIN_REPORTED_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A statement that reads no row, and so can wait only for locks and the network. */
  interface LockingStatement {
    void runStatement() throws SQLException;
  }

  private @Nullable SlowAccess slowAccess;

  /** The shortest recent time of a statement without work. */
  private long roundTripNanos;

  void lockTables(List<PublishedTable> tables, LockingStatement statement) throws SQLException {
    long startNanos = System.nanoTime();
    try {
      statement.runStatement();
    } catch (SQLException e) {
      if (System.nanoTime() - startNanos >= MIN_LOCK_WAIT_NANOS) {
        slowAccess = new SlowAccess.LockWait(tables);
      }
      throw e;
    }
  }

  /** An estimate rises by at most an eighth with each sample, so a busy machine leaves it low. */
  void recordRoundTrip(long nanos) {
    roundTripNanos = Math.min(nanos, roundTripNanos + roundTripNanos / 8 + 10_000);
  }

  void recordProbe(PublishedTable table, Probe probe) {
    if (slowAccess == null && !probe.usesIndex(table)) {
      slowAccess = new SlowAccess.TableScan(table, probe);
    }
  }

  @Nullable SlowAccess takeSlowAccess() {
    SlowAccess taken = slowAccess;
    slowAccess = null;
    return taken == null && roundTripNanos >= MIN_REPORTED_ROUND_TRIP_NANOS
        ? new SlowAccess.RoundTrip(roundTripNanos)
        : taken;
  }
}
