package org.peerquery.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Records;
import org.peerquery.model.Row;

/** Appends the {@link Records record cell} to each stored row of one peer. */
final class StoredRecords {
  private StoredRecords() {}

  static List<List<Row>> appendRecords(String peer, Layout layout, List<List<Row>> tables) {
    Map<ColumnId, Map<@Nullable Object, Row>> indexes = new HashMap<>();
    Records.RowFinder<RuntimeException> finder =
        (key, value) -> indexes.computeIfAbsent(key, _ -> buildIndex(tables, key)).get(value);
    List<List<Row>> extendedTables = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      List<Row> rows = new ArrayList<>();
      Records.RowNumbering numbering = Records.createNumbering();
      for (Row row : tables.get(tableIndex)) {
        @Nullable Object[] cells = row.toList().toArray(new Object[row.size() + 1]);
        cells[row.size()] =
            Records.formatPrefix(peer)
                + Records.formatRecord(layout, tableIndex, row, finder, numbering);
        rows.add(new Row(cells));
      }
      extendedTables.add(rows);
    }
    return extendedTables;
  }

  private static Map<@Nullable Object, Row> buildIndex(List<List<Row>> tables, ColumnId key) {
    Map<@Nullable Object, Row> index = new HashMap<>();
    tables.get(key.tableIndex()).forEach(row -> index.putIfAbsent(row.get(key.columnIndex()), row));
    return index;
  }
}
