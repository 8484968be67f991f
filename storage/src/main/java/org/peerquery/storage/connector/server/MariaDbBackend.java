package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import org.peerquery.storage.connector.Jdbc;

/**
 * One connection of MariaDB or MySQL. A restarted server gives its id to another client, so the
 * client's address and port must match too.
 */
final class MariaDbBackend implements Dialect.Backend {
  private final Dialect.ConnectionFactory factory;
  private final String[] idAndHost;
  private final ServerAddress address;

  /** The id for {@code KILL}. A proxy announces one of its own, and translates it. */
  private final long threadId;

  MariaDbBackend(Connection connection, Dialect.ConnectionFactory factory) throws SQLException {
    this.factory = factory;
    idAndHost =
        Jdbc.queryRows(
                connection,
                "SELECT connection_id(), (SELECT host FROM information_schema.processlist WHERE id = connection_id())")
            .getFirst();
    address = ServerAddress.readAddress(connection, "SELECT concat_ws(' ', @@hostname, @@port)");
    threadId = connection.unwrap(org.mariadb.jdbc.Connection.class).getThreadId();
  }

  @Override
  public boolean isStatementRunning() throws SQLException {
    try (Connection other = factory.openConnection()) {
      boolean isRunning =
          hasProcess(
              other,
              "command <> 'Sleep' AND coalesce(state, '') NOT IN ('Writing to net', 'Sending to client')");
      if (!isRunning) {
        address.requireSameServer(other);
      }
      return isRunning;
    }
  }

  @Override
  public void cancelStatement() throws SQLException {
    try (Connection other = factory.openConnection()) {
      if (hasProcess(other, "TRUE")) {
        Jdbc.executeSql(other, "KILL QUERY " + threadId);
      }
    }
  }

  private boolean hasProcess(Connection other, String conditionSql) throws SQLException {
    return !Jdbc.queryRows(
            other,
            "SELECT 1 FROM information_schema.processlist WHERE id = ? AND host = ? AND id <> connection_id() AND "
                + conditionSql,
            idAndHost)
        .isEmpty();
  }
}
