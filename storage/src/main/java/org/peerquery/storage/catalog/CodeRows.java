package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.Values;
import org.peerquery.storage.connector.Session;

/** Reads the rows of a code table, which every member holds as part of the layout. */
public final class CodeRows {
  public static final int MAX_ROWS = 1000;

  /** The limit on the text of all cells of one code table. */
  public static final int MAX_CHARACTERS = 100_000;

  private static final Comparator<@Nullable Object> CELL_ORDER =
      Comparator.nullsLast(Values::compareValues);

  private CodeRows() {}

  /** Returns the rows in ascending order, or null if they exceed a limit. */
  static @Nullable List<Row> readRows(Session session, PublishedTable table) throws SQLException {
    List<Row> rows = new ArrayList<>();
    TableScan.scanCells(session, table, MAX_ROWS + 1, cells -> rows.add(table.convertRow(cells)));
    long characterCount =
        rows.stream()
            .flatMap(row -> row.toList().stream())
            .filter(Objects::nonNull)
            .mapToLong(cell -> Values.formatValue(cell).length())
            .sum();
    return rows.size() > MAX_ROWS || characterCount > MAX_CHARACTERS
        ? null
        : rows.stream().sorted(CodeRows::compareRows).toList();
  }

  /** Returns whether the snapshot of {@code session} holds the code rows of {@code schema}. */
  static boolean matchSchema(Session session, Schema schema) throws SQLException {
    for (PublishedTable table : schema.codeTables()) {
      if (!Objects.equals(
          readRows(session, table), schema.layout().tables().get(table.index()).codeRows())) {
        return false;
      }
    }
    return true;
  }

  private static int compareRows(Row left, Row right) {
    for (int column = 0; column < left.size(); column++) {
      int order = CELL_ORDER.compare(left.get(column), right.get(column));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
