package org.peerquery.publish;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.Table;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from the snapshot in force the tables that peer.yaml no longer publishes, without reading
 * the database. Used by the {@link Publisher}'s thread.
 *
 * <p>{@link #saveWithdrawal} commits the same file with the smaller layout, which no mirror or
 * cache answers for. {@link #runWithdrawal} then copies the remaining tables, so that they are
 * served again and the others are erased.
 */
final class TableWithdrawer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableWithdrawer.class);
  private static final long WITHDRAWAL_RETRY_MILLIS = 10_000;

  private final Catalog catalog;
  private final SnapshotStore store;
  private final PublishLog log;
  private final ManifestCommitter committer;
  private final SnapshotDrafter drafter;
  private final SnapshotRestorer restorer;
  private final BooleanSupplier isClosed;

  /** Null unless the last withdrawal has failed. */
  private @Nullable Deadline withdrawalRetry;

  /** The snapshot that {@link #saveWithdrawal} has committed with fewer tables, or 0. */
  private long reducedSnapshotId;

  TableWithdrawer(
      Catalog catalog,
      SnapshotStore store,
      PublishLog log,
      ManifestCommitter committer,
      SnapshotDrafter drafter,
      SnapshotRestorer restorer,
      BooleanSupplier isClosed) {
    this.catalog = catalog;
    this.store = store;
    this.log = log;
    this.committer = committer;
    this.drafter = drafter;
    this.restorer = restorer;
    this.isClosed = isClosed;
  }

  boolean hasFailed() {
    return withdrawalRetry != null;
  }

  /** Returns false during the pause after a failure. */
  boolean mayRun() {
    return withdrawalRetry == null || withdrawalRetry.isExpired();
  }

  /** Returns whether the layout of {@code manifest} has a table that peer.yaml has withdrawn. */
  boolean hasUnsavedWithdrawal(@Nullable Manifest manifest) {
    Layout remaining = findRemainingLayout(manifest);
    Layout saved = manifest == null ? null : committer.findLayout(manifest);
    return remaining != null && saved != null && remaining.tables().size() < saved.tables().size();
  }

  /** Returns whether the file of {@code manifest} has a table that peer.yaml has withdrawn. */
  boolean needsCopy(@Nullable Manifest manifest) {
    Layout remaining = findRemainingLayout(manifest);
    if (manifest == null || remaining == null) {
      return false;
    }
    Snapshot snapshot = store.findSnapshot(manifest.snapshotId());
    // The mirrors may have the only copy, which they keep unless this disk cannot take it.
    return snapshot == null
        ? manifest.snapshotId() == reducedSnapshotId && restorer.hasDiskRefusedSnapshot()
        : remaining.tables().size() < snapshot.getLayout().tables().size();
  }

  /** Returns null if no snapshot is in force, or its layout is unknown. */
  private @Nullable Layout findRemainingLayout(@Nullable Manifest manifest) {
    Layout layout =
        manifest == null || manifest.isSuspended() ? null : committer.findLayout(manifest);
    return manifest == null || layout == null
        ? null
        : WithdrawnTables.removeWithdrawn(layout, catalog.getConfig(), findExportedViews(manifest));
  }

  /** Commits the layout without the withdrawn tables. It reads and writes no snapshot. */
  void saveWithdrawal() {
    Manifest base = committer.readManifest();
    committer.readSavedLayout(base);
    Layout layout = findRemainingLayout(base);
    if (base != null && layout != null && hasUnsavedWithdrawal(base)) {
      reducedSnapshotId = base.snapshotId();
      commitWithdrawal(base, ManifestCommitter.redraftManifest(base), layout);
      LOGGER.info(
          "After the edit of peer.yaml, the snapshot keeps only the tables {} until the next publish",
          layout.tables().stream().map(Table::name).toList());
    }
  }

  void runWithdrawal() {
    long startNanos = System.nanoTime();
    try {
      withdrawTables();
      withdrawalRetry = null;
    } catch (IOException | RuntimeException e) {
      if (withdrawalRetry == null && !isClosed.getAsBoolean()) {
        LOGGER.warn(
            "Withdrawing the tables that peer.yaml no longer has failed, and is retried: {}",
            e.toString());
      }
      withdrawalRetry =
          Deadline.afterMillis(
              WITHDRAWAL_RETRY_MILLIS
                  + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
    drafter.clearProgress();
  }

  /** Commits a copy of the snapshot without the withdrawn tables, which publishes no new row. */
  private void withdrawTables() throws IOException {
    Manifest base = committer.readManifest();
    committer.readSavedLayout(base);
    Layout layout = findRemainingLayout(base);
    if (base == null || layout == null || !needsCopy(base)) {
      return;
    }
    Snapshot source = store.findSnapshot(base.snapshotId());
    Manifest draft;
    try {
      if (source == null) {
        throw new IOException("the state directory cannot take the snapshot");
      }
      draft =
          drafter.stageSnapshot(
              base,
              drafter.copyTables(source, layout),
              ManifestCommitter.createRequestId(),
              base.exportedAtMillis());
    } catch (IOException e) {
      if (isClosed.getAsBoolean()) {
        throw e;
      }
      LOGGER.warn(
          "Withdrawing the whole snapshot, since its other tables cannot be copied: {}",
          e.getMessage());
      draft =
          Manifest.createDraft(
              base.member(),
              ManifestCommitter.createRequestId(),
              source == null ? ManifestCommitter.createRequestId() : source.computeSubsetId(layout),
              base.exportedAtMillis(),
              base.byteCount(),
              new MirrorSet(base.mirrors().assigned(), List.of(), base.mirrors().targetCount()));
    }
    commitWithdrawal(base, draft, layout);
  }

  private void commitWithdrawal(Manifest base, Manifest unhashedDraft, Layout layout) {
    Manifest draft =
        unhashedDraft.withViewHashes(WithdrawnTables.listViewHashes(layout, catalog.getConfig()));
    try {
      log.recordWithdrawal(base, draft);
    } catch (IOException e) {
      // A full disk must not keep the tables published.
      LOGGER.warn(
          "The withdrawal cannot be recorded, so it suspends the refresh: {}", e.toString());
    }
    committer.commitManifest(base, draft, layout).change().warnings().forEach(LOGGER::warn);
  }

  /** Returns null if nothing shows them: the log can be lost, and an old manifest has no hashes. */
  private SnapshotProto.PublishLog.@Nullable Views findExportedViews(Manifest manifest) {
    SnapshotProto.PublishLog.Views logged = log.findViews(manifest);
    Layout layout = committer.findLayout(manifest);
    SnapshotProto.PublishLog.Views views =
        logged != null || layout == null ? logged : WithdrawnTables.decodeViews(manifest, layout);
    // Release 0.2.0 recorded only a hash of peer.yaml, so after an edit each view counts as edited.
    return views == null && log.knowsConfig(manifest)
        ? WithdrawnTables.encodeDeletedViews(catalog.getAcceptedLayout(), catalog.getConfig())
        : views;
  }
}
