package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Words;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.bulk.PageAppender;
import org.peerquery.storage.bulk.PostingSorter;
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

  /** Above this share of changed rows, loading all rows anew takes less time than updating. */
  private static final int MAX_UPDATE_PERCENT = 4;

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
    return base != null
        && base.getMetadata().getFileRevision() >= StoreSchema.SCRUBBED_REVISION
        && countChanges() * MIN_PAGES_PER_CHANGE <= PageChecksums.countPages(base.getByteCount())
        && diffByteCount * MIN_PAGES_PER_CHANGE <= base.getByteCount()
        && prefersUpdate(base);
  }

  /**
   * Fills the empty {@code file}, which the caller syncs, or deletes after a failure. Throws {@code
   * SQLITE_FULL} instead of growing it past {@code maxByteCount}.
   */
  void buildFile(Path file, long maxByteCount) throws IOException, SQLException {
    boolean isUpdate = base != null && prefersUpdate(base);
    if (isUpdate) {
      // The id is derived from the base's stored digests, so only the checksums verify its rows.
      try (PageFile source = PageFile.openFile(Objects.requireNonNull(base).getFile())) {
        source.copyPages(file);
      }
      try (StoreConnection connection = StoreConnection.openForWriting(file)) {
        updateTables(connection, file, maxByteCount);
      }
    }
    // An update can have grown the file too large to be scrubbed.
    if (!isUpdate || !PageScrubber.canScrub(Files.size(file))) {
      Files.write(file, new byte[0]);
      loadTables(file, maxByteCount);
    }
    // Also without deletions, since an overlay that deletes a row scrubs only its own pages.
    if (PageScrubber.canScrub(Files.size(file))) {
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
        updateTables(connection, file, maxByteCount);
      }
      PageScrubber.scrubPages(file, overlay.listPages());
      overlay.writeTrailer(diff.getSnapshotId());
    }
  }

  private long countChanges() {
    return IntStream.range(0, getTableCount()).mapToLong(diff::countChanges).sum();
  }

  private int getTableCount() {
    return diff.getLayout().tables().size();
  }

  /** An update keeps free pages, and leaves copies of rows that only a scrub erases. */
  private boolean prefersUpdate(Snapshot source) throws SQLException {
    if (source.isOutdated()
        || countChanges() * 100 > source.getRowCount() * MAX_UPDATE_PERCENT
        || !PageScrubber.canScrub(2 * source.getByteCount())) {
      return false;
    }
    try (StoreConnection connection = source.openConnection()) {
      return connection.queryNumber("PRAGMA freelist_count") * 3
          <= connection.queryNumber("PRAGMA page_count");
    }
  }

  /** Applies the diff to the base's pages with SQL. */
  private void updateTables(StoreConnection connection, Path file, long maxByteCount)
      throws IOException, SQLException {
    limitSize(connection, maxByteCount);
    totalWork = countChanges();
    List<SnapshotProto.SnapshotMetadata.Table> tables =
        new ArrayList<>(Objects.requireNonNull(base).getMetadata().getTablesList());
    for (int index = 0; index < getTableCount(); index++) {
      if (diff.countChanges(index) > 0) {
        TableUpdater updater = new TableUpdater(connection, diff, index, tables.get(index));
        tables.set(
            index, updater.applyDiff(findDeletedRows(connection, index, file), this::addWork));
      }
    }
    commitFile(connection, tables, /* isUpdate= */ true);
  }

  /** Writes the base's remaining rows and the inserted ones into the empty {@code file}. */
  private void loadTables(Path file, long maxByteCount) throws IOException, SQLException {
    List<TableLoader> loaders = new ArrayList<>();
    try (StoreConnection source = base == null ? null : base.openConnection()) {
      Map<String, Integer> rootPageNumbers;
      try (StoreConnection connection = StoreConnection.openForWriting(file)) {
        limitSize(connection, maxByteCount);
        for (int index = 0; index < getTableCount(); index++) {
          loaders.add(createLoader(source, index, file));
          loaders.getLast().createTables(connection);
        }
        rootPageNumbers = connection.readRootPageNumbers();
        connection.executeSql("COMMIT");
      }
      try (PageAppender pages = new PageAppender(file, PageChecksums.countPages(maxByteCount))) {
        for (TableLoader loader : loaders) {
          try (PostingSorter sorter =
              new PostingSorter(getDirectory(file), MemoryBudget.PUBLISH.getBytes())) {
            loader.loadRows(pages, rootPageNumbers, sorter, this::addWork);
          }
        }
        pages.finishFile();
      }
    }
    try (StoreConnection connection = StoreConnection.openForWriting(file)) {
      limitSize(connection, maxByteCount);
      List<SnapshotProto.SnapshotMetadata.Table> tables = new ArrayList<>();
      for (TableLoader loader : loaders) {
        tables.add(loader.finishTables(connection));
      }
      commitFile(connection, tables, /* isUpdate= */ false);
    }
  }

  /** {@code source} reads the base, if there is one. */
  private TableLoader createLoader(@Nullable StoreConnection source, int tableIndex, Path file)
      throws IOException, SQLException {
    List<ValueType> types = StoreSchema.listTypes(diff.getLayout(), tableIndex);
    SnapshotProto.DiffFooter.Table counts = diff.getCounts(tableIndex);
    long rowCount = counts.getInsertedCount() - counts.getDeletedCount();
    StoredRows rows = StoredRows.ofDiff(diff, tableIndex);
    if (source != null) {
      BitSet deletedRowIds = findDeletedRows(source, tableIndex, file);
      rows = StoredRows.ofFile(source, tableIndex, types, deletedRowIds).concatRows(rows);
      rowCount += Objects.requireNonNull(base).getMetadata().getTables(tableIndex).getRowCount();
    }
    totalWork += TableLoader.estimateWork(rowCount, types.size());
    return new TableLoader(tableIndex, types, rows);
  }

  private BitSet findDeletedRows(StoreConnection connection, int tableIndex, Path file)
      throws IOException, SQLException {
    return diff.findDeletedRows(
        tableIndex,
        new RowHashTable(connection, tableIndex),
        getDirectory(file),
        TableDiffer.DEFAULT_MAX_HASH_COUNT);
  }

  private static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  private static void limitSize(StoreConnection connection, long maxByteCount) throws SQLException {
    connection.queryNumber(
        "PRAGMA max_page_count = " + Math.max(1, PageChecksums.countPages(maxByteCount)));
  }

  private void commitFile(
      StoreConnection connection,
      List<SnapshotProto.SnapshotMetadata.Table> tables,
      boolean isUpdate)
      throws SQLException {
    SnapshotProto.SnapshotMetadata.Builder metadata =
        SnapshotProto.SnapshotMetadata.newBuilder()
            .setFormatVersion(StoreSchema.FORMAT_VERSION)
            .setFileRevision(StoreSchema.FILE_REVISION)
            .setKeepsEqualRows(diff.keepsEqualRows())
            .setPeriodRevision(diff.getPeriodRevision())
            .setTokenizerVersion(Words.VERSION)
            .setSnapshotId(diff.getSnapshotId())
            .setLayout(LayoutCodec.encodeLayout(diff.getLayout()))
            .addAllTables(tables);
    if (TableDigest.computeSnapshotId(diff.getLayout(), metadata.getTablesList())
        != diff.getSnapshotId()) {
      throw Messages.createError(
          "the rows do not hash to the snapshot id " + Snapshot.formatId(diff.getSnapshotId()));
    }
    connection.writeProperties(metadata.build(), buildSummary(connection, isUpdate));
    connection.executeSql("COMMIT");
  }

  /** The filters of a changed table are built anew, so that they keep no trace of deleted rows. */
  private DataSummary buildSummary(StoreConnection connection, boolean isUpdate)
      throws SQLException {
    SummaryBuilder summary =
        new SummaryBuilder(
            diff.getSnapshotId(),
            diff.getLayout().computeFingerprint(),
            diff.getPeriodRevision(),
            base == null ? null : base.getSummary());
    for (int tableIndex = 0; tableIndex < getTableCount(); tableIndex++) {
      List<Column> columns = diff.getLayout().tables().get(tableIndex).columns();
      for (int index = 0; index < columns.size(); index++) {
        Column column = columns.get(index);
        if (column.local()) {
          continue;
        }
        // A shared column without a filter has too many values, and is not tried again.
        if (base != null
            && isUpdate
            && !base.getLayout().getColumn(new ColumnId(tableIndex, index)).local()
            && !(diff.countChanges(tableIndex) > 0
                && summary.hasPreviousFilter(tableIndex, index))) {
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
