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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.SortKey;
import org.sqlite.Collation;
import org.sqlite.SQLiteConfig;

/**
 * Holds the rows of an export in a temporary SQLite database, whose file is unlinked from the
 * start. It needs memory only for each distinct pattern of NULLs. Not thread-safe.
 *
 * <p>A number that is no 64-bit integer is stored as its canonical text, so equality is exact.
 */
final class RowSpool implements AutoCloseable {
  private static final int CACHE_KIBIBYTES = 32 << 10;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int SAMPLE_ROW_COUNT = 20_000;

  private final Connection connection;
  private final PreparedStatement insert;
  private final int columnCount;
  private final Map<BitSet, Integer> patternIds = new LinkedHashMap<>();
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
    Collation.create(
        connection,
        "decimal",
        new Collation() {
          @Override
          protected int xCompare(String left, String right) {
            return new BigDecimal(left).compareTo(new BigDecimal(right));
          }
        });
    executeSql("PRAGMA threads = 2");
    executeSql("CREATE TABLE spool (" + formatColumns(getAllColumns()) + ", pattern, source)");
    insert =
        connection.prepareStatement(
            "INSERT INTO spool VALUES (?, ?" + ", ?".repeat(columnCount) + ")");
  }

  long getAddedCount() {
    return addedCount;
  }

  void addRow(JsonNode cells, String source) throws SQLException {
    BitSet known = new BitSet(columnCount);
    for (int column = 0; column < columnCount; column++) {
      Object value = encodeCell(cells.get(column), column);
      known.set(column, value != null);
      insert.setObject(column + 1, value);
    }
    insert.setInt(columnCount + 1, patternIds.computeIfAbsent(known, _ -> patternIds.size()));
    insert.setString(columnCount + 2, source);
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

  /** Null stands for all sources. */
  void deleteRows(@Nullable Collection<String> sources) throws SQLException {
    insert.executeBatch();
    try (PreparedStatement delete =
        connection.prepareStatement(
            "DELETE FROM spool WHERE ?1 IS NULL OR source IN (SELECT value FROM json_each(?1))")) {
      delete.setString(
          1,
          sources == null
              ? null
              : JsonNodeFactory.instance
                  .arrayNode()
                  .addAll(sources.stream().map(JsonNodeFactory.instance::textNode).toList())
                  .toString());
      addedCount -= delete.executeLargeUpdate();
    }
  }

  /**
   * Deletes the rows without a known cell, and those that another row subsumes.
   *
   * <p>A subsumed row shares each known cell with another row. So each pattern of NULLs is compared
   * only among the rows that repeat a value of its most distinctive column (journal/export.md).
   */
  void deleteSubsumedRows() throws SQLException {
    insert.executeBatch();
    Set<BitSet> remaining = new LinkedHashSet<>(patternIds.keySet());
    if (remaining.remove(new BitSet())) {
      executeSql("DELETE FROM spool WHERE pattern = " + patternIds.get(new BitSet()));
    }
    remaining.removeIf(known -> formatFullerIds(known).isEmpty());
    for (int column : remaining.isEmpty() ? List.<Integer>of() : listColumnsByDistinctCount()) {
      List<BitSet> patterns = remaining.stream().filter(known -> known.get(column)).toList();
      if (patterns.isEmpty()) {
        continue;
      }
      executeSql(
          """
          CREATE TABLE repeated AS SELECT rowid AS id, * FROM spool
          WHERE c%1$s IN (SELECT c%1$s FROM spool GROUP BY 1 HAVING COUNT(*) > 1)"""
              .formatted(column));
      executeSql("CREATE INDEX repeated_pattern ON repeated (pattern)");
      for (BitSet known : patterns) {
        executeSql(
            """
            DELETE FROM spool WHERE rowid IN (SELECT id FROM repeated WHERE pattern = %1$s AND (%2$s) IN (
              SELECT %2$s FROM repeated WHERE pattern IN (%3$s)
              AND +c%4$s IN (SELECT c%4$s FROM repeated WHERE pattern = %1$s)))"""
                .formatted(
                    patternIds.get(known), formatColumns(known), formatFullerIds(known), column));
        remaining.remove(known);
      }
      executeSql("DROP TABLE repeated");
    }
  }

  /** Lists the ids of the patterns that know more columns than {@code known}. */
  private String formatFullerIds(BitSet known) {
    return patternIds.keySet().stream()
        .filter(other -> !other.equals(known) && known.stream().allMatch(other::get))
        .map(other -> String.valueOf(patternIds.get(other)))
        .collect(Collectors.joining(", "));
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

  private String formatSortKey(SortKey key) {
    return (decimalColumns.get(key.column()) ? "CAST(c%d AS TEXT) COLLATE decimal" : "c%d")
            .replace("%d", String.valueOf(key.column()))
        + (key.descending() ? " DESC" : " NULLS LAST");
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
