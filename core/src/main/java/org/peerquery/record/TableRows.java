package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.wire.PackedValues;

/** One table's rows in a {@link RecordSet}. Packed ones are decoded on first use. Thread-safe. */
final class TableRows {
  /** More rows get a hash index for each column that a join reads. */
  private static final int MAX_SCANNED_ROW_COUNT = 12;

  private final int tableIndex;
  private final int rowCount;
  private final @Nullable Map<Integer, Map<Object, List<Row>>> indexes;
  private volatile @Nullable List<ByteString> packedRows;
  private volatile @Nullable List<Row> rows;

  private TableRows(int tableIndex, int rowCount, @Nullable List<ByteString> packedRows) {
    this.tableIndex = tableIndex;
    this.rowCount = rowCount;
    this.packedRows = packedRows;
    indexes = rowCount > MAX_SCANNED_ROW_COUNT ? new ConcurrentHashMap<>(2) : null;
  }

  static TableRows ofRows(int tableIndex, Collection<Row> rows) {
    TableRows table = new TableRows(tableIndex, rows.size(), null);
    table.rows = new ArrayList<>(rows);
    return table;
  }

  static TableRows ofPackedRows(int tableIndex, List<ByteString> packedRows) {
    return new TableRows(tableIndex, packedRows.size(), packedRows);
  }

  int getTableIndex() {
    return tableIndex;
  }

  int getRowCount() {
    return rowCount;
  }

  List<ByteString> listPackedRows() {
    List<ByteString> packed = packedRows;
    if (packed == null) {
      packed = getRows().stream().map(PackedValues::packRow).toList();
      packedRows = packed;
    }
    return packed;
  }

  /** Returns a list not to be modified. */
  List<Row> getRows() {
    List<Row> decoded = rows;
    if (decoded == null) {
      decoded = new ArrayList<>(rowCount);
      for (int index = 0; index < rowCount; index++) {
        decoded.add(PackedValues.unpackRow(Objects.requireNonNull(packedRows).get(index)));
      }
      rows = decoded;
    }
    return decoded;
  }

  /** Returns at least the rows that have {@code key} in {@code column}. */
  List<Row> findCandidateRows(int column, Object key) {
    if (indexes == null) {
      return getRows();
    }
    Map<Object, List<Row>> index = indexes.get(column);
    if (index == null) {
      index = indexes.computeIfAbsent(column, this::buildIndex);
    }
    return index.getOrDefault(key, List.of());
  }

  private Map<Object, List<Row>> buildIndex(int column) {
    Map<Object, List<Row>> index = HashMap.newHashMap(rowCount);
    for (Row row : getRows()) {
      Object key = row.get(column);
      if (key != null) {
        index.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
      }
    }
    return index;
  }
}
