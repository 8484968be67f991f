package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.TableColumn;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.ValueLimit;

/** Describes the tables of a database server. */
final class ServerSchemaReader implements SchemaReader {
  private static final int MARIADB_INVALID_VIEW_ERROR = 1356;

  private record TableEntry(String schema, boolean view) {}

  private final Connection connection;
  private final Dialect dialect;
  private final Map<String, TableEntry> tables = new HashMap<>();

  ServerSchemaReader(Connection connection, Dialect dialect) throws SQLException {
    this.connection = connection;
    this.dialect = dialect;
    for (String[] row : Jdbc.queryRows(connection, dialect.getTablesSql())) {
      tables.put(row[0], new TableEntry(row[1], row[2].equals("1")));
    }
  }

  /**
   * Returns the name and type name of each column. The server keeps them fixed until the
   * transaction ends.
   */
  static List<String> readSignature(Connection connection, String fromSql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery("SELECT * FROM " + fromSql + " LIMIT 0")) {
      ResultSetMetaData metadata = results.getMetaData();
      List<String> signature = new ArrayList<>();
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        signature.add(metadata.getColumnLabel(column));
        signature.add(metadata.getColumnTypeName(column));
      }
      return signature;
    }
  }

  @Override
  public List<String> listTables() {
    return List.copyOf(tables.keySet());
  }

  @Override
  public StoredTable describeTable(String name) throws SQLException {
    TableEntry entry = Objects.requireNonNull(tables.get(name));
    StoredTable table =
        describeRelation(
            name,
            dialect.quoteIdentifier(name),
            Jdbc.queryRows(connection, dialect.getIndexesSql(), name));
    if (entry.view()) {
      return table;
    }
    return new StoredTable(
        name,
        false,
        table.fromSql(),
        table.columns(),
        Jdbc.queryColumn(connection, dialect.getPrimaryKeySql(), name),
        StoredTable.groupForeignKeys(Jdbc.queryRows(connection, dialect.getForeignKeysSql(), name)),
        table.signature());
  }

  @Override
  public boolean isVolatile(StoredTable table) throws SQLException {
    return !table.fromSql().equals(dialect.quoteIdentifier(table.name()))
        || !dialect.isCoveredByToken(connection, table.name());
  }

  @Override
  public StoredColumn describeKey(TableColumn column) {
    int columnIndex = column.table().columns().indexOf(column.column());
    return dialect.describeKey(
        column.column(), column.table().signature().get(2 * columnIndex + 1));
  }

  @Override
  public @Nullable Collation findCollation(TableColumn child, TableColumn parent)
      throws SQLException {
    return ValueLimit.isTagged(child.column().storage())
            && ValueLimit.isTagged(parent.column().storage())
        ? dialect.findCollation(connection, child, parent)
        : null;
  }

  @Override
  public String quoteIdentifier(String name) {
    return dialect.quoteIdentifier(name);
  }

  @Override
  public boolean lacksPrivilege(String name) throws SQLException {
    return dialect.lacksPrivilege(connection, name);
  }

  @Override
  public boolean hasRowSecurity(String name) throws SQLException {
    return dialect.hasRowSecurity(connection, name);
  }

  @Override
  public StoredTable describeView(String name, String sql) throws SQLException {
    return describeRelation(name, StoredTable.wrapView(sql), List.of());
  }

  @Override
  public boolean isInvalidSql(SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "");
    return state.startsWith("42")
        || state.startsWith("0A")
        || failure.getErrorCode() == MARIADB_INVALID_VIEW_ERROR;
  }

  /** {@code indexes} are the rows of {@link Dialect#getIndexesSql}. */
  private StoredTable describeRelation(String name, String fromSql, List<String[]> indexes)
      throws SQLException {
    List<String> signature;
    try {
      signature = readSignature(connection, fromSql);
    } catch (SQLException e) {
      // PostgreSQL refuses every further statement of a transaction that had an error.
      connection.rollback();
      dialect.beginTransaction(connection);
      dialect.lockSchema(connection);
      throw e;
    }
    Map<String, StoredColumn> columns = new LinkedHashMap<>();
    for (int index = 0; index < signature.size(); index += 2) {
      String columnName = signature.get(index);
      StoredColumn column =
          dialect.describeColumn(connection, fromSql, columnName, signature.get(index + 1));
      List<String[]> ownIndexes =
          indexes.stream().filter(row -> row[0].equals(columnName)).toList();
      if (!ownIndexes.isEmpty()) {
        column =
            dialect.applyIndexes(
                column.withIndex(ownIndexes.stream().anyMatch(row -> row[1].equals("1"))),
                signature.get(index + 1),
                ownIndexes.stream().map(row -> row[2]).collect(Collectors.toSet()));
      }
      if (columns.put(columnName, column) != null) {
        throw new SQLException("two columns are named " + columnName, "42701");
      }
    }
    return new StoredTable(
        name, true, fromSql, List.copyOf(columns.values()), List.of(), List.of(), signature);
  }
}
