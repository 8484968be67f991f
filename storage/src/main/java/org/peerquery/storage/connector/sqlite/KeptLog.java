package org.peerquery.storage.connector.sqlite;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Records that a lock of this process may have kept a write-ahead log from being deleted. All
 * sessions of a file share it, since the one that took the lock may have closed by the time that
 * the log can be applied. Thread-safe.
 */
final class KeptLog {
  /** A log in a read-only directory is never deleted. */
  private static final int MAX_FAILURE_COUNT = 8;

  /**
   * The log must not be applied to a file that has replaced {@code database}.
   *
   * @param checkpointPosition see {@link SqliteFileWatch#readCheckpointPosition}
   */
  record Entry(FileStatus database, @Nullable String checkpointPosition, int failureCount) {}

  private final AtomicReference<@Nullable Entry> entry = new AtomicReference<>();

  void recordDatabase(FileStatus database, @Nullable String checkpointPosition) {
    entry.set(new Entry(database, checkpointPosition, 0));
  }

  @Nullable Entry findEntry() {
    return entry.get();
  }

  /** Keeps an entry that was recorded after {@code handled}. */
  void removeEntry(Entry handled) {
    entry.compareAndSet(handled, null);
  }

  /** Returns whether that was the last attempt. */
  boolean recordFailure(Entry failed) {
    boolean isLast = failed.failureCount + 1 == MAX_FAILURE_COUNT;
    entry.compareAndSet(
        failed,
        isLast
            ? null
            : new Entry(failed.database, failed.checkpointPosition, failed.failureCount + 1));
    return isLast;
  }
}
