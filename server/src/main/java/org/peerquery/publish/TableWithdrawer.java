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

  /** Returns null unless peer.yaml has withdrawn a table of the snapshot that is in force. */
  @Nullable Layout findRemainingLayout(@Nullable Manifest manifest) {
    Layout layout =
        manifest == null || manifest.isSuspended() ? null : committer.findLayout(manifest);
    if (manifest == null || layout == null) {
      return null;
    }
    Layout remaining =
        WithdrawnTables.removeWithdrawn(layout, catalog.getConfig(), findExportedViews(manifest));
    Snapshot snapshot = store.findSnapshot(manifest.snapshotId());
    return remaining.tables().size()
            < (snapshot == null ? layout : snapshot.getLayout()).tables().size()
        ? remaining
        : null;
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
    if (base == null || layout == null) {
      return;
    }
    Snapshot source = store.findSnapshot(base.snapshotId());
    Manifest draft;
    // Without a source, the mirrors may have the only copy. They keep it, and answer no subquery
    // for the new layout.
    try {
      if (source == null && restorer.hasDiskRefusedSnapshot()) {
        throw new IOException("the state directory cannot take the snapshot");
      }
      draft =
          source == null
              ? ManifestCommitter.redraftManifest(base)
              : drafter.stageSnapshot(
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
    if (findExportedViews(base) != null) {
      draft = draft.withViewHashes(WithdrawnTables.listViewHashes(layout, catalog.getConfig()));
    }
    try {
      log.recordWithdrawal(base, draft);
    } catch (IOException e) {
      // A full disk must not keep the tables published.
      LOGGER.warn(
          "The withdrawal cannot be recorded, so it suspends the refresh: {}", e.toString());
    }
    committer.commitManifest(base, draft, layout).change().warnings().forEach(LOGGER::warn);

    LOGGER.info(
        "After the edit of peer.yaml, the snapshot keeps only the tables {} until the next publish",
        layout.tables().stream().map(Table::name).toList());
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
