package org.peerquery.importer.spreadsheet;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * Writes the rows of one CSV file into a new SQLite table. Its identifiers hold only letters,
 * digits and underscores, so quoting them needs no escape.
 */
final class TableLoader {
  /** The extra threads on which SQLite sorts the keys of a new index. */
  private static final int SORTER_THREAD_COUNT = 3;

  /** A statement with many rows opens SQLite's cursor once for all of them. */
  private static final int PARAMETERS_PER_INSERT = 256;

  /** What SQLite or the peer could convert to a value of the column's type, such as 007 to 7. */
  private static final Pattern NUMERIC_TEXT = Pattern.compile("[\\d\\s.,:/eETZ+-]+");

  /** Occurs in no UTF-8 text, so the peer reads it as NULL in a column of any type. */
  private static final byte INVALID_BYTE = (byte) 0xFF;

  private final Connection connection;
  private final String table;
  private final List<String> columnNames;
  private final List<CellFormat> formats;
  private final List<ColumnProfile> profiles;
  private long rowCount;

  TableLoader(
      Connection connection,
      String table,
      List<String> columnNames,
      List<CellFormat> formats,
      List<ColumnProfile> profiles) {
    this.profiles = profiles;
    this.connection = connection;
    this.table = table;
    this.columnNames = columnNames;
    this.formats = formats;
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * The {@code keptNames} come first, since a record's digest depends on the order of its cells.
   */
  void createTable(Collection<String> keptNames, String comment) throws SQLException {
    String definitions =
        Stream.concat(keptNames.stream(), columnNames.stream())
            .distinct()
            .map(
                name ->
                    "\"" + name + "\" " + formatType(formats.get(columnNames.indexOf(name)).type()))
            .collect(Collectors.joining(", "));
    executeSql("CREATE TABLE \"%s\" (%s %s)".formatted(table, comment, definitions));
  }

  void insertRows(List<CsvRow> rows) throws SQLException {
    int rowsPerInsert = Math.max(1, PARAMETERS_PER_INSERT / formats.size());
    int remainderIndex = rows.size() - rows.size() % rowsPerInsert;
    insertGroups(rows.subList(0, remainderIndex), rowsPerInsert);
    insertGroups(rows.subList(remainderIndex, rows.size()), 1);
  }

  void createIndex(int column) throws SQLException {
    executeSql("PRAGMA threads = " + SORTER_THREAD_COUNT);
    executeSql(
        "CREATE INDEX \"%1$s.%2$s\" ON \"%1$s\" (\"%2$s\")"
            .formatted(table, columnNames.get(column)));
  }

  /** Without text affinity, SQLite would store the period 0793 as a number. */
  private static String formatType(ValueType type) {
    return type == ValueType.PERIOD ? "PERIOD TEXT" : type.name();
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The size of {@code rows} is a multiple of {@code rowsPerInsert}. */
  private void insertGroups(List<CsvRow> rows, int rowsPerInsert) throws SQLException {
    String tuple = "(" + String.join(",", Collections.nCopies(formats.size(), "?")) + ")";
    String tuples = String.join(",", Collections.nCopies(rowsPerInsert, tuple));
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO \"%s\" (\"%s\") VALUES %s"
                .formatted(table, String.join("\", \"", columnNames), tuples))) {
      int parameterCount = 0;
      for (CsvRow row : rows) {
        for (int column = 0; column < formats.size(); column++) {
          insert.setObject(++parameterCount, convertCell(row, column));
        }
        if (parameterCount == rowsPerInsert * formats.size()) {
          rowCount += insert.executeUpdate();
          parameterCount = 0;
        }
      }
    }
  }

  private @Nullable Object convertCell(CsvRow row, int column) {
    String cell = row.getCell(column);
    if (cell.isEmpty()) {
      return row.failedColumns().contains(column) ? new byte[] {INVALID_BYTE} : null;
    }
    return switch (formats.get(column).parser().apply(cell)) {
      // The peer reads an invalid cell as NULL, and counts it. To a view it is not empty.
      case null -> {
        profiles.get(column).addInvalidCell(row.line(), cell);
        yield NUMERIC_TEXT.matcher(cell).matches() ? cell.getBytes(StandardCharsets.UTF_8) : cell;
      }
      case BigDecimal decimal -> decimal.doubleValue();
      case LocalDate date -> date.toString();
      case Object value -> value;
    };
  }
}
