package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.peerquery.logic.Words;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.sqlite.ImmutableSession;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.wire.PackedValues;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Verifies a snapshot's file that has no page checksums, by reading all its rows and indexes. */
final class SnapshotContent {
  /** Returns whether a file is intact. */
  interface Verification {
    boolean verifyFile() throws IOException;
  }

  /** How the second and later of equal rows without a key enter a hash. */
  enum EqualRows {
    UNNUMBERED,
    NUMBERED,
    OMITTED
  }

  private SnapshotContent() {}

  /** Runs {@code verification} on a new thread. */
  static CompletableFuture<Boolean> submitVerification(Verification verification) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return verification.verifyFile();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().name("snapshot-verification").daemon()::start);
  }

  /** Returns whether each index matches its table, and the rows hash to the snapshot's id. */
  static boolean verifyContent(Path file, Layout layout, SnapshotProto.SnapshotMetadata metadata)
      throws IOException {
    if (Files.notExists(file)) {
      return false;
    }

    try (StoreConnection connection = StoreConnection.openForReading(file);
        Session session =
            new ImmutableSession(file, metadata.getSnapshotId(), /* verifiesPages= */ false)) {

      return connection.queryNumber(
                  "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check <> 'ok'")
              == 0
          && matchesId(session, file, layout, metadata);
    } catch (SQLException e) {
      if (StoreConnection.hasErrorCode(e, SQLiteErrorCode.SQLITE_CORRUPT)
          || StoreConnection.hasErrorCode(e, SQLiteErrorCode.SQLITE_NOTADB)) {
        return false;
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Returns whether the word indexes and the summary find each row of a file that has passed {@link
   * #verifyContent}. Those of another tokenizer cannot be verified.
   */
  static boolean verifySearchIndexes(
      Path file, Layout layout, SnapshotProto.SnapshotMetadata metadata) {
    if (!metadata.getTokenizerVersion().equals(Words.VERSION)) {
      return false;
    }
    try (StoreConnection connection = StoreConnection.openForReading(file)) {
      DataSummary summary = connection.readSummary();
      for (int tableIndex = 0; tableIndex < layout.tables().size(); tableIndex++) {
        List<Column> columns = layout.tables().get(tableIndex).columns();
        List<Integer> textColumns = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
          ValueType type = columns.get(index).type();
          if (type == ValueType.TEXT) {
            textColumns.add(index);
          }
          if (summary.hasFilter(tableIndex, index)) {
            try (Cursor values =
                connection.openCursor(StoreSchema.formatValuesQuery(tableIndex, index))) {
              if (!SummaryBuilder.verifyFilter(
                  summary, tableIndex, index, StoredCells.readValues(values, type))) {
                return false;
              }
            }
          }
        }
        if (!textColumns.isEmpty()
            && !new WordIndex(connection, tableIndex, textColumns).verifyIndex()) {
          return false;
        }
      }
      return true;
    } catch (SQLException e) {
      LoggerFactory.getLogger(SnapshotContent.class)
          .warn("Cannot verify the indexes of {}: {}", file, e.getMessage());
      return false;
    }
  }

  /** Returns the snapshot id of the rows that {@code session} reads from {@code file}. */
  static long computeId(
      Session session,
      Path file,
      Layout layout,
      SnapshotProto.SnapshotMetadata metadata,
      EqualRows equalRows)
      throws IOException, SQLException {
    session.beginSnapshot(Thread.currentThread()::isInterrupted);
    List<SnapshotProto.SnapshotMetadata.Table> tables = new ArrayList<>();
    for (PublishedTable table : StoreSchema.createSchema(layout, metadata).tables()) {
      TableDigest digest =
          new TableDigest(SnapshotProto.SnapshotMetadata.Table.getDefaultInstance());
      Table definition = layout.tables().get(table.index());
      try (RowNumberer numberer = new RowNumberer(Objects.requireNonNull(file.getParent()))) {
        TableScan.scanCells(
            session,
            table,
            cells -> {
              Row row = table.convertRow(cells);
              ByteString unnumbered = PackedValues.packRow(row);
              ByteString packed =
                  equalRows != EqualRows.UNNUMBERED && Records.lacksKey(definition, row)
                      ? numberer.numberRow(unnumbered)
                      : unnumbered;
              if (equalRows != EqualRows.OMITTED || packed.equals(unnumbered)) {
                digest.addRow(RowHash.hashRow(packed));
              }
            });
      }
      tables.add(digest.toProto().build());
    }
    return TableDigest.computeSnapshotId(layout, tables);
  }

  /** Returns true too if a row is too large for this heap, so that its hash is unknown. */
  private static boolean matchesId(
      Session session, Path file, Layout layout, SnapshotProto.SnapshotMetadata metadata)
      throws IOException, SQLException {
    try {
      // The first hash needs no temporary file, which a full disk would refuse.
      return computeId(session, file, layout, metadata, EqualRows.UNNUMBERED)
              == metadata.getSnapshotId()
          || computeId(session, file, layout, metadata, EqualRows.NUMBERED)
              == metadata.getSnapshotId();
    } catch (SQLException e) {
      if (!(e instanceof SQLiteException)
          || StoreConnection.hasErrorCode(e, SQLiteErrorCode.SQLITE_TOOBIG)) {
        return true;
      }
      throw e;
    }
  }
}
