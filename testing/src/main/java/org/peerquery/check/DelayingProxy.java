package org.peerquery.check;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Forwards TCP ports from a second loopback address to the first, and can delay what the clients
 * send. It changes no byte. Thread-safe.
 */
final class DelayingProxy implements AutoCloseable {
  static final String ADDRESS = "127.0.0.2";

  private static final int BUFFER_SIZE = 16_384;
  private static final CompletableFuture<Boolean> RELEASED =
      CompletableFuture.completedFuture(true);

  private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
  private final AtomicLong connectionCount = new AtomicLong();
  private volatile long delayedConnectionCount;
  private volatile CompletableFuture<Boolean> release = RELEASED;

  void listenOn(List<Integer> ports) throws IOException {
    for (int port : ports) {
      ServerSocket listener = new ServerSocket(port, 0, InetAddress.ofLiteral(ADDRESS));
      sockets.add(listener);
      Thread.ofVirtual().start(() -> acceptConnections(listener));
    }
  }

  /** Delays the connections that exist now, until {@link #releaseBytes}. New ones work. */
  void delayBytes() {
    delayedConnectionCount = connectionCount.get();
    release = new CompletableFuture<>();
  }

  void releaseBytes() {
    release.complete(true);
  }

  @Override
  public void close() throws IOException {
    releaseBytes();
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections(ServerSocket listener) {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        sockets.add(client);
        forwardConnection(client);
      } catch (IOException _) {
        // The listener is closed, or the destination is down.
      }
    }
  }

  private void forwardConnection(Socket client) throws IOException {
    Socket server;
    try {
      server = new Socket(InetAddress.getLoopbackAddress(), client.getLocalPort());
    } catch (IOException exception) {
      client.close();
      throw exception;
    }
    sockets.add(server);
    long index = connectionCount.getAndIncrement();
    Thread.ofVirtual()
        .start(
            () ->
                copyBytes(
                    client, server, () -> index < delayedConnectionCount ? release : RELEASED));
    Thread.ofVirtual().start(() -> copyBytes(server, client, () -> RELEASED));
  }

  /** Leaves both sockets open, so that delayed bytes arrive after their sender has gone. */
  private static void copyBytes(
      Socket source, Socket destination, Supplier<CompletableFuture<Boolean>> barrier) {
    byte[] buffer = new byte[BUFFER_SIZE];
    try {
      destination.setTcpNoDelay(true);
      try {
        for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
          barrier.get().join();
          destination.getOutputStream().write(buffer, 0, length);
        }
      } finally {
        barrier.get().join();
        destination.shutdownOutput();
      }
    } catch (IOException _) {
      // One end has reset the connection.
    }
  }
}
