package org.peerquery.publish;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.model.Deadline;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.PublicationCheck;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;

/**
 * Decides each {@link PublicationCheck}. A disk can be a backup, and records no removal. So a
 * process confirms nothing until a majority of the voters has answered it, after its start and
 * after any announced removal. Thread-safe, and does not block.
 */
public final class PublicationConfirmer {
  private static final long READ_RETRY_MILLIS = 1_000;

  private final String name;
  private final ManifestRegistry registry;
  private final Catalog catalog;
  private final SnapshotStore store;
  private final PublishLog log;
  private final SnapshotGate gate;
  private final ScheduledExecutorService timer;

  /** Raised by each announced removal. */
  private final AtomicLong epoch = new AtomicLong();

  /** The latest epoch in which a majority of the voters has answered. */
  private final AtomicLong verifiedEpoch = new AtomicLong(-1);

  PublicationConfirmer(
      String name,
      ManifestRegistry registry,
      Catalog catalog,
      SnapshotStore store,
      PublishLog log,
      SnapshotGate gate,
      ScheduledExecutorService timer) {
    this.name = name;
    this.registry = registry;
    this.catalog = catalog;
    this.store = store;
    this.log = log;
    this.gate = gate;
    this.timer = timer;
  }

  /** Records that a majority of the voters has supplied the local manifests since the start. */
  void recordFirstRead() {
    verifiedEpoch.accumulateAndGet(0, Math::max);
  }

  /** Records that this member's removal can be acknowledged within {@code timeoutMillis}. */
  public void recordRemovalNotice(long timeoutMillis) {
    scheduleRead(epoch.incrementAndGet(), timeoutMillis);
  }

  public boolean confirmsPublication(PublicationCheck check) {
    if (verifiedEpoch.get() != epoch.get()
        || registry.getLocalManifests().getManifestVersion(name) > check.manifestVersion()
        || log.hasPendingRequest(check.manifestVersion())) {
      return false;
    }
    if (check.snapshotRequestId() == 0) {
      return !catalog.getConfig().publishesSnapshots()
          && check.matchesCodeRows(catalog.findLayout());
    }
    Snapshot snapshot = store.findSnapshot(log.getSnapshotId(check.snapshotRequestId()));
    return snapshot != null && gate.isPublished(snapshot);
  }

  private void scheduleRead(long readEpoch, long delayMillis) {
    Tasks.scheduleUnlessDone(
        new CompletableFuture<>(), timer, delayMillis, () -> readManifests(readEpoch));
  }

  private void readManifests(long readEpoch) {
    if (readEpoch != epoch.get()) {
      return;
    }
    var _ =
        registry
            .readLocalManifests(Deadline.afterMillis(ManifestCommitter.READ_TIMEOUT_MILLIS))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    verifiedEpoch.accumulateAndGet(readEpoch, Math::max);
                  } else {
                    scheduleRead(readEpoch, READ_RETRY_MILLIS);
                  }
                });
  }
}
