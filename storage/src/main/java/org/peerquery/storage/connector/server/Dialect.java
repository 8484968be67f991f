package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.TableColumn;

/**
 * What differs between database servers. Each reads every value as text, which no driver then
 * converts.
 */
sealed interface Dialect permits PostgresDialect, MariaDbDialect {
  int CONNECT_TIMEOUT_SECONDS = 3;
  int LOCK_TIMEOUT_SECONDS = 2;

  /** Matches the hosts for which TLS is not required by default. */
  String LOOPBACK_HOST = "(localhost|127\\.0\\.0\\.1|\\[::1])";

  /** Returns null if the driver does not accept {@code url}. */
  @Nullable Connection openConnection(String url, Properties properties) throws SQLException;

  /** Makes transactions read-only snapshots, and the time zone UTC. */
  void configureSession(Connection connection) throws SQLException;

  /** Stops the SQL that runs on {@code connection} and closes it. Called from another thread. */
  void abortConnection(Connection connection) throws SQLException;

  /** Returns the most rows that the driver may hold at a time. */
  int getMaxFetchSize();

  /** Returns whether a result can stay half read while another statement runs. */
  boolean interleavesResults();

  /**
   * Returns whether a text column can hold {@code text}. The server refuses other text as a
   * parameter.
   */
  boolean acceptsText(String text);

  boolean isLockConflict(SQLException failure);

  String quoteIdentifier(String name);

  /** Returns a query whose rows change with any column, key, index or view. */
  String getSchemaDigestSql();

  /** Returns a query for the name, the schema and a view flag of each readable table. */
  String getTablesSql();

  /**
   * Returns a query, with a table name as parameter, for the first column and a uniqueness flag of
   * each index.
   */
  String getIndexesSql();

  /** Returns a query, with a table name as parameter, for its primary key's columns in order. */
  String getPrimaryKeySql();

  /**
   * Returns a query, with a table name as parameter, for the rows that {@link
   * StoredTable#groupForeignKeys} takes. The parent's name is empty if it means another table here.
   */
  String getForeignKeysSql();

  /** See {@link SchemaReader#describeKey}. */
  StoredColumn describeKey(StoredColumn column, String typeName);

  /**
   * See {@link SchemaReader#findCollation}. Both columns hold text, and {@code parent} is stored.
   */
  SchemaReader.@Nullable Collation findCollation(
      Connection connection, TableColumn child, TableColumn parent) throws SQLException;

  /** See {@link SchemaReader#lacksPrivilege}. */
  boolean lacksPrivilege(Connection connection, String name) throws SQLException;

  /** See {@link SchemaReader#hasRowSecurity}. */
  default boolean hasRowSecurity(Connection connection, String name) throws SQLException {
    return false;
  }

  StoredColumn describeColumn(Connection connection, String fromSql, String name, String typeName)
      throws SQLException;

  /**
   * Returns a condition that holds at least for the text that starts with {@code prefix}, and adds
   * its parameters.
   */
  default String formatPrefixCondition(
      StoredColumn column, String prefix, List<@Nullable Object> parameters) {
    parameters.add(prefix.replaceAll("[%_!]", "!$0") + "%");
    return column.probeSql() + " LIKE " + column.parameterSql() + " ESCAPE '!'";
  }
}
