package org.peerquery.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Json;
import org.peerquery.model.SortKey;
import org.sqlite.SQLiteConfig;

/**
 * Holds the rows of an export in a temporary SQLite database, whose file is unlinked from the
 * start. Not thread-safe.
 *
 * <p>A number that is no 64-bit integer is stored as its canonical text, so equality is exact. Each
 * row also has its pattern, with a 1 for each known cell and a 0 for each NULL, and the names of
 * its sources, separated by commas.
 */
final class RowSpool implements AutoCloseable {
  private static final int CACHE_KIBIBYTES = 32 << 10;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int SAMPLE_ROW_COUNT = 20_000;

  /** Its parameter is a JSON array of names, or NULL for all. */
  private static final String SOURCE_CONDITION =
      """
      (?1 IS NULL OR source IN (SELECT value FROM json_each(?1)) OR (instr(source, ',') AND EXISTS (
        SELECT 1 FROM json_each(?1) WHERE instr(',' || source || ',', ',' || value || ','))))""";

  private final Connection connection;
  private final PreparedStatement insert;
  private final int columnCount;
  private final BitSet nullableColumns = new BitSet();
  private final BitSet booleanColumns = new BitSet();
  private final BitSet decimalColumns = new BitSet();
  private long addedCount;

  RowSpool(int columnCount) throws SQLException {
    this.columnCount = columnCount;
    SQLiteConfig config = new SQLiteConfig();
    config.setJournalMode(SQLiteConfig.JournalMode.OFF);
    config.setTempStore(SQLiteConfig.TempStore.FILE);
    config.setCacheSize(-CACHE_KIBIBYTES);
    config.setGetGeneratedKeys(false);
    connection = config.createConnection("jdbc:sqlite:");
    connection.setAutoCommit(false);
    executeSql("PRAGMA threads = 2");
    executeSql("CREATE TABLE spool (" + formatColumns(getAllColumns()) + ", pattern, source)");
    executeSql("CREATE TABLE earlier AS SELECT * FROM spool");
    insert =
        connection.prepareStatement(
            "INSERT INTO spool VALUES (?, ?" + ", ?".repeat(columnCount) + ")");
  }

  long getAddedCount() {
    return addedCount;
  }

  void addRow(JsonNode cells, List<String> sources) throws SQLException {
    StringBuilder pattern = new StringBuilder(columnCount);
    for (int column = 0; column < columnCount; column++) {
      Object value = encodeCell(cells.get(column), column);
      pattern.append(value == null ? '0' : '1');
      if (value == null) {
        nullableColumns.set(column);
      }
      insert.setObject(column + 1, value);
    }
    insert.setString(columnCount + 1, pattern.toString());
    insert.setString(columnCount + 2, String.join(",", sources));
    insert.addBatch();
    if (++addedCount % BATCH_ROW_COUNT == 0) {
      insert.executeBatch();
    }
  }

  private @Nullable Object encodeCell(JsonNode cell, int column) {
    if (cell.isBoolean()) {
      booleanColumns.set(column);
      return cell.booleanValue() ? 1L : 0L;
    }
    if (cell.isInt() || cell.isLong()) {
      return cell.longValue();
    }
    if (cell.isNumber()) {
      decimalColumns.set(column);
      return cell.decimalValue().toPlainString();
    }
    return cell.textValue();
  }

  private JsonNode decodeCell(@Nullable Object value, int column) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (value) {
      case null -> nodes.nullNode();
      case Number number when booleanColumns.get(column) ->
          nodes.booleanNode(number.intValue() != 0);
      case Number number -> nodes.numberNode(number.longValue());
      case String text when decimalColumns.get(column) -> nodes.numberNode(new BigDecimal(text));
      default -> nodes.textNode(value.toString());
    };
  }

  /**
   * Deletes the rows of {@code sources} before they are read again. Null stands for all.
   *
   * @param comparedSources those whose rows {@link #deleteUnconfirmedRows} may need
   */
  void deleteRows(@Nullable Collection<String> sources, Collection<String> comparedSources)
      throws SQLException {
    insert.executeBatch();
    executeUpdate("DELETE FROM earlier WHERE " + SOURCE_CONDITION, sources);
    executeUpdate(
        "INSERT INTO earlier SELECT * FROM spool WHERE " + SOURCE_CONDITION, comparedSources);
    addedCount -= executeUpdate("DELETE FROM spool WHERE " + SOURCE_CONDITION, sources);
  }

  /**
   * Deletes the rows of {@code sources} that their previous read lacked. Returns all sources of
   * these rows.
   */
  Set<String> deleteUnconfirmedRows(Collection<String> sources) throws SQLException {
    insert.executeBatch();
    executeUpdate(
        "CREATE TABLE unconfirmed AS SELECT * FROM spool WHERE %s EXCEPT SELECT * FROM earlier"
            .formatted(SOURCE_CONDITION),
        sources);
    executeUpdate(
        "CREATE TABLE confirmed AS SELECT * FROM spool WHERE %s EXCEPT SELECT * FROM unconfirmed"
            .formatted(SOURCE_CONDITION),
        sources);
    addedCount -= executeUpdate("DELETE FROM spool WHERE " + SOURCE_CONDITION, sources);
    Set<String> names = new TreeSet<>();
    try (Statement statement = connection.createStatement()) {
      addedCount += statement.executeLargeUpdate("INSERT INTO spool SELECT * FROM confirmed");
      try (ResultSet rows = statement.executeQuery("SELECT DISTINCT source FROM unconfirmed")) {
        while (rows.next()) {
          names.addAll(List.of(rows.getString(1).split(",")));
        }
      }
    }
    return names;
  }

  /** Binds {@code sources} to the parameter of {@link #SOURCE_CONDITION}. */
  private long executeUpdate(String sql, @Nullable Collection<String> sources) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, sources == null ? null : Json.MAPPER.valueToTree(sources).toString());
      return statement.executeLargeUpdate();
    }
  }

  /** Deletes the rows without a known cell, and those that another row subsumes. */
  void deleteSubsumedRows() throws SQLException {
    insert.executeBatch();
    if (nullableColumns.isEmpty()) {
      return;
    }
    executeSql("DELETE FROM spool WHERE NOT instr(pattern, '1')");
    char[] pattern = "?".repeat(columnCount).toCharArray();
    for (int column : listColumnsByDistinctCount()) {
      pattern[column] = '1';
      new SpoolSubsumption(connection, columnCount, column).deleteRows(new String(pattern));
      if (!nullableColumns.get(column)) {
        return;
      }
      pattern[column] = '0';
    }
  }

  /** Lists the columns, the one with the most distinct values in a sample first. */
  private List<Integer> listColumnsByDistinctCount() throws SQLException {
    String counts =
        IntStream.range(0, columnCount)
            .mapToObj(column -> "COUNT(DISTINCT c" + column + ")")
            .collect(Collectors.joining(", "));
    long interval = 1 + addedCount / SAMPLE_ROW_COUNT;
    long[] distinctCounts = new long[columnCount];
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT " + counts + " FROM spool WHERE rowid % " + interval + " = 0")) {
      result.next();
      for (int column = 0; column < columnCount; column++) {
        distinctCounts[column] = result.getLong(column + 1);
      }
    }
    return IntStream.range(0, columnCount)
        .boxed()
        .sorted(Comparator.comparingLong(column -> -distinctCounts[column]))
        .toList();
  }

  /** Visits the distinct rows by {@code order}, and then by all columns. NULL sorts last. */
  void visitSortedRows(List<SortKey> order, Consumer<List<JsonNode>> visitor) throws SQLException {
    List<SortKey> keys = new ArrayList<>(order);
    IntStream.range(0, columnCount).forEach(column -> keys.add(new SortKey(column, false)));
    List<List<JsonNode>> previous = new ArrayList<>(List.of(List.of()));
    visitRows(
        keys.stream().map(this::formatSortKey).collect(Collectors.joining(", ")),
        row -> {
          if (!row.equals(previous.set(0, row))) {
            visitor.accept(row);
          }
        });
  }

  /** Decimals sort by the signed length of their integer part, and then by their digits. */
  private String formatSortKey(SortKey key) {
    String column = "c" + key.column();
    String direction = key.descending() ? " DESC" : " NULLS LAST";
    if (!decimalColumns.get(key.column())) {
      return column + direction;
    }
    return """
        iif(%1$s GLOB '-*', -1, 1) * instr(%1$s || '.', '.')%2$s,
        iif(%1$s GLOB '-*', NULL, %1$s || '')%2$s, %1$s || ''%3$s"""
        .formatted(column, direction, key.descending() ? "" : " DESC");
  }

  /** Visits all rows in the order in which they were added. */
  void visitAddedRows(Consumer<List<JsonNode>> visitor) throws SQLException {
    visitRows("rowid", visitor);
  }

  private void visitRows(String orderSql, Consumer<List<JsonNode>> visitor) throws SQLException {
    insert.executeBatch();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT " + formatColumns(getAllColumns()) + " FROM spool ORDER BY " + orderSql)) {
      while (rows.next()) {
        List<JsonNode> cells = new ArrayList<>(columnCount);
        for (int column = 0; column < columnCount; column++) {
          cells.add(decodeCell(rows.getObject(column + 1), column));
        }
        visitor.accept(cells);
      }
    }
  }

  private BitSet getAllColumns() {
    BitSet columns = new BitSet();
    columns.set(0, columnCount);
    return columns;
  }

  private static String formatColumns(BitSet columns) {
    return columns.stream().mapToObj(column -> "c" + column).collect(Collectors.joining(", "));
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
