package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.DatabaseMetaData;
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
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.connector.Jdbc;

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
    Map<String, Boolean> uniquenessByColumn = new HashMap<>();
    for (String[] row : Jdbc.queryRows(connection, dialect.getIndexesSql(), name)) {
      uniquenessByColumn.merge(row[0], row[1].equals("1"), Boolean::logicalOr);
    }
    StoredTable table = describeRelation(name, dialect.quoteIdentifier(name), uniquenessByColumn);
    if (entry.view()) {
      return table;
    }
    DatabaseMetaData metadata = connection.getMetaData();
    List<String> primaryKey = new ArrayList<>();
    try (ResultSet keys = metadata.getPrimaryKeys(connection.getCatalog(), entry.schema(), name)) {
      while (keys.next()) {
        primaryKey.add(keys.getString("COLUMN_NAME"));
      }
    }
    Map<String, StoredTable.Reference> foreignKeys = new HashMap<>();
    try (ResultSet keys = metadata.getImportedKeys(connection.getCatalog(), entry.schema(), name)) {
      while (keys.next()) {
        foreignKeys.put(
            keys.getString("FKCOLUMN_NAME"),
            new StoredTable.Reference(
                keys.getString("PKTABLE_NAME"), keys.getString("PKCOLUMN_NAME"), 0));
      }
    }
    return new StoredTable(
        name, false, table.fromSql(), table.columns(), primaryKey, foreignKeys, table.signature());
  }

  @Override
  public StoredTable describeView(String name, String sql) throws SQLException {
    return describeRelation(name, StoredTable.wrapView(sql), Map.of());
  }

  @Override
  public boolean isInvalidSql(SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "");
    return state.startsWith("42")
        || state.startsWith("0A")
        || failure.getErrorCode() == MARIADB_INVALID_VIEW_ERROR;
  }

  private StoredTable describeRelation(
      String name, String fromSql, Map<String, Boolean> uniquenessByColumn) throws SQLException {
    List<String> signature;
    try {
      signature = readSignature(connection, fromSql);
    } catch (SQLException e) {
      // PostgreSQL refuses every further statement of a transaction that had an error.
      connection.rollback();
      throw e;
    }
    Map<String, StoredColumn> columns = new LinkedHashMap<>();
    for (int index = 0; index < signature.size(); index += 2) {
      String columnName = signature.get(index);
      StoredColumn column =
          dialect.describeColumn(connection, fromSql, columnName, signature.get(index + 1));
      Boolean unique = uniquenessByColumn.get(columnName);
      if (columns.put(columnName, unique == null ? column : column.withIndex(unique)) != null) {
        throw new SQLException("two columns are named " + columnName, "42701");
      }
    }
    return new StoredTable(
        name, true, fromSql, List.copyOf(columns.values()), List.of(), Map.of(), signature);
  }
}
