package org.peerquery.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;

/** Deletes the owner's snapshots that no query can still name. Used by one thread. */
final class SnapshotRetention {
  /** The longest query timeout. */
  static final Duration RETENTION = Duration.ofMinutes(10);

  /** Bounds the disk space under frequent publishes: only this many get the full retention. */
  static final int MAX_RETAINED_COUNT = 2;

  /** Twice the default query timeout. */
  static final Duration SHORT_RETENTION = Duration.ofSeconds(10);

  private final SnapshotStore store;
  private final PublishLog log;

  /** When each snapshot was first seen to be replaced, the oldest first. */
  private final SequencedMap<Long, Long> replacementNanos = new LinkedHashMap<>();

  SnapshotRetention(SnapshotStore store, PublishLog log) {
    this.store = store;
    this.log = log;
  }

  /**
   * Requires that {@code manifest} is committed, and that no export is running. Returns the
   * nanoseconds until the next snapshot expires, or {@link Long#MAX_VALUE}.
   */
  long deleteExpiredSnapshots(@Nullable Manifest manifest, long nowNanos) throws IOException {
    for (Snapshot snapshot : store.listSnapshots()) {
      if ((manifest != null && manifest.snapshotId() == snapshot.getId())
          || log.isPending(snapshot.getId(), manifest == null ? 0 : manifest.version())) {
        replacementNanos.remove(snapshot.getId());
      } else {
        replacementNanos.putIfAbsent(snapshot.getId(), nowNanos);
      }
    }
    long delayNanos = Long.MAX_VALUE;
    int newerCount = 0;
    for (Map.Entry<Long, Long> entry : List.copyOf(replacementNanos.reversed().entrySet())) {
      Duration retention = newerCount++ < MAX_RETAINED_COUNT ? RETENTION : SHORT_RETENTION;
      long remainingNanos = entry.getValue() + retention.toNanos() - nowNanos;
      if (remainingNanos > 0) {
        delayNanos = Math.min(delayNanos, remainingNanos);
      } else {
        store.deleteSnapshot(entry.getKey());
        replacementNanos.remove(entry.getKey());
      }
    }
    return delayNanos;
  }
}
