package org.peerquery.mirror;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotRetention;

/**
 * Manages the disk space and the base of one fetch at a mirror. The fetching thread creates and
 * uses it, except where a method says otherwise.
 */
final class CopyUpdate implements SnapshotFetcher.Listener, AutoCloseable {
  /** A build can need more than its result, since a word index is merged beside its segments. */
  private static final int MAX_GROWTH_FACTOR = 3;

  private static final long MIN_GROWTH_BYTES = 1 << 20;

  /** Frees the space of the replaced copies. */
  interface Cleanup {
    void deleteReplaced() throws IOException;
  }

  private final SnapshotFetcher.Target target;
  private final long manifestVersion;
  private final MirrorCapacity capacity;
  private final SnapshotRetention retention;
  private final Cleanup cleanup;

  /** Null once the fetch has ended. Guarded by {@code this}. */
  private @Nullable Thread thread = Thread.currentThread();

  private volatile boolean isReplaced;
  private volatile boolean isApplyingDiff;
  private @Nullable Snapshot base;
  private long transferByteCount;
  private long wholeCopyBytes;

  /** {@code manifestVersion} names {@code target}, or would after its commit. */
  CopyUpdate(
      SnapshotFetcher.Target target,
      long manifestVersion,
      MirrorCapacity capacity,
      SnapshotRetention retention,
      Cleanup cleanup) {
    this.target = target;
    this.manifestVersion = manifestVersion;
    this.capacity = capacity;
    this.retention = retention;
    this.cleanup = cleanup;
  }

  @Override
  public void beginTransfer(long transferByteCount, @Nullable Snapshot base) throws IOException {
    this.transferByteCount = transferByteCount;
    this.base = base;
    pinBase(null);
    if (base == null) {
      // A whole copy can take hours, and needs no base.
      cleanup.deleteReplaced();
      wholeCopyBytes = target.byteCount() + transferByteCount;
    }
    // The new file starts as a copy of the base. A wait for the space must pin no withdrawn rows.
    capacity.reserveBytes(
        target.owner(), Math.max(target.byteCount(), getBaseByteCount()) + transferByteCount);
    pinBase(base);
  }

  /**
   * The wait can last hours, so neither the base nor the transfer may keep withdrawn rows for it.
   */
  @Override
  public void checkWait(boolean hasTimedOut) {
    pinBase(null);
    if (hasTimedOut && isReplaced) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "the snapshot was replaced while the mirror built another");
    }
  }

  @Override
  public long beginBuild() {
    pinBase(base);
    long reservedBytes =
        capacity.extendReservation(
            target.owner(),
            transferByteCount
                + getBaseByteCount()
                + MAX_GROWTH_FACTOR * target.byteCount()
                + MIN_GROWTH_BYTES);
    if (base == null) {
      // If this build does not fit, it is repeated only with a quarter more space.
      wholeCopyBytes = reservedBytes + reservedBytes / 4;
    }
    return reservedBytes - transferByteCount;
  }

  @Override
  public void endTransfer() {
    pinBase(null);
  }

  /**
   * After {@code TOO_LARGE}, returns the space that a whole copy needs, or 0 if that is unknown.
   */
  long getWholeCopyBytes() {
    return wholeCopyBytes;
  }

  boolean isReplaced() {
    return isReplaced;
  }

  /** Returns whether a diff is being downloaded or built. Thread-safe. */
  boolean isApplyingDiff() {
    return isApplyingDiff;
  }

  /**
   * Cancels the fetch if no later one can use its result. Thread-safe.
   *
   * @param currentId the snapshot that this mirror must hold at {@code currentVersion}, or 0
   */
  synchronized void handleManifest(long currentVersion, long currentId) {
    isReplaced = currentVersion >= manifestVersion && currentId != target.snapshotId();
    if (isReplaced && currentId == 0 && thread != null) {
      thread.interrupt();
    }
  }

  @Override
  public synchronized void close() {
    thread = null;
    pinBase(null);
  }

  private void pinBase(@Nullable Snapshot pinned) {
    retention.pinSnapshot(pinned == null ? 0 : pinned.getId());
    isApplyingDiff = pinned != null;
  }

  private long getBaseByteCount() {
    return base == null ? 0 : base.getByteCount();
  }
}
