package org.peerquery.generate;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/**
 * Creates one SQLite table and inserts its rows in batches. Columns left unset get filler values.
 */
final class TableWriter {
  private static final int BATCH_SIZE = 2000;

  private final Connection connection;
  private final Table table;
  private final @Nullable Column primaryKey;
  private final boolean declaresPrimaryKey;
  private final Conventions conventions;
  private final PreparedStatement insert;
  private long rowCount;

  /** The insert statement closes with {@code connection}. */
  TableWriter(Connection connection, Table table, PeerSchema schema) throws SQLException {
    this.connection = connection;
    this.table = table;
    conventions = schema.conventions();
    primaryKey = table.primaryKey().isEmpty() ? null : table.columns().getFirst();
    boolean declaresKeys = schema.declarations().inDatabase();
    declaresPrimaryKey =
        primaryKey != null && (declaresKeys || primaryKey.type() == ValueType.INTEGER);
    StringJoiner columns = new StringJoiner(", ");
    for (Column column : table.columns()) {
      String referencedTable = column.referencedTable();
      columns.add(
          column.name()
              + " "
              + column.type()
              + (isDeclaredKey(column) ? " PRIMARY KEY" : "")
              + (referencedTable == null || !declaresKeys
                  ? ""
                  : " REFERENCES %s (%s)"
                      .formatted(referencedTable, schema.findPrimaryKey(referencedTable))));
    }
    executeSql("CREATE TABLE " + table.name() + " (" + columns + ")");
    insert =
        connection.prepareStatement(
            "INSERT INTO "
                + table.name()
                + " VALUES (?"
                + ", ?".repeat(table.columns().size() - 1)
                + ")");
  }

  /**
   * Returns the new row's primary key. Surrogate keys count from 1 at every peer, so they collide.
   */
  Object insertRow(Map<String, @Nullable Object> values) throws SQLException {
    rowCount++;
    Object key =
        Objects.requireNonNullElse(
            primaryKey == null ? null : values.get(primaryKey.name()), rowCount);
    int parameterIndex = 1;
    for (Column column : table.columns()) {
      Object value =
          parameterIndex == 1 && primaryKey != null
              ? key
              : values.containsKey(column.name())
                  ? values.get(column.name())
                  : createFiller(column);
      insert.setObject(parameterIndex++, value == null ? null : conventions.normalizeCell(value));
    }
    insert.addBatch();
    if (rowCount % BATCH_SIZE == 0) {
      insert.executeBatch();
    }
    return key;
  }

  /** Writes pending rows, and creates the indexes that do not exist yet. */
  void flushAndIndex() throws SQLException {
    insert.executeBatch();
    for (Column column : table.columns()) {
      if (column.indexed() && !isDeclaredKey(column)) {
        executeSql(
            "CREATE INDEX IF NOT EXISTS "
                + table.name()
                + "_by_"
                + column.name()
                + " ON "
                + table.name()
                + " ("
                + column.name()
                + ")");
      }
    }
  }

  private boolean isDeclaredKey(Column column) {
    return declaresPrimaryKey && column.equals(primaryKey);
  }

  private @Nullable Object createFiller(Column column) {
    if (column.indexed() || rowCount % 7 == 0) {
      return null;
    }
    return switch (column.type()) {
      case TEXT, PERIOD ->
          "Ink on paper, "
              + (1 + rowCount % 9)
              + " leaves, folded, with remains of a seal. Acquired with lot "
              + rowCount / 40
              + "; filed under "
              + SeededHash.chooseElement(0, rowCount, Vocabulary.TOPICS)
              + ".";
      case DATE -> LocalDate.of(2001, 1, 1).plusDays(rowCount % 8000).toString();
      case INTEGER, DECIMAL, BOOLEAN -> rowCount % 2;
    };
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
