package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.model.Table;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.NormalFormMonitor;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.ValueLimit;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;
import org.slf4j.LoggerFactory;

/**
 * Reads the published tables in one transaction, on one connection, and writes the diff from a base
 * snapshot. Equal rows of one record are kept once. Used once.
 */
final class SnapshotExporter {
  static final int ROWS_PER_CHECK = 1024;

  /**
   * An export and a build each hold several copies of a row. It admits one value of the largest
   * size.
   */
  private static final long MAX_ROW_BYTES =
      Math.max(ValueLimit.MAX_BYTES, MemoryBudget.EXPORTED_ROW.getBytes());

  private static final int MAX_ESTIMATED_LENGTH = 512;
  private static final int MAX_LOCK_FREE_ATTEMPTS = 2;
  private static final int MAX_ATTEMPTS_WITHOUT_COPY = 3;
  private static final int MAX_ATTEMPTS = 6;
  private static final long LOCK_TIMEOUT_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 50;

  /** An SQLite writer in a rollback journal mode waits for this long before the export restarts. */
  private static final long MAX_WRITER_WAIT_MILLIS = 2000;

  /** The committed state that an export has read, and the snapshot that holds it. */
  record ExportedState(Schema schema, long stateId, long snapshotId) {}

  private final Catalog catalog;
  private final @Nullable Snapshot base;
  private final SnapshotProgress progress;
  private final Path diffFile;
  private long rowCount;
  private long lookupRowCount;
  private long resumeNanos;
  private @Nullable Deadline writerDeadline;

  /** The temporary file for a copy of an SQLite database, or null if there is none. */
  private @Nullable Path copyFile;

  SnapshotExporter(
      Catalog catalog, @Nullable Snapshot base, Path diffFile, SnapshotProgress progress) {
    this.catalog = catalog;
    this.base = base;
    this.diffFile = diffFile;
    this.progress = progress;
  }

  /**
   * Reads only the volatile tables if the database is still in the {@code previous} state, and that
   * is the base's. Throws {@code DATABASE_ERROR} if the database cannot be read.
   */
  ExportedState exportDiff(@Nullable ExportedState previous) throws IOException {
    Deadline lockDeadline = null;
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      for (int attemptCount = 0; ; ) {
        try {
          if (attemptCount >= MAX_LOCK_FREE_ATTEMPTS) {
            session.preferLocks();
          }
          return exportState(session, previous, attemptCount >= MAX_ATTEMPTS_WITHOUT_COPY);
        } catch (SQLException e) {
          if (session.isLockConflict(e)) {
            lockDeadline =
                lockDeadline != null ? lockDeadline : Deadline.afterMillis(LOCK_TIMEOUT_MILLIS);
            if (lockDeadline.isExpired()) {
              throw e;
            }
          } else if (!(e instanceof Session.RewrittenException || session.isCausedByWriter(e))) {
            throw e;
          } else if (++attemptCount == MAX_ATTEMPTS) {
            throw new SQLException(
                "writers interrupted the export %d times. %s"
                    .formatted(
                        MAX_ATTEMPTS,
                        session.isEmbedded()
                            ? "Switch the file to WAL mode with `PRAGMA journal_mode = WAL`"
                            : "Publish while no table is replaced, and no table without transactions is written"),
                e);
          } else {
            lockDeadline = null;
          }
          session.close();
          sleepNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
        }
      }
    } catch (SQLException e) {
      throw Catalog.createReadError(catalog.getConfig(), e);
    } finally {
      deleteCopy();
    }
  }

  /** Copying a file blocks its writers much more briefly than reading its rows. */
  private void detachSnapshot(Session session) throws IOException, SQLException {
    deleteCopy();
    copyFile = SnapshotStore.createTemporaryFile(Objects.requireNonNull(diffFile.getParent()));
    try {
      session.detachSnapshot(copyFile);
    } catch (IOException e) {
      LoggerFactory.getLogger(SnapshotExporter.class)
          .warn(
              "Cannot copy the database to {}, so the export keeps its lock: {}",
              copyFile,
              e.toString());
      deleteCopy();
    }
  }

  private void deleteCopy() throws IOException {
    if (copyFile != null) {
      Files.deleteIfExists(copyFile);
      copyFile = null;
    }
  }

  private ExportedState exportState(
      Session session, @Nullable ExportedState previous, boolean copiesFile)
      throws IOException, SQLException {
    rowCount = 0;
    writerDeadline = null;
    resumeNanos = System.nanoTime();
    long digest = session.beginSnapshot(Thread.currentThread()::isInterrupted);
    if (copiesFile && session.isEmbedded()) {
      detachSnapshot(session);
    }
    Schema schema = catalog.resolveSchema(session, digest);
    // This can replace the transaction, so the code rows are compared again.
    session.prepareScans(schema.tables());
    long stateId = session.getStateId();
    if (!catalog.matchesCodeRows(schema, session)
        || !catalog.verifyKeys(schema, session, schema.tables())) {
      throw new Session.RewrittenException();
    }
    Layout layout = Snapshot.toSnapshotLayout(schema.layout());
    Snapshot usedBase =
        base != null && StoreSchema.hasSameColumns(base.getLayout(), layout) ? base : null;
    boolean isUnchanged =
        usedBase != null
            && Files.exists(usedBase.getFile())
            && new ExportedState(schema, stateId, usedBase.getId()).equals(previous);
    NormalFormMonitor monitor =
        catalog.createNormalFormMonitor(schema, session, () -> checkLookup(session));
    try (DiffWriter diff = new DiffWriter(diffFile)) {
      List<SnapshotProto.SnapshotMetadata.Table> tables = new ArrayList<>();
      for (PublishedTable table : schema.tables()) {
        tables.add(
            usedBase != null && isUnchanged && !table.isVolatile()
                ? usedBase.getMetadata().getTables(table.index())
                : exportTable(session, monitor, table, layout, usedBase, diff));
        diff.finishTable();
      }
      if (session.getStateId() != stateId) {
        throw new Session.RewrittenException();
      }
      session.checkSnapshot();
      long snapshotId = TableDigest.computeSnapshotId(layout, tables);
      diff.writeFooter(
          usedBase == null ? DiffFile.NO_BASE : usedBase.getId(),
          snapshotId,
          layout,
          /* keepsEqualRows= */ true,
          Messages.PERIOD_REVISION);
      return new ExportedState(schema, stateId, snapshotId);
    }
  }

  private SnapshotProto.SnapshotMetadata.Table exportTable(
      Session session,
      NormalFormMonitor monitor,
      PublishedTable table,
      Layout layout,
      @Nullable Snapshot usedBase,
      DiffWriter diff)
      throws IOException, SQLException {
    Path directory = Objects.requireNonNull(diffFile.getParent());
    Table definition = layout.tables().get(table.index());
    try (StoreConnection connection = usedBase == null ? null : usedBase.openConnection();
        TableDiffer differ =
            new TableDiffer(
                connection == null ? null : new RowHashTable(connection, table.index()),
                usedBase == null
                    ? SnapshotProto.SnapshotMetadata.Table.getDefaultInstance()
                    : usedBase.getMetadata().getTables(table.index()),
                diff,
                directory,
                TableDiffer.DEFAULT_MAX_HASH_COUNT)) {
      TableScan.scanCells(
          session,
          table,
          cells -> {
            SubqueryPriority.yieldToSubqueries();
            monitor.addRow(table, column -> cells[column]);
            Row row = table.convertRow(cells);
            differ.addRow(packRow(table, row), Records.lacksKey(definition, row));
            if (++rowCount % ROWS_PER_CHECK == 0) {
              checkSession(session);
            }
          });
      monitor.verifyKeys();
      return differ.finishTable(() -> checkSession(session));
    }
  }

  /** Applies {@link #checkSession} to the rows that a {@link NormalFormMonitor} looks up. */
  private void checkLookup(Session session) throws SQLException {
    try {
      if (++lookupRowCount % ROWS_PER_CHECK == 0) {
        checkSession(session);
      }
    } catch (InterruptedIOException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  private static ByteString packRow(PublishedTable table, Row row) {
    long length = 0;
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) instanceof String text) {
        // The exact size of each short text took 8% of an export.
        length +=
            text.length() < MAX_ESTIMATED_LENGTH
                ? text.length()
                : CodedOutputStream.computeStringSizeNoTag(text);
      }
    }
    if (length > MAX_ROW_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "a row with the columns %s has %d bytes, and the limit is %d; publish a view without it, or raise -Xmx"
              .formatted(
                  table.columns().stream().map(column -> column.stored().name()).toList(),
                  length,
                  MAX_ROW_BYTES));
    }
    return PackedValues.packRow(row);
  }

  /** Ends an attempt that is already invalid or delays a writer, and applies the load limit. */
  private void checkSession(Session session) throws SQLException, InterruptedIOException {
    progress.reportProgress(
        SnapshotProgress.Phase.EXPORTING, rowCount, base == null ? 0 : base.getRowCount());
    if (session.isEmbedded()) {
      session.checkSnapshot();
      if (!session.isBlockingWriter()) {
        writerDeadline = null;
      } else if (writerDeadline == null) {
        writerDeadline = Deadline.afterMillis(MAX_WRITER_WAIT_MILLIS);
      } else if (writerDeadline.isExpired()) {
        throw new Session.RewrittenException();
      }
    }
    int busyPercent = catalog.getConfig().loadLimit().busyPercent();
    sleepNanos((System.nanoTime() - resumeNanos) * (100 - busyPercent) / busyPercent);
    resumeNanos = System.nanoTime();
  }

  private static void sleepNanos(long nanos) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.sleep(nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the export was cancelled");
    }
  }
}
