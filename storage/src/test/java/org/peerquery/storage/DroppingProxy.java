package org.peerquery.storage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards a loopback port, and can lose its open connections without a FIN or RST. */
final class DroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
  private final List<Socket> clientSockets = new CopyOnWriteArrayList<>();
  private final List<Socket> serverSockets = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  private volatile int serverPort;

  DroppingProxy(int initialServerPort) throws IOException {
    serverPort = initialServerPort;
    var _ =
        executor.submit(
            () -> {
              while (true) {
                Socket client = listener.accept();
                clientSockets.add(client);
                Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                serverSockets.add(server);
                startCopy(client, server);
                startCopy(server, client);
              }
            });
  }

  private void startCopy(Socket source, Socket destination) throws IOException {
    destination.setTcpNoDelay(true);
    var _ =
        executor.submit(() -> source.getInputStream().transferTo(destination.getOutputStream()));
  }

  /** Applies to new connections. */
  void setServerPort(int port) {
    serverPort = port;
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Closes only the server's side of each connection. */
  void dropConnections() throws IOException {
    for (Socket socket : serverSockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    dropConnections();
    for (Socket socket : clientSockets) {
      socket.close();
    }
    executor.shutdownNow();
  }
}
