package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/**
 * The stored rows that one fetch has returned, as a small database. A cell outside the fetch's
 * shape is NULL. Thread-safe.
 */
public final class RecordSet {
  private static final int BASE_BYTES = 96;
  private static final int TABLE_BYTES = 48;

  /** A table with more rows gets a hash index for each column that a join reads. */
  private static final int MAX_SCANNED_ROW_COUNT = 12;

  private static final int INDEX_BYTES_PER_ROW = 80;

  private static final class TableRows {
    final int tableIndex;
    final List<Row> rows;
    final @Nullable Map<Integer, Map<Object, List<Row>>> indexes;

    TableRows(int tableIndex, Collection<Row> rows) {
      this.tableIndex = tableIndex;
      this.rows = List.copyOf(rows);
      indexes = rows.size() > MAX_SCANNED_ROW_COUNT ? new ConcurrentHashMap<>(2) : null;
    }

    Map<Object, List<Row>> buildIndex(int column) {
      Map<Object, List<Row>> index = new HashMap<>();
      for (Row row : rows) {
        Object key = row.get(column);
        if (key != null) {
          index.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
        }
      }
      return index;
    }
  }

  private final BitSet shape;
  private final TableRows[] tables;

  RecordSet(BitSet shape, Map<Integer, ? extends Collection<Row>> rowsByTable) {
    this.shape = shape;
    tables =
        rowsByTable.entrySet().stream()
            .map(entry -> new TableRows(entry.getKey(), entry.getValue()))
            .toArray(TableRows[]::new);
  }

  /** Estimates the heap use, given that of a row. */
  public long estimateBytes(ToLongFunction<Row> rowBytes) {
    long bytes = BASE_BYTES;
    for (TableRows table : tables) {
      bytes +=
          TABLE_BYTES
              + (table.indexes == null ? 0L : INDEX_BYTES_PER_ROW * (long) table.rows.size());
      for (Row row : table.rows) {
        bytes += rowBytes.applyAsLong(row);
      }
    }
    return bytes;
  }

  /** A locator without an anchor row has no record in any shape. */
  boolean includesShape(BitSet needed) {
    for (int id = needed.nextSetBit(0);
        id >= 0 && tables.length > 0;
        id = needed.nextSetBit(id + 1)) {
      if (!shape.get(id)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a set not to be modified. */
  BitSet getShape() {
    return shape;
  }

  List<Row> getRows(int tableIndex) {
    TableRows table = findTable(tableIndex);
    return table == null ? List.of() : table.rows;
  }

  /** Returns at least the rows that have {@code key} in {@code column}. */
  List<Row> findCandidateRows(int tableIndex, int column, Object key) {
    TableRows table = findTable(tableIndex);
    if (table == null || table.indexes == null) {
      return table == null ? List.of() : table.rows;
    }
    Map<Object, List<Row>> index = table.indexes.get(column);
    if (index == null) {
      index = table.indexes.computeIfAbsent(column, table::buildIndex);
    }
    return index.getOrDefault(key, List.of());
  }

  private @Nullable TableRows findTable(int tableIndex) {
    for (TableRows table : tables) {
      if (table.tableIndex == tableIndex) {
        return table;
      }
    }
    return null;
  }
}
