package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Words;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.sqlite.PageChecksums;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.wire.LayoutCodec;
import org.peerquery.wire.Messages;

/** Writes the file of the snapshot that a diff leads to. Used once. */
final class SnapshotBuilder {
  private final DiffFile diff;
  private final @Nullable Snapshot base;
  private final SnapshotProgress progress;
  private long completedWork;
  private long totalWork;

  SnapshotBuilder(DiffFile diff, @Nullable Snapshot base, SnapshotProgress progress) {
    this.diff = diff;
    this.base = base;
    this.progress = progress;
  }

  /**
   * Fills the empty {@code file}, which the caller syncs, or deletes after a failure. Throws {@code
   * SQLITE_FULL} instead of growing it past {@code maxByteCount}.
   */
  void buildFile(Path file, long maxByteCount) throws IOException, SQLException {
    if (base != null) {
      if (!StoreSchema.hasSameColumns(base.getLayout(), diff.getLayout())) {
        throw Messages.createError("the diff has other columns than its base");
      }
      Files.copy(base.getFile(), file, StandardCopyOption.REPLACE_EXISTING);
      // The id is derived from the base's stored digests, so it does not verify the copied rows.
      if (!PageChecksums.verifyPages(file)) {
        throw new IOException("the copy of " + base.getFile() + " does not match its checksum");
      }
      PageChecksums.removeTrailer(file);
    }
    boolean needsScrubbing;
    try (StoreConnection connection = StoreConnection.openForWriting(file)) {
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
      long pageCount = connection.queryNumber("PRAGMA page_count");
      needsScrubbing = writers.stream().anyMatch(TableWriter::hasDeletions);
      if (connection.queryNumber("PRAGMA freelist_count") * 3 > pageCount
          || (needsScrubbing && pageCount >= PageScrubber.MAX_PAGE_COUNT)) {
        connection.executeSql("VACUUM");
        needsScrubbing = false;
      }
    }
    if (needsScrubbing) {
      PageScrubber.scrubFile(file);
    }
    PageChecksums.writeTrailer(file, diff.getSnapshotId());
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
