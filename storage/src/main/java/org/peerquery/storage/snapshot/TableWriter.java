package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Row;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Applies the part of a diff for one table, and maintains that table's indexes. Used once. */
final class TableWriter {
  /** Above this share of changed rows, building the indexes anew is cheaper than updating them. */
  private static final int REBUILD_PERCENT = 5;

  /** A column whose values are longer on average is indexed by their first bytes. */
  private static final int LONG_TEXT_LENGTH = 100;

  /** Of one statement that inserts several rows. */
  private static final int MAX_PARAMETER_COUNT = 200;

  private final StoreConnection connection;
  private final int tableIndex;
  private final String name;
  private final List<ValueType> types;
  private final SnapshotProto.DiffFooter.Table counts;
  private final SnapshotProto.SnapshotMetadata.@Nullable Table base;
  private final TableDigest digest;
  private final RowHashTable hashes;
  private final @Nullable WordIndex words;
  private final boolean rebuildsIndexes;

  /** {@code base} is null if the file lacks the table. */
  TableWriter(
      StoreConnection connection,
      DiffFile diff,
      int tableIndex,
      SnapshotProto.SnapshotMetadata.@Nullable Table base,
      boolean isWordIndexOutdated) {
    this.connection = connection;
    this.tableIndex = tableIndex;
    this.name = StoreSchema.formatTableName(tableIndex);
    this.types =
        diff.getLayout().tables().get(tableIndex).columns().stream().map(Column::type).toList();
    this.counts = diff.getCounts(tableIndex);
    this.base = base;
    this.digest =
        new TableDigest(
            base != null ? base : SnapshotProto.SnapshotMetadata.Table.getDefaultInstance());
    this.hashes = new RowHashTable(connection, tableIndex);
    List<Integer> textColumns =
        IntStream.range(0, types.size())
            .filter(column -> types.get(column) == ValueType.TEXT)
            .boxed()
            .toList();
    this.words = textColumns.isEmpty() ? null : new WordIndex(connection, tableIndex, textColumns);
    this.rebuildsIndexes =
        base == null
            || isWordIndexOutdated
            || getChangeCount() * 100 > base.getRowCount() * REBUILD_PERCENT;
  }

  boolean hasChanges() {
    return getChangeCount() > 0;
  }

  boolean hasDeletions() {
    return counts.getDeletedCount() > 0;
  }

  boolean rebuildsIndexes() {
    return rebuildsIndexes;
  }

  /** Returns the sum of all that {@link #applyDiff} reports: one for each row in each pass. */
  long estimateWork() {
    long rowCount =
        (base == null ? 0 : base.getRowCount())
            + counts.getInsertedCount()
            - counts.getDeletedCount();
    return getChangeCount()
        + (rebuildsIndexes ? rowCount * (types.size() + (words == null ? 0 : 1)) : 0);
  }

  /** Deletes rows in passes of {@code maxHashCount} hashes, which one chunk can exceed. */
  SnapshotProto.SnapshotMetadata.Table applyDiff(
      DiffFile diff, Path temporaryDirectory, long maxHashCount, LongConsumer workListener)
      throws IOException, SQLException {
    if (base == null) {
      connection.executeSql(
          "CREATE TABLE %s (id INTEGER PRIMARY KEY, %s)"
              .formatted(name, StoreSchema.formatColumnList(types.size())));
      hashes.createTable();
    } else if (rebuildsIndexes) {
      dropIndexes();
    }
    WordIndex updatedWords = rebuildsIndexes ? null : words;
    if (updatedWords != null) {
      updatedWords.beginUpdate();
    }
    for (boolean hasMoreChunks = true; hasMoreChunks; ) {
      try (RowHashSet deleted = new RowHashSet(temporaryDirectory, 0)) {
        hasMoreChunks = insertRows(diff, deleted, maxHashCount, updatedWords, workListener);
        if (deleted.getSize() > 0) {
          deleteRows(deleted, updatedWords, workListener);
        }
      }
    }
    if (updatedWords != null) {
      updatedWords.finishUpdate();
    }
    SnapshotProto.SnapshotMetadata.Table.Builder table = digest.toProto();
    return table
        .addAllLongTextColumns(
            base == null || rebuildsIndexes
                ? buildIndexes(table.getRowCount(), workListener)
                : base.getLongTextColumnsList())
        .build();
  }

  private long getChangeCount() {
    return counts.getInsertedCount() + counts.getDeletedCount();
  }

  /**
   * Also collects the hashes to delete in {@code deleted}. Returns true if it stopped at {@code
   * maxHashCount} of them. A {@code packer} numbers the equal rows anew.
   */
  private boolean insertRows(
      DiffFile diff,
      RowHashSet deleted,
      long maxHashCount,
      @Nullable WordIndex updatedWords,
      LongConsumer workListener)
      throws IOException, SQLException {
    int parameterCount = types.size() + 1;
    // A word index reads each row back at once.
    int batchSize = updatedWords != null ? 1 : Math.max(1, MAX_PARAMETER_COUNT / parameterCount);
    String singleSql = formatInsertSql(1);
    String batchSql = formatInsertSql(batchSize);
    long rowId = connection.queryNumber("SELECT max(id) FROM " + name);
    for (SnapshotProto.DiffChunk chunk = diff.readChunk(tableIndex);
        chunk != null;
        chunk = deleted.getSize() < maxHashCount ? diff.readChunk(tableIndex) : null) {
      List<ByteString> rows = chunk.getInsertedRowsList();
      for (int start = 0; start < rows.size(); ) {
        int rowCount = rows.size() - start >= batchSize ? batchSize : 1;
        @Nullable Object[] parameters = new Object[rowCount * parameterCount];
        for (int index = 0; index < rowCount; index++) {
          ByteString packedRow = rows.get(start++);
          encodeRow(++rowId, PackedValues.unpackRow(packedRow), parameters, index * parameterCount);
          RowHash hash = RowHash.hashRow(packedRow);
          hashes.putHash(rowId, hash);
          digest.addRow(hash);
        }
        connection.executeUpdate(rowCount == 1 ? singleSql : batchSql, parameters);
        if (updatedWords != null) {
          updatedWords.insertRow(rowId);
        }
      }
      for (int index = 1; index < chunk.getDeletedHashesCount(); index += 2) {
        deleted.addHash(
            new RowHash(chunk.getDeletedHashes(index - 1), chunk.getDeletedHashes(index)));
      }
      workListener.accept(chunk.getInsertedRowsCount());
    }
    hashes.flushBlock();
    return deleted.getSize() >= maxHashCount;
  }

  private void deleteRows(
      RowHashSet deleted, @Nullable WordIndex updatedWords, LongConsumer workListener)
      throws IOException, SQLException {
    String deleteSql = "DELETE FROM " + name + " WHERE id = ?";
    hashes.visitRows(
        (rowId, hash) -> {
          if (!deleted.containsHash(hash)) {
            return false;
          }
          if (updatedWords != null) {
            updatedWords.deleteRow(rowId);
          }
          connection.executeUpdate(deleteSql, rowId);
          digest.removeRow(hash);
          workListener.accept(1);
          return true;
        });
  }

  private String formatInsertSql(int rowCount) {
    String values = "(?" + ", ?".repeat(types.size()) + ")";
    return "INSERT INTO "
        + name
        + " VALUES "
        + String.join(", ", Collections.nCopies(rowCount, values));
  }

  /** Sets the elements of {@code cells} from {@code offset} on. */
  private void encodeRow(long rowId, Row row, @Nullable Object[] cells, int offset) {
    if (row.size() != types.size()) {
      throw Messages.createError("a row has " + row.size() + " cells, not " + types.size());
    }
    cells[offset] = rowId;
    for (int column = 0; column < row.size(); column++) {
      Object value = row.get(column);
      Object cell = value == null ? null : StoredCells.encodeValue(value, types.get(column));
      if (value != null && cell == null) {
        throw Messages.createError("a cell is not of the type " + types.get(column));
      }
      cells[offset + column + 1] = cell;
    }
  }

  private void dropIndexes() throws SQLException {
    if (words != null) {
      words.dropIndex();
    }
    for (int column = 0; column < types.size(); column++) {
      connection.executeSql("DROP INDEX " + formatIndexName(column));
    }
  }

  /** Returns the long text columns. */
  private List<Integer> buildIndexes(long rowCount, LongConsumer workListener) throws SQLException {
    List<Integer> longTextColumns =
        words == null ? List.of() : words.buildIndex(LONG_TEXT_LENGTH, workListener);
    for (int column = 0; column < types.size(); column++) {
      connection.executeSql(
          "CREATE INDEX %1$s ON %2$s (%3$s) WHERE %3$s IS NOT NULL"
              .formatted(
                  formatIndexName(column),
                  name,
                  StoreSchema.formatIndexKey(
                      StoreSchema.formatColumnName(column),
                      types.get(column),
                      longTextColumns.contains(column))));
      workListener.accept(rowCount);
    }
    return longTextColumns;
  }

  private String formatIndexName(int column) {
    return name + "_" + StoreSchema.formatColumnName(column);
  }
}
