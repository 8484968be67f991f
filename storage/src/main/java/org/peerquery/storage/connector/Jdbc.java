package org.peerquery.storage.connector;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Helpers for statements outside the subquery path. */
public final class Jdbc {
  private static final int FETCH_SIZE = 512;

  private Jdbc() {}

  /**
   * Returns all rows as text, with an empty string for NULL. SQL without {@code parameters} is
   * parsed anew each time, so that it can name the member's tables.
   */
  public static List<String[]> queryRows(Connection connection, String sql, String... parameters)
      throws SQLException {
    if (parameters.length == 0) {
      try (Statement statement = connection.createStatement()) {
        return readRows(statement.executeQuery(sql));
      }
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      setParameters(statement, parameters);
      return readRows(statement.executeQuery());
    }
  }

  private static List<String[]> readRows(ResultSet results) throws SQLException {
    try (results) {
      List<String[]> rows = new ArrayList<>();
      while (results.next()) {
        String[] row = new String[results.getMetaData().getColumnCount()];
        for (int index = 0; index < row.length; index++) {
          row[index] = Objects.requireNonNullElse(results.getString(index + 1), "");
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /** Implements {@link SqlReader#visitRows}. */
  public static void visitRows(Connection connection, String sql, SqlReader.RowVisitor visitor)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      try (ResultSet results = statement.executeQuery(sql)) {
        @Nullable String[] cells = new String[results.getMetaData().getColumnCount()];
        while (results.next()) {
          for (int index = 0; index < cells.length; index++) {
            cells[index] = results.getString(index + 1);
          }
          visitor.visitRow(cells);
        }
      }
    }
  }

  public static void setParameters(PreparedStatement statement, String... parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setString(index + 1, parameters[index]);
    }
  }

  public static List<String> queryColumn(Connection connection, String sql, String... parameters)
      throws SQLException {
    return queryRows(connection, sql, parameters).stream().map(row -> row[0]).toList();
  }

  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns a 64-bit FNV-1a hash of a query's rows, without holding them in memory. */
  public static long hashRows(Connection connection, String sql, String... parameters)
      throws SQLException {
    long hash = 0xcbf29ce484222325L;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      setParameters(statement, parameters);
      try (ResultSet results = statement.executeQuery()) {
        while (results.next()) {
          hash = hashText(hash, String.valueOf(results.getString(1)));
        }
      }
    }
    return hash;
  }

  /** Continues the 64-bit FNV-1a hash {@code initialHash} with {@code text}. */
  public static long hashText(long initialHash, String text) {
    long hash = initialHash;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
    }
    return hash;
  }

  /** Closes a connection that may be broken. It has written nothing, so a failure loses nothing. */
  public static void closeConnection(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      LoggerFactory.getLogger(Jdbc.class).debug("Closing a database connection failed", e);
    }
  }

  /** Runs {@code sqls} until one finds no row, and returns whether one did. */
  public static boolean hasEmptyResult(Connection connection, List<String> sqls)
      throws SQLException {
    for (String sql : sqls) {
      if (queryRows(connection, sql).isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
