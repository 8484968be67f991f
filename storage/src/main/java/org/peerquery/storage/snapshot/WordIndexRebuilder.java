package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.DiskReserve;
import org.peerquery.model.PeerQueryException;
import org.slf4j.LoggerFactory;

/**
 * Replaces the files of one store that {@linkplain Snapshot#hasUnreliableWordIndex have an
 * unreliable word index}. It has its own thread, so that no withdrawal waits for it. Thread-safe.
 */
final class WordIndexRebuilder {
  /** One thread for all stores of the process, which starts with the first rebuild. */
  static final ScheduledThreadPoolExecutor EXECUTOR =
      new ScheduledThreadPoolExecutor(
          1, DaemonThreads.createReplaceableBuilder().name("word-index-rebuild").factory());

  private static final long RETRY_MINUTES = 10;

  private final SnapshotStore store;
  private final Map<Snapshot, Future<?>> rebuilds = new ConcurrentHashMap<>();

  WordIndexRebuilder(SnapshotStore store) {
    this.store = store;
  }

  /** The attempts repeat until {@link #cancelRebuild}. */
  void scheduleRebuild(Snapshot snapshot) {
    rebuilds.computeIfAbsent(
        snapshot,
        _ ->
            EXECUTOR.scheduleWithFixedDelay(
                () -> rebuildFile(snapshot), 0, RETRY_MINUTES, TimeUnit.MINUTES));
  }

  /** Interrupts a running attempt, unless that is the caller. */
  void cancelRebuild(Snapshot snapshot, boolean interruptsAttempt) {
    Future<?> rebuild = rebuilds.remove(snapshot);
    if (rebuild != null) {
      rebuild.cancel(interruptsAttempt);
    }
  }

  private void rebuildFile(Snapshot snapshot) {
    try {
      // The rows, the sort files and the new file exist together.
      long requiredBytes = 2 * snapshot.getByteCount();
      if (DiskReserve.countAvailableBytes(store.getDirectory()) < requiredBytes) {
        throw new IOException("the disk lacks " + requiredBytes + " free bytes");
      }
      Path diffFile = store.createTemporaryFile();
      Path file = store.createTemporaryFile();
      try {
        snapshot.writeRows(diffFile);
        try (DiffFile diff = new DiffFile(diffFile)) {
          new SnapshotBuilder(diff, null, SnapshotProgress.IGNORED).buildFile(file, Long.MAX_VALUE);
        }
        SnapshotStore.syncFile(file);
        store.replaceFile(snapshot, file);
      } finally {
        Files.deleteIfExists(diffFile);
        Files.deleteIfExists(file);
      }
    } catch (IOException | SQLException | PeerQueryException e) {
      if (rebuilds.containsKey(snapshot)) {
        LoggerFactory.getLogger(WordIndexRebuilder.class)
            .warn(
                "Word searches scan {}, since its word index cannot be rebuilt; retrying in {} minutes: {}",
                snapshot.getFile(),
                RETRY_MINUTES,
                e.toString());
      }
    }
  }
}
