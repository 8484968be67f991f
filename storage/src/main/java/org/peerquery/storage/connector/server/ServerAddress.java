package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import org.peerquery.storage.connector.Jdbc;

/**
 * A server's own host and port, which tell apart the servers behind a load balancer.
 *
 * @param text the result of {@code sql}
 */
record ServerAddress(String sql, String text) {
  private static final String UNREACHABLE_STATE = "08001";

  static ServerAddress readAddress(Connection connection, String sql) throws SQLException {
    return new ServerAddress(sql, Jdbc.queryColumn(connection, sql).getFirst());
  }

  /** Fails as for an unreachable server if {@code connection} leads to another one. */
  void requireSameServer(Connection connection) throws SQLException {
    ServerAddress actual = readAddress(connection, sql);
    if (!equals(actual)) {
      throw new SQLException(
          "expected the server " + text + ", but reached " + actual.text, UNREACHABLE_STATE);
    }
  }
}
