package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.peerquery.storage.connector.Jdbc;

/**
 * One connection of MariaDB or MySQL. A restarted server gives its id to another client, so the
 * client's address and port must match too.
 */
final class MariaDbBackend implements Dialect.Backend {
  private static final int MYSQL_CANNOT_CONVERT_STRING_ERROR = 3854;
  private static final Set<String> SENDING_STATES = Set.of("Writing to net", "Sending to client");

  /** A row of the server's process list. */
  private record ServerProcess(String id, String host, String command, String state) {}

  private final Dialect.ConnectionFactory factory;
  private final String connectionId;
  private final String host;
  private final ServerAddress address;

  /** The id for {@code KILL}. A proxy announces one of its own, and translates it. */
  private final long threadId;

  MariaDbBackend(Connection connection, Dialect.ConnectionFactory factory) throws SQLException {
    this.factory = factory;
    connectionId = readConnectionId(connection);
    host = findProcess(connection, connectionId).map(ServerProcess::host).orElse("");
    address = ServerAddress.readAddress(connection, "SELECT concat_ws(' ', @@hostname, @@port)");
    threadId = connection.unwrap(org.mariadb.jdbc.Connection.class).getThreadId();
  }

  @Override
  public boolean isStatementRunning() throws SQLException {
    try (Connection other = factory.openConnection()) {
      boolean isRunning =
          findOwnProcess(other)
              .filter(
                  process ->
                      !process.command().equals("Sleep")
                          && !SENDING_STATES.contains(process.state()))
              .isPresent();
      if (!isRunning) {
        address.requireSameServer(other);
      }
      return isRunning;
    }
  }

  @Override
  public void cancelStatement() throws SQLException {
    try (Connection other = factory.openConnection()) {
      if (findOwnProcess(other).isPresent()) {
        Jdbc.executeSql(other, "KILL QUERY " + threadId);
      }
    }
  }

  private Optional<ServerProcess> findOwnProcess(Connection other) throws SQLException {
    return readConnectionId(other).equals(connectionId)
        ? Optional.empty()
        : findProcess(other, connectionId).filter(process -> process.host().equals(host));
  }

  private static String readConnectionId(Connection connection) throws SQLException {
    return Jdbc.queryColumn(connection, "SELECT connection_id()").getFirst();
  }

  /**
   * MySQL cannot fill its table of processes while one of their statements has a character above
   * U+FFFF. {@code SHOW} is only the fallback, since a proxy may answer it with its own sessions.
   */
  private static Optional<ServerProcess> findProcess(Connection connection, String id)
      throws SQLException {
    List<String[]> rows;
    try {
      rows =
          Jdbc.queryRows(
              connection,
              "SELECT id, user, host, db, command, time, state FROM information_schema.processlist WHERE id = ?",
              id);
    } catch (SQLException e) {
      if (e.getErrorCode() != MYSQL_CANNOT_CONVERT_STRING_ERROR) {
        throw e;
      }
      rows = Jdbc.queryRows(connection, "SHOW PROCESSLIST");
    }
    return rows.stream()
        .map(row -> new ServerProcess(row[0], row[2], row[4], row[6]))
        .filter(process -> process.id().equals(id))
        .findFirst();
  }
}
