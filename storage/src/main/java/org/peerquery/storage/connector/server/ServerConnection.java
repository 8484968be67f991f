package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.util.List;

/**
 * An open connection, and the means to stop its statement from another thread.
 *
 * @param sockets those that the driver has opened for {@code connection}
 */
record ServerConnection(Connection connection, Dialect.Backend backend, List<Socket> sockets) {
  /** The MariaDB driver's own {@code abort} sends {@code KILL} for an id that may be reused. */
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
