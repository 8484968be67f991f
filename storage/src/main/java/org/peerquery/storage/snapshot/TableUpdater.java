package org.peerquery.storage.snapshot;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.connector.sqlite.SqliteStatement;

/**
 * Applies the part of a small diff for one table with SQL. An inserted row takes the id of a
 * deleted one that it resembles, so that only the index entries of its changed cells and words are
 * written. Any such pairing gives the same rows. Used once.
 */
final class TableUpdater {
  /** Changes are sorted in batches, so that each page and block of hashes is written once. */
  private static final int BATCH_BYTES = 4 << 20;

  private static final int CELL_OVERHEAD_BYTES = 32;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Change(long rowId, @Nullable Object[] cells, RowHash hash) {}

  private final StoreConnection connection;
  private final int tableIndex;
  private final String name;
  private final String selectSql;
  private final List<ValueType> types;
  private final List<Integer> recordKey;
  private final DiffFile diff;
  private final RowHashTable hashes;
  private final @Nullable WordIndex words;
  private final TableDigest digest;
  private final List<Integer> longTextColumns;
  private final List<Change> batch = new ArrayList<>();
  private long batchBytes;
  private long lastRowId;

  TableUpdater(
      StoreConnection connection,
      DiffFile diff,
      int tableIndex,
      SnapshotProto.SnapshotMetadata.Table base) {
    this.connection = connection;
    this.diff = diff;
    this.tableIndex = tableIndex;
    name = StoreSchema.formatTableName(tableIndex);
    types = StoreSchema.listTypes(diff.getLayout(), tableIndex);
    recordKey = diff.getLayout().tables().get(tableIndex).getRecordKey();
    selectSql = StoredRows.formatSelect(tableIndex, types) + " WHERE id = ?";
    hashes = new RowHashTable(connection, tableIndex);
    List<Integer> textColumns = StoreSchema.listTextColumns(types);
    words = textColumns.isEmpty() ? null : new WordIndex(connection, tableIndex, textColumns);
    digest = new TableDigest(base);
    longTextColumns = base.getLongTextColumnsList();
  }

  /** Reports one unit of work for each inserted or deleted row. Clears {@code deletedRowIds}. */
  SnapshotProto.SnapshotMetadata.Table applyDiff(BitSet deletedRowIds, LongConsumer workListener)
      throws IOException, SQLException {
    if (words != null) {
      words.beginUpdate();
    }
    lastRowId = connection.queryNumber("SELECT max(id) FROM " + name);
    RowIdTable candidates = indexSignatures(deletedRowIds);
    StoredRows.ofDiff(diff, tableIndex)
        .visitRows(
            (cells, hash) -> {
              long rowId = takeReplacedRow(cells, candidates, deletedRowIds);
              addChange(new Change(rowId != 0 ? rowId : ++lastRowId, cells, hash));
              workListener.accept(rowId != 0 ? 2 : 1);
            },
            Long.MAX_VALUE);
    writeBatch();
    for (int id = deletedRowIds.nextSetBit(0); id >= 0; id = deletedRowIds.nextSetBit(id + 1)) {
      writeRow(id, null, null);
      workListener.accept(1);
    }
    hashes.flushBlock();
    if (words != null) {
      words.finishUpdate();
    }
    return digest.toProto().addAllLongTextColumns(longTextColumns).build();
  }

  private RowIdTable indexSignatures(BitSet rowIds) throws SQLException {
    long rowCount = diff.getCounts(tableIndex).getInsertedCount() == 0 ? 0 : rowIds.cardinality();
    RowIdTable table =
        new RowIdTable(
            rowCount * (recordKey.isEmpty() ? types.size() : 1), MemoryBudget.PUBLISH.getBytes());
    for (int id = rowIds.nextSetBit(0);
        id >= 0 && !table.isFull();
        id = rowIds.nextSetBit(id + 1)) {
      for (long signature : computeSignatures(Objects.requireNonNull(readRow(id)))) {
        table.addRow(signature, id);
      }
    }
    return table;
  }

  /** Returns the id of a deleted row with a signature of {@code cells}, or 0. */
  private long takeReplacedRow(
      @Nullable Object[] cells, RowIdTable candidates, BitSet deletedRowIds) throws SQLException {
    for (long signature : computeSignatures(cells)) {
      int rowId = candidates.findRow(signature, deletedRowIds::get);
      if (rowId != 0) {
        deletedRowIds.clear(rowId);
        return rowId;
      }
    }
    return 0;
  }

  /** Returns a hash of the record key. Without one, returns each hash of all cells but one. */
  private long[] computeSignatures(@Nullable Object[] cells) {
    long[] cellHashes = new long[cells.length];
    Arrays.setAll(
        cellHashes,
        column ->
            Hashing.wyhashFinal4()
                .hashLongLongToLong(column, Arrays.deepHashCode(new Object[] {cells[column]})));
    if (!recordKey.isEmpty()) {
      return new long[] {recordKey.stream().mapToLong(column -> cellHashes[column]).sum()};
    }
    long sum = Arrays.stream(cellHashes).sum();
    return Arrays.stream(cellHashes).map(cellHash -> sum - cellHash).toArray();
  }

  private void addChange(Change change) throws SQLException {
    batch.add(change);
    for (Object cell : change.cells()) {
      batchBytes += CELL_OVERHEAD_BYTES + (cell instanceof byte[] text ? text.length : 0);
    }
    if (batchBytes >= BATCH_BYTES) {
      writeBatch();
    }
  }

  private void writeBatch() throws SQLException {
    batch.sort(Comparator.comparingLong(Change::rowId));
    for (Change change : batch) {
      writeRow(change.rowId(), change.cells(), change.hash());
    }
    batch.clear();
    batchBytes = 0;
  }

  /** Inserts or replaces a row, or deletes it if {@code cells} and {@code hash} are null. */
  private void writeRow(long rowId, @Nullable Object @Nullable [] cells, @Nullable RowHash hash)
      throws SQLException {
    RowHash oldHash = hashes.findHash(rowId);
    @Nullable Object[] oldCells = oldHash == null ? null : readRow(rowId);
    if (oldHash != null) {
      digest.removeRow(oldHash);
    }
    if (hash != null) {
      digest.addRow(hash);
    }
    hashes.putHash(rowId, hash);
    if (words != null) {
      words.updateRow(rowId, oldCells, cells);
    }
    if (cells == null) {
      connection.executeUpdate("DELETE FROM " + name + " WHERE id = ?", rowId);
    } else if (oldCells == null) {
      @Nullable Object[] parameters = new Object[cells.length + 1];
      Arrays.setAll(
          parameters,
          index -> index == 0 ? (Object) rowId : StoredCells.decodeText(cells[index - 1]));
      connection.executeUpdate(
          "INSERT INTO " + name + " VALUES (?" + ", ?".repeat(cells.length) + ")", parameters);
    } else {
      for (int column = 0; column < cells.length; column++) {
        if (!Objects.deepEquals(oldCells[column], cells[column])) {
          connection.executeUpdate(
              "UPDATE "
                  + name
                  + " SET "
                  + StoreSchema.formatColumnName(column)
                  + " = ? WHERE id = ?",
              StoredCells.decodeText(cells[column]),
              rowId);
        }
      }
    }
  }

  private @Nullable Object @Nullable [] readRow(long rowId) throws SQLException {
    try (SqliteStatement row = connection.openCursor(selectSql, rowId)) {
      return row.advanceRow() ? StoredRows.readCells(row, types) : null;
    }
  }
}
