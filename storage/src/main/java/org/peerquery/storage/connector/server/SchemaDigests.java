package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.peerquery.storage.connector.Jdbc;
import org.slf4j.LoggerFactory;

/**
 * Hashes the schema of one MariaDB or MySQL database. Thread-safe.
 *
 * <p>Their information schema is no snapshot, and lacks a table in the middle of an atomic {@code
 * RENAME TABLE} swap. So a change counts only if it is still there once the known tables are
 * locked.
 */
final class SchemaDigests {
  private static final Map<String, SchemaDigests> BY_URL = new ConcurrentHashMap<>();

  private volatile Set<String> knownTables = Set.of();
  private volatile long knownDigest;

  private SchemaDigests() {}

  static SchemaDigests forDatabase(String url) {
    return BY_URL.computeIfAbsent(url, _ -> new SchemaDigests());
  }

  long readDigest(Connection connection, Dialect dialect, String digestSql) throws SQLException {
    long digest = Jdbc.hashRows(connection, digestSql);
    if (digest != knownDigest) {
      lockTables(connection, dialect);
      digest = Jdbc.hashRows(connection, digestSql);
      knownDigest = digest;
    }
    return digest;
  }

  /** Keeps each table that exists from being renamed or altered until the transaction ends. */
  void lockTables(Connection connection, Dialect dialect) throws SQLException {
    Set<String> tried = new HashSet<>();
    Set<String> names = knownTables;
    do {
      for (String name : names) {
        try {
          if (tried.add(name)) {
            Jdbc.executeSql(
                connection, "SELECT 1 FROM " + dialect.quoteIdentifier(name) + " LIMIT 0");
          }
        } catch (SQLException e) {
          if (dialect.isCausedByWriter(e)) {
            throw e;
          }
          LoggerFactory.getLogger(SchemaDigests.class).debug("Locking {} failed", name, e);
        }
      }
      names = Set.copyOf(Jdbc.queryColumn(connection, dialect.getTablesSql()));
    } while (!tried.containsAll(names));
    knownTables = names;
  }
}
