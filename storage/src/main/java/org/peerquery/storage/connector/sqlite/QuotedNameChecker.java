package org.peerquery.storage.connector.sqlite;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerquery.storage.connector.Jdbc;
import org.sqlite.SQLiteErrorCode;

/**
 * SQLite reads an unknown name in double quotes as a string, which would make {@code NOT
 * "restricted"} true once that column is gone. In backticks it is an error, so this compiles a
 * query, and each stored view that it names, with those.
 */
final class QuotedNameChecker {
  /** A name, a keyword, a string or a comment. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?:\"[^\"]*+\")++|(?:`[^`]*+`)++|(?:'[^']*+')++|\\[[^]]*+]|--[^\n]*+|/\\*.*?\\*/|[\\w$\\P{ASCII}]++",
          Pattern.DOTALL);

  private static final String UNKNOWN_NAME = "peerquery_unknown_name";

  private final Connection connection;
  private final Set<String> checkedNames = new HashSet<>();

  QuotedNameChecker(Connection connection) {
    this.connection = connection;
  }

  void checkQuery(String sql) throws SQLException {
    compileWithBackticks(sql);
    checkNamedViews(sql);
  }

  /** Does nothing unless a stored view has {@code name}. */
  void checkStoredView(String name) throws SQLException {
    if (!checkedNames.add(name)) {
      return;
    }
    for (String definition : readViewDefinitions(name)) {
      String sql =
          TOKEN
              .matcher(definition)
              .results()
              .filter(token -> token.group().equalsIgnoreCase("AS"))
              .map(token -> definition.substring(token.end()))
              .findFirst()
              .orElseThrow();
      try {
        compileWithBackticks(sql);
      } catch (SQLException e) {
        throw new SQLException(
            "%s in the stored view `%s`, whose strings need single quotes"
                .formatted(e.getMessage(), name),
            e.getSQLState(),
            e.getErrorCode(),
            e);
      }
      checkNamedViews(sql);
    }
  }

  private void checkNamedViews(String sql) throws SQLException {
    for (Matcher token = TOKEN.matcher(sql); token.find(); ) {
      String name = unquoteName(token.group());
      if (!checkedNames.contains(name)
          && !readViewDefinitions(name).isEmpty()
          && isTableReference(sql, token)) {
        checkStoredView(name);
      }
    }
  }

  private List<String> readViewDefinitions(String name) throws SQLException {
    return Jdbc.queryColumn(
        connection,
        "SELECT sql FROM sqlite_schema WHERE type = 'view' AND name = ? COLLATE NOCASE",
        name);
  }

  /**
   * Compiles {@code sql} with an unknown name in place of {@code token}, which may also be a column
   * or a string.
   */
  private boolean isTableReference(String sql, Matcher token) throws SQLException {
    try {
      connection
          .prepareStatement(
              sql.substring(0, token.start())
                  + " '"
                  + UNKNOWN_NAME
                  + "' "
                  + sql.substring(token.end()))
          .close();
      return false;
    } catch (SQLException e) {
      if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
        throw e;
      }
      return String.valueOf(e.getMessage()).contains("no such table");
    }
  }

  private void compileWithBackticks(String sql) throws SQLException {
    connection.prepareStatement(replaceDoubleQuotes(sql)).close();
  }

  /** Returns all tokens of {@code sql} that can be names, without their quotes. */
  static List<String> listNames(String sql) {
    return TOKEN.matcher(sql).results().map(token -> unquoteName(token.group())).toList();
  }

  static String replaceDoubleQuotes(String sql) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    token.group().startsWith("\"")
                        ? "`" + unquoteName(token.group()).replace("`", "``") + "`"
                        : token.group()));
  }

  private static String unquoteName(String token) {
    String quote = token.substring(0, 1);
    return switch (quote) {
      case "\"", "`", "'" -> token.substring(1, token.length() - 1).replace(quote + quote, quote);
      case "[" -> token.substring(1, token.length() - 1);
      default -> token;
    };
  }
}
