package org.peerquery.server;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/** The servers for clients. They drain at the same time, so none accepts requests meanwhile. */
final class ServerGroup implements AutoCloseable {
  private final List<AutoCloseable> servers = new CopyOnWriteArrayList<>();

  void addServer(AutoCloseable server) {
    servers.add(server);
  }

  @Override
  public void close() {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      servers.forEach(server -> executor.execute(() -> closeServer(server)));
    }
  }

  private static void closeServer(AutoCloseable server) {
    try {
      server.close();
    } catch (Exception exception) {
      LoggerFactory.getLogger(ServerGroup.class).warn("Closing {} failed", server, exception);
    }
  }
}
