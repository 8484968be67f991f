package org.peerquery.mirror;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.storage.snapshot.RowHashFile;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.slf4j.LoggerFactory;

/**
 * The row hashes of the snapshot that each lagging mirror was last sent. Several publishes can pass
 * while it builds that copy, and the hashes then give the diff to the current snapshot. Used by one
 * thread.
 */
final class SentSnapshots implements AutoCloseable {
  /** The hashes are kept for this many times the period that a publish waits for a mirror. */
  private static final int RETENTION_FACTOR = 10;

  private record Recipient(String owner, String reader) {}

  private record Entry(RowHashFile hashes, Deadline expiry) {}

  private final Map<Recipient, Entry> entries = new HashMap<>();

  /** Returns null unless {@code reader} was last sent one of {@code baseIds}. */
  @Nullable RowHashFile findHashes(String owner, String reader, List<Long> baseIds) {
    Entry entry = entries.get(new Recipient(owner, reader));
    return entry != null && baseIds.contains(entry.hashes.getSnapshotId()) ? entry.hashes : null;
  }

  /**
   * Readers of one snapshot share the result, which must be passed to {@link #recordTransfer}. It
   * is null for the owner, which never lags, and if the disk lacks the space.
   */
  @Nullable RowHashFile copyHashes(
      String owner, String reader, SnapshotStore store, Snapshot snapshot) {
    if (reader.equals(owner)) {
      return null;
    }
    RowHashFile shared = findShared(snapshot.getId());
    try {
      return shared != null ? shared : new RowHashFile(store, snapshot);
    } catch (IOException e) {
      LoggerFactory.getLogger(SentSnapshots.class)
          .warn("Keeping no row hashes for mirror '{}': {}", reader, e.toString());
      return null;
    }
  }

  /** {@code byteCount} is the size of the snapshot. */
  void recordTransfer(String owner, String reader, RowHashFile hashes, long byteCount) {
    Deadline expiry =
        Deadline.afterMillis(
            RETENTION_FACTOR * MirrorProtocol.createWorkDeadline(byteCount).getRemainingMillis());
    closeUnlessShared(entries.put(new Recipient(owner, reader), new Entry(hashes, expiry)));
  }

  /** Returns the delay of the next call, as a {@link RepeatedTask}. */
  long deleteExpired() {
    long delayMillis = RepeatedTask.NEVER;
    for (Map.Entry<Recipient, Entry> entry : Map.copyOf(entries).entrySet()) {
      if (entry.getValue().expiry.isExpired()) {
        closeUnlessShared(entries.remove(entry.getKey()));
      } else {
        delayMillis = Math.min(delayMillis, entry.getValue().expiry.getRemainingMillis() + 1);
      }
    }
    return delayMillis;
  }

  @Override
  public void close() {
    List.copyOf(entries.keySet())
        .forEach(recipient -> closeUnlessShared(entries.remove(recipient)));
  }

  private @Nullable RowHashFile findShared(long snapshotId) {
    return entries.values().stream()
        .map(Entry::hashes)
        .filter(hashes -> hashes.getSnapshotId() == snapshotId)
        .findAny()
        .orElse(null);
  }

  private void closeUnlessShared(@Nullable Entry removed) {
    if (removed != null && findShared(removed.hashes.getSnapshotId()) == null) {
      removed.hashes.close();
    }
  }
}
