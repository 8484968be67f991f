package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Words;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.sqlite.OverlayWriter;
import org.peerquery.storage.connector.sqlite.PageChecksums;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.wire.LayoutCodec;
import org.peerquery.wire.Messages;

/** Writes the file of the snapshot that a diff leads to. Used once. */
final class SnapshotBuilder {
  /**
   * An inserted or deleted row changes about four pages, and the merge of an overlay writes them
   * again.
   */
  private static final int MIN_PAGES_PER_CHANGE = 8;

  private final DiffFile diff;
  private final @Nullable Snapshot base;
  private final SnapshotProgress progress;
  private long completedWork;
  private long totalWork;

  SnapshotBuilder(DiffFile diff, @Nullable Snapshot base, SnapshotProgress progress) {
    if (base != null && !StoreSchema.hasSameColumns(base.getLayout(), diff.getLayout())) {
      throw Messages.createError("the diff has other columns than its base");
    }
    this.diff = diff;
    this.base = base;
    this.progress = progress;
  }

  /** Returns whether {@link #buildOverlay} can be used, and probably writes less than a copy. */
  boolean prefersOverlay(long diffByteCount) throws SQLException {
    if (base == null
        || base.isOutdated()
        || base.getMetadata().getFileRevision() < StoreSchema.FILE_REVISION) {
      return false;
    }
    long changeCount = 0;
    for (int index = 0; index < diff.getLayout().tables().size(); index++) {
      changeCount +=
          diff.getCounts(index).getInsertedCount() + diff.getCounts(index).getDeletedCount();
    }
    long pageCount = PageChecksums.countPages(base.getByteCount());
    try (StoreConnection connection = StoreConnection.openVerified(base.getFile())) {
      return changeCount * MIN_PAGES_PER_CHANGE <= pageCount
          && diffByteCount * MIN_PAGES_PER_CHANGE <= base.getByteCount()
          && 2 * pageCount < PageScrubber.MAX_PAGE_COUNT
          && !hasManyFreePages(connection);
    }
  }

  /**
   * Fills the empty {@code file}, which the caller syncs, or deletes after a failure. Throws {@code
   * SQLITE_FULL} instead of growing it past {@code maxByteCount}.
   */
  void buildFile(Path file, long maxByteCount) throws IOException, SQLException {
    if (base != null) {
      // The id is derived from the base's stored digests, so only the checksums verify its rows.
      try (PageFile source = PageFile.openFile(base.getFile())) {
        source.copyPages(file);
      }
    }
    boolean canBeScrubbed;
    try (StoreConnection connection = StoreConnection.openForWriting(file)) {
      boolean hasDeletions = applyDiff(connection, file, maxByteCount);
      if (hasManyFreePages(connection) || (hasDeletions && !canBeScrubbed(connection))) {
        connection.executeSql("VACUUM");
      }
      canBeScrubbed = canBeScrubbed(connection);
    }
    // Also without deletions, since an overlay that deletes a row scrubs only its own pages.
    if (canBeScrubbed) {
      PageScrubber.scrubFile(file);
    }
    PageChecksums.writeTrailer(file, diff.getSnapshotId());
  }

  /** Like {@link #buildFile}, but writes only the pages that differ from the base's base file. */
  void buildOverlay(Path file, BitSet copiedPages, long maxByteCount)
      throws IOException, SQLException {
    try (PageFile source = PageFile.openFile(Objects.requireNonNull(base).getFile());
        OverlayWriter overlay = new OverlayWriter(source, copiedPages, file)) {
      try (StoreConnection connection = StoreConnection.openForWriting(file, overlay)) {
        applyDiff(connection, file, maxByteCount);
      }
      PageScrubber.scrubPages(file, overlay.listPages());
      overlay.writeTrailer(diff.getSnapshotId());
    }
  }

  /** Commits the changes, and returns whether they delete a row. */
  private boolean applyDiff(StoreConnection connection, Path file, long maxByteCount)
      throws IOException, SQLException {
    connection.queryNumber(
        "PRAGMA max_page_count = " + Math.max(1, PageChecksums.countPages(maxByteCount)));
    List<TableWriter> writers = new ArrayList<>();
    for (int index = 0; index < diff.getLayout().tables().size(); index++) {
      writers.add(
          new TableWriter(
              connection,
              diff,
              index,
              base == null ? null : base.getMetadata().getTables(index),
              base != null && base.isOutdated()));
      totalWork += writers.getLast().estimateWork();
    }
    SnapshotProto.SnapshotMetadata.Builder metadata =
        SnapshotProto.SnapshotMetadata.newBuilder()
            .setFormatVersion(StoreSchema.FORMAT_VERSION)
            .setFileRevision(StoreSchema.FILE_REVISION)
            .setKeepsEqualRows(diff.keepsEqualRows())
            .setPeriodRevision(diff.getPeriodRevision())
            .setTokenizerVersion(Words.VERSION)
            .setSnapshotId(diff.getSnapshotId())
            .setLayout(LayoutCodec.encodeLayout(diff.getLayout()));
    for (TableWriter writer : writers) {
      metadata.addTables(
          writer.applyDiff(
              diff,
              Objects.requireNonNull(file.getParent()),
              TableDiffer.DEFAULT_MAX_HASH_COUNT,
              this::addWork));
    }
    if (TableDigest.computeSnapshotId(diff.getLayout(), metadata.getTablesList())
        != diff.getSnapshotId()) {
      throw Messages.createError(
          "the rows do not hash to the snapshot id " + Snapshot.formatId(diff.getSnapshotId()));
    }
    connection.writeProperties(metadata.build(), buildSummary(connection, writers));
    connection.executeSql("COMMIT");
    return writers.stream().anyMatch(TableWriter::hasDeletions);
  }

  private static boolean hasManyFreePages(StoreConnection connection) throws SQLException {
    return connection.queryNumber("PRAGMA freelist_count") * 3
        > connection.queryNumber("PRAGMA page_count");
  }

  private static boolean canBeScrubbed(StoreConnection connection) throws SQLException {
    return connection.queryNumber("PRAGMA page_count") < PageScrubber.MAX_PAGE_COUNT;
  }

  /** The filters of a changed table are built anew, so that they keep no trace of deleted rows. */
  private DataSummary buildSummary(StoreConnection connection, List<TableWriter> writers)
      throws SQLException {
    SummaryBuilder summary =
        new SummaryBuilder(
            diff.getSnapshotId(),
            diff.getLayout().computeFingerprint(),
            diff.getPeriodRevision(),
            base == null ? null : base.getSummary());
    for (int tableIndex = 0; tableIndex < writers.size(); tableIndex++) {
      List<Column> columns = diff.getLayout().tables().get(tableIndex).columns();
      for (int index = 0; index < columns.size(); index++) {
        Column column = columns.get(index);
        TableWriter writer = writers.get(tableIndex);
        if (column.local()) {
          continue;
        }
        // A shared column without a filter has too many values, and is not tried again.
        if (base != null
            && !writer.rebuildsIndexes()
            && !base.getLayout().getColumn(new ColumnId(tableIndex, index)).local()
            && !(writer.hasChanges() && summary.hasPreviousFilter(tableIndex, index))) {
          summary.keepFilter(tableIndex, index);
          continue;
        }
        try (Cursor values =
            connection.openCursor(StoreSchema.formatValuesQuery(tableIndex, index))) {
          summary.addFilter(tableIndex, index, StoredCells.readValues(values, column.type()));
        }
      }
    }
    return summary.buildSummary();
  }

  private void addWork(long work) {
    completedWork += work;
    progress.reportProgress(SnapshotProgress.Phase.INDEXING, completedWork, totalWork);
  }
}
