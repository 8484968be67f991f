package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.connector.Jdbc;

/**
 * MySQL passes a {@code TIMESTAMP} through a view as a local time, which stands for two times when
 * the clocks are set back. The tables that the view takes it from tell which of them exist.
 */
final class MySqlViewTimestamps {
  private MySqlViewTimestamps() {}

  /** Returns the expression for each time in UTC that the view's {@code column} may hold. */
  static String formatReadSql(
      Connection connection, Dialect dialect, String fromSql, StoredColumn column)
      throws SQLException {
    String columnSql = dialect.quoteIdentifier(column.name());
    List<String> storedTimesSqls = listStoredTimesSqls(connection, dialect, fromSql, columnSql);
    String secondsSql = "unix_timestamp(" + columnSql + ")";
    String shiftSql = formatClockShift(secondsSql);
    StringJoiner times =
        new StringJoiner(
            ", ", "nullif(concat_ws('" + PublishedColumn.TIME_SEPARATOR + "', ", "), '')");
    for (String offsetSql : List.of("", " - " + shiftSql, " + " + shiftSql)) {
      String candidateSql = "(" + secondsSql + offsetSql + ")";
      String isStoredSql =
          storedTimesSqls.isEmpty()
              ? "TRUE"
              : storedTimesSqls.stream()
                  .map(sql -> candidateSql + " IN (" + sql + ")")
                  .collect(Collectors.joining(" OR "));
      times.add(
          "IF(from_unixtime(%s) = from_unixtime(%s) AND (%s), %s, NULL)"
              .formatted(
                  candidateSql,
                  secondsSql,
                  isStoredSql,
                  MariaDbDialect.formatUtcTime(candidateSql)));
    }
    return "IF(%s, %s, %s)"
        .formatted(formatRepetitionCondition(secondsSql), times, column.readSql());
  }

  /** Returns the seconds by which the clocks are set back within a day of {@code secondsSql}. */
  private static String formatClockShift(String secondsSql) {
    return "(172800 - timestampdiff(SECOND, from_unixtime(%1$s - 86400), from_unixtime(%1$s + 86400)))"
        .formatted(secondsSql);
  }

  /** Returns the condition that another time has the local time of {@code secondsSql}. */
  private static String formatRepetitionCondition(String secondsSql) {
    return "%2$s > 0 AND from_unixtime(%1$s) IN (from_unixtime(%1$s - %2$s), from_unixtime(%1$s + %2$s))"
        .formatted(secondsSql, formatClockShift(secondsSql));
  }

  /**
   * Returns a query for the Unix times of the repeated local times in each {@code TIMESTAMP} of the
   * tables that {@code columnSql} may come from. Returns none if those are unknown, or if the user
   * cannot read one whole.
   */
  private static List<String> listStoredTimesSqls(
      Connection connection, Dialect dialect, String fromSql, String columnSql)
      throws SQLException {
    List<String> sqls = new ArrayList<>();
    for (String tableName : listOriginTables(connection, fromSql, columnSql)) {
      String tableSql = dialect.quoteIdentifier(tableName);
      List<String> signature;
      try {
        signature = ServerSchemaReader.readSignature(connection, tableSql);
      } catch (SQLException e) {
        if (!ServerSchemaReader.isDefinitionError(e)) {
          throw e;
        }
        return List.of();
      }
      for (int index = 0; index < signature.size(); index += 2) {
        if (signature.get(index + 1).equals("TIMESTAMP")) {
          String secondsSql =
              "unix_timestamp(peerquery_origin."
                  + dialect.quoteIdentifier(signature.get(index))
                  + ")";
          sqls.add(
              "SELECT /*+ SUBQUERY(MATERIALIZATION) */ %s FROM %s AS peerquery_origin WHERE %s"
                  .formatted(secondsSql, tableSql, formatRepetitionCondition(secondsSql)));
        }
      }
    }
    return sqls;
  }

  /**
   * The metadata names the table of a copied column. An expression has the type {@code TIMESTAMP}
   * only if it selects among values of that type, which are those of the tables that the view
   * names, unless a stored function or {@code JSON_TABLE} makes them. The SELECT privilege shows no
   * stored view's SQL.
   */
  private static List<String> listOriginTables(
      Connection connection, String fromSql, String columnSql) throws SQLException {
    String schemaName;
    String tableName;
    // Only through a materialized derived table does the metadata name no alias or view instead.
    try (Statement statement = connection.createStatement();
        ResultSet results =
            statement.executeQuery(
                "SELECT * FROM (SELECT %s FROM %s LIMIT 0) AS no_rows"
                    .formatted(columnSql, fromSql))) {
      schemaName = results.getMetaData().getCatalogName(1);
      tableName = results.getMetaData().getTableName(1);
    }
    List<String> tableNames =
        Jdbc.queryColumn(
            connection,
            "SELECT table_name FROM information_schema.tables WHERE table_schema = database() AND table_type = 'BASE TABLE' ORDER BY 1");
    if (tableNames.contains(tableName)
        && Jdbc.queryColumn(connection, "SELECT database()").contains(schemaName)) {
      return List.of(tableName);
    }
    List<String> indirectNames =
        new ArrayList<>(Jdbc.queryColumn(connection, MariaDbDialect.INDIRECT_NAMES_SQL));
    indirectNames.add("json_table");
    return Dialect.compileNamePattern(indirectNames).matcher(fromSql).find()
        ? List.of()
        : tableNames.stream()
            .filter(name -> Dialect.compileNamePattern(List.of(name)).matcher(fromSql).find())
            .toList();
  }
}
