package org.peerquery.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.mirror.MirrorService;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this member's damaged or lost snapshot by a mirror's copy. Used by the {@link
 * Publisher}'s thread.
 */
final class SnapshotRestorer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotRestorer.class);

  /** Bounds the time until a damaged or deleted snapshot file is noticed. */
  static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private static final Duration RESTORE_RETRY_DELAY = Duration.ofSeconds(2);

  private final SnapshotStore store;
  private final MirrorService mirrors;
  private final BooleanSupplier isClosed;
  private boolean hasRestoreFailed;

  /** Whether the last restore failed because of this disk, and not for lack of a mirror. */
  private boolean hasDiskRefusedSnapshot;

  SnapshotRestorer(SnapshotStore store, MirrorService mirrors, BooleanSupplier isClosed) {
    this.store = store;
    this.mirrors = mirrors;
    this.isClosed = isClosed;
  }

  boolean hasDiskRefusedSnapshot() {
    return hasDiskRefusedSnapshot;
  }

  /** The snapshot is then missing, and is fetched from a mirror or published again. */
  void discardDamagedSnapshot(@Nullable Manifest manifest) {
    try {
      if (manifest != null) {
        store.findIntactSnapshot(manifest.snapshotId(), /* forcesCheck= */ false);
      }
    } catch (IOException e) {
      if (!isClosed.getAsBoolean()) {
        LOGGER.warn("Verifying the snapshot failed, and is retried: {}", e.toString());
      }
    }
  }

  /**
   * Fetches the snapshot of {@code manifest} if the disk has lost it. Returns the time until a
   * retry.
   */
  Duration restoreSnapshot(@Nullable Manifest manifest) {
    if (manifest == null
        || manifest.mirrors().assigned().isEmpty()
        || manifest.isSuspended()
        || store.findSnapshot(manifest.snapshotId()) != null) {
      return MAX_WAIT;
    }
    try {
      mirrors.restoreSnapshot(manifest).runWarmUp();
      LOGGER.info("Restored the snapshot of data version {} from a mirror", manifest.version());
      return MAX_WAIT;
    } catch (IOException | PeerQueryException e) {
      if (!hasRestoreFailed && !isClosed.getAsBoolean()) {
        LOGGER.warn("Restoring the snapshot failed, and is retried: {}", e.getMessage());
      }
      hasRestoreFailed = true;
      hasDiskRefusedSnapshot = e instanceof IOException;
      return RESTORE_RETRY_DELAY;
    }
  }
}
