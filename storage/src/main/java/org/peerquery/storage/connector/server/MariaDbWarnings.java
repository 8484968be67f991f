package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.peerquery.storage.connector.Jdbc;

/**
 * Finds the warnings with which MariaDB and MySQL report that a limit truncated a result. Other
 * warnings, as for a text that is cast to a number, belong to the meaning of a view.
 */
final class MariaDbWarnings {
  /**
   * The limit of a regular expression, of {@code UNCOMPRESS}, of {@code GROUP_CONCAT}, {@code
   * max_allowed_packet}, and MariaDB's limits of recursion and of the depth of JSON.
   */
  private static final Set<Integer> LIMIT_WARNINGS = Set.of(1139, 1256, 1260, 1301, 1931, 4040);

  /** The protocol reports no higher number of warnings, and the server lists no more. */
  private static final int MAX_WARNING_COUNT = 65_535;

  private static final Pattern CALL = Pattern.compile("(?U)([\\w$]+)[`\"]?\\s*\\(");

  /** The keywords and functions before a parenthesis that raise none of the limit warnings. */
  private static final Set<String> UNLIMITED_CALLS =
      Set.of(
          """
          all and as between by case distinct else exists from having in join not on or over select then union using when where
          abs avg cast ceil ceiling coalesce count decimal floor greatest if ifnull isnull least max min mod nullif round sum
          char_length instr lcase left length locate lower ltrim mid right rtrim substr substring substring_index trim ucase upper
          curdate date date_add date_format date_sub datediff day from_unixtime makedate month now str_to_date timestampdiff year\
          """
              .split("\\s"));

  /** The operators and casts that can raise one. */
  private static final Pattern LIMITED_OPERATOR =
      Pattern.compile("(?i)\\|\\||->|\\b(regexp|rlike|binary|n?char|varchar|json)\\b");

  private MariaDbWarnings() {}

  /**
   * Throws if the last statement, which read {@code fromSql}, met a limit or can have met one whose
   * warning the server did not list.
   *
   * @param isFullyVisible whether {@code fromSql} has no recursion, and names only base tables
   */
  static void checkWarnings(Connection connection, String fromSql, boolean isFullyVisible)
      throws SQLException {
    int warningCount =
        connection.unwrap(org.mariadb.jdbc.Connection.class).getContext().getWarning();
    if (warningCount == 0) {
      return;
    }
    int listedCount = 0;
    String lastMessage = "none";
    // The driver's getWarnings holds an exception for each warning, and each row can have one.
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      try (ResultSet warnings = statement.executeQuery("SHOW WARNINGS")) {
        for (; warnings.next(); listedCount++) {
          lastMessage = warnings.getString(3);
          if (LIMIT_WARNINGS.contains(warnings.getInt(2))) {
            throw new SQLException("a limit of the server truncated the result: " + lastMessage);
          }
        }
      }
    }
    boolean hasOverflow = listedCount < warningCount || listedCount == MAX_WARNING_COUNT;
    if (hasOverflow && (!isFullyVisible || canMeetLimit(connection, fromSql))) {
      throw new SQLException(
          ("the result may be truncated, since the server lists only its first %d warnings (max_error_count)."
                  + " Guard the expression that causes them with CASE. The last listed warning: %s")
              .formatted(listedCount, lastMessage));
    }
  }

  /** The peer's own select list needs no warning: {@code ValueLimit} tags each text. */
  private static boolean canMeetLimit(Connection connection, String fromSql) throws SQLException {
    StringBuilder sql = new StringBuilder(fromSql.startsWith("(") ? fromSql : "");
    for (String[] row :
        Jdbc.queryRows(
            connection,
            "SELECT table_name, generation_expression FROM information_schema.columns WHERE table_schema = database() AND extra LIKE '%VIRTUAL%'")) {
      if (Dialect.compileNamePattern(List.of(row[0])).matcher(fromSql).find()) {
        sql.append(", ").append(row[1]);
      }
    }
    return LIMITED_OPERATOR.matcher(sql).find()
        || CALL.matcher(sql)
            .results()
            .anyMatch(call -> !UNLIMITED_CALLS.contains(call.group(1).toLowerCase(Locale.ROOT)));
  }
}
