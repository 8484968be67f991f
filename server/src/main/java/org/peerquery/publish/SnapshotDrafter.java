package org.peerquery.publish;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.RefreshProcess;
import org.peerquery.mirror.MirrorService;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotRetention;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes this member's next snapshot, and drafts its manifest. Used by the {@link Publisher}'s
 * thread, except for {@link #getProgress}.
 */
final class SnapshotDrafter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDrafter.class);
  private static final long LOG_INTERVAL_MILLIS = 60_000;

  private final String name;
  private final Catalog catalog;
  private final SnapshotStore store;
  private final SnapshotRetention retention;
  private final MirrorService mirrors;
  private final SnapshotGate gate;
  private final IndexPreparer indexes;
  private final BooleanSupplier isClosed;
  private volatile PublishStatus.@Nullable Progress progress;

  /** Why the last publish did not read {@code source}, if it went on without it. */
  private @Nullable String sourceProblem;

  /** How long the last export or copy took. */
  private Duration buildDuration = Duration.ZERO;

  private Deadline nextLogDeadline = Deadline.afterMillis(0);

  SnapshotDrafter(
      String name,
      Catalog catalog,
      SnapshotStore store,
      SnapshotRetention retention,
      MirrorService mirrors,
      SnapshotGate gate,
      IndexPreparer indexes,
      BooleanSupplier isClosed) {
    this.name = name;
    this.catalog = catalog;
    this.store = store;
    this.retention = retention;
    this.mirrors = mirrors;
    this.gate = gate;
    this.indexes = indexes;
    this.isClosed = isClosed;
  }

  /** Returns null unless a snapshot is being written. */
  PublishStatus.@Nullable Progress getProgress() {
    return progress;
  }

  void clearProgress() {
    progress = null;
  }

  @Nullable String getSourceProblem() {
    return sourceProblem;
  }

  /**
   * Imports the {@code source} of peer.yaml again, and returns the import's notes. If that fails, a
   * new member can still publish the catalog of its last import.
   */
  List<String> refreshSource(boolean allowsOldCatalog) {
    sourceProblem = null;
    if (catalog.getConfig().source() == null) {
      return List.of();
    }
    recordProgress(SnapshotProgress.Phase.EXPORTING, 0, 0);
    try {
      return RefreshProcess.refreshCatalog(catalog.getConfig());
    } catch (PeerQueryException e) {
      if (!allowsOldCatalog
          || isClosed.getAsBoolean()
          || !Files.exists(Catalog.resolveFile(catalog.getConfig()))) {
        throw e;
      }
      sourceProblem = "the last import was published, since " + e.getMessage();
      return List.of(sourceProblem);
    }
  }

  /** {@code hasCommand} tells whether a requested publish waits for this export. */
  Snapshot exportSnapshot(@Nullable Manifest base, BooleanSupplier hasCommand) throws IOException {
    long startNanos = System.nanoTime();
    Snapshot previous = base == null ? null : store.findSnapshot(base.snapshotId());
    recordProgress(SnapshotProgress.Phase.EXPORTING, 0, 0);
    Snapshot snapshot = store.exportSnapshot(catalog, previous, this::recordProgress);
    buildDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    if (previous == null) {
      snapshot.runWarmUp();
    } else if (!snapshot.equals(previous)) {
      indexes.prepareIndexes(() -> snapshot.rebuildIndexes(previous), buildDuration, hasCommand);
    }
    return snapshot;
  }

  Snapshot copyTables(Snapshot source, Layout layout) throws IOException {
    long startNanos = System.nanoTime();
    Snapshot copy = store.copyTables(source, layout, this::recordProgress);
    buildDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    return copy;
  }

  /**
   * Keeps {@code snapshot}, which was just exported or copied, for its commit, sends it to the
   * mirrors, and returns its draft.
   */
  Manifest stageSnapshot(
      @Nullable Manifest base, Snapshot snapshot, long requestId, long exportedAtMillis)
      throws IOException {
    gate.addPublished(snapshot);
    retention.keepSnapshot(snapshot.getId(), (base == null ? 0 : base.version()) + 1);
    if (store.findSnapshot(snapshot.getId()) == null) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "the export reused a replaced snapshot, which was deleted meanwhile");
    }
    return Manifest.createDraft(
        name,
        requestId,
        snapshot.getId(),
        exportedAtMillis,
        snapshot.getByteCount(),
        mirrors.stageSnapshot(base, snapshot, buildDuration));
  }

  private void recordProgress(SnapshotProgress.Phase phase, long completedCount, long totalCount) {
    if (progress == null) {
      nextLogDeadline = Deadline.afterMillis(LOG_INTERVAL_MILLIS);
    } else if (nextLogDeadline.isExpired()) {
      nextLogDeadline = Deadline.afterMillis(LOG_INTERVAL_MILLIS);
      if (phase == SnapshotProgress.Phase.EXPORTING) {
        LOGGER.info("The publish has read {} rows", completedCount);
      } else {
        LOGGER.info(
            "The publish has written {}% of its rows and indexes",
            100 * completedCount / Math.max(1, totalCount));
      }
    }
    progress = new PublishStatus.Progress(phase, completedCount, totalCount);
  }
}
