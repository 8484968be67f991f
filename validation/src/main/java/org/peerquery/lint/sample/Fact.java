package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.Values;
import org.peerquery.reference.Key;

/** One row of the table {@code tableIndex}. A record and its images are lists of facts. */
record Fact(int tableIndex, Row row) {
  /** A non-NULL cell of a fact. */
  record Cell(ColumnId column, Object value) {}

  List<Cell> listCells() {
    List<Cell> cells = new ArrayList<>();
    for (int index = 0; index < row.size(); index++) {
      Object value = row.get(index);
      if (value != null) {
        cells.add(new Cell(new ColumnId(tableIndex, index), value));
      }
    }
    return cells;
  }

  /** Applies {@code function} to each non-NULL cell. */
  Fact mapCells(Function<Cell, @Nullable Object> function) {
    @Nullable Object[] cells = new Object[row.size()];
    listCells().forEach(cell -> cells[cell.column().columnIndex()] = function.apply(cell));
    return new Fact(tableIndex, new Row(cells));
  }

  /** Returns {@code peer.table(column = value, ...)}, without keys and row numbers. */
  String formatRow(String peer, Layout layout) {
    Table table = layout.tables().get(tableIndex);
    StringJoiner text = new StringJoiner(", ", peer + "." + table.name() + "(", ")");
    for (Cell cell : listCells()) {
      if (cell.column().columnIndex() < table.columns().size() && !(cell.value() instanceof Key)) {
        Column column = layout.getColumn(cell.column());
        if (!column.local() || layout.referencesCodeTable(column)) {
          text.add(column.name() + " = " + formatExcerpt(cell.value()));
        }
      }
    }
    return text.toString();
  }

  static String formatExcerpt(Object value) {
    int maxLength = 60;
    return Values.formatLiteral(
        value instanceof String text && text.codePointCount(0, text.length()) > maxLength
            ? text.substring(0, text.offsetByCodePoints(0, maxLength)) + "..."
            : value);
  }
}
