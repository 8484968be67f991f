package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.connector.sqlite.SqliteStatement;

/** Rows of one table with their hashes. A cell is a {@link Long}, text in UTF-8, or null. */
interface StoredRows {
  interface RowVisitor {
    void visitRow(@Nullable Object[] cells, RowHash hash) throws IOException, SQLException;
  }

  /** Visits the first {@code maxRowCount} rows, and returns their count. It can be repeated. */
  long visitRows(RowVisitor visitor, long maxRowCount) throws IOException, SQLException;

  default StoredRows concatRows(StoredRows later) {
    return (visitor, maxRowCount) -> {
      long rowCount = visitRows(visitor, maxRowCount);
      return rowCount + later.visitRows(visitor, maxRowCount - rowCount);
    };
  }

  /** Returns the rows that {@code diff} inserts. */
  static StoredRows ofDiff(DiffFile diff, int tableIndex) {
    List<ValueType> types = StoreSchema.listTypes(diff.getLayout(), tableIndex);
    return (visitor, maxRowCount) -> {
      long rowCount = 0;
      diff.seekTable(tableIndex);
      for (SnapshotProto.DiffChunk chunk = diff.readChunk(tableIndex);
          chunk != null && rowCount < maxRowCount;
          chunk = diff.readChunk(tableIndex)) {
        for (int index = 0; index < chunk.getInsertedRowsCount() && rowCount < maxRowCount; ) {
          ByteString packedRow = chunk.getInsertedRows(index++);
          visitor.visitRow(StoredCells.encodeRow(packedRow, types), RowHash.hashRow(packedRow));
          rowCount++;
        }
      }
      return rowCount;
    };
  }

  /** Returns the rows of a snapshot's file in the order of their ids, without the omitted ones. */
  static StoredRows ofFile(
      StoreConnection connection, int tableIndex, List<ValueType> types, BitSet omittedRowIds) {
    return (visitor, maxRowCount) -> {
      RowHashTable hashes = new RowHashTable(connection, tableIndex);
      long rowCount = 0;
      try (SqliteStatement rows =
          connection.openCursor(formatSelect(tableIndex, types) + " ORDER BY id")) {
        while (rowCount < maxRowCount && rows.advanceRow()) {
          if (rows.readValue(types.size()) instanceof Long rowId
              && !omittedRowIds.get(Math.toIntExact(rowId))) {
            RowHash hash = hashes.findHash(rowId);
            if (hash == null) {
              throw new SQLException("the row " + rowId + " has no hash");
            }
            visitor.visitRow(readCells(rows, types), hash);
            rowCount++;
          }
        }
      }
      return rowCount;
    };
  }

  /** Selects all cells, and then the row id. */
  static String formatSelect(int tableIndex, List<ValueType> types) {
    return "SELECT %s, id FROM %s"
        .formatted(
            StoreSchema.formatColumnList(types.size()), StoreSchema.formatTableName(tableIndex));
  }

  static @Nullable Object[] readCells(SqliteStatement row, List<ValueType> types)
      throws SQLException {
    @Nullable Object[] cells = new Object[types.size()];
    for (int column = 0; column < cells.length; column++) {
      Object cell =
          types.get(column) == ValueType.TEXT ? row.readBytes(column) : row.readValue(column);
      cells[column] = cell instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : cell;
    }
    return cells;
  }
}
