package org.peerquery.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An HTTP CONNECT proxy with a password, which reaches only the given loopback ports. */
public final class TestProxy implements AutoCloseable {
  private static final String CREDENTIALS =
      Base64.getEncoder().encodeToString("archive:p@ss:word".getBytes(ISO_8859_1));

  private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
  private final Set<Integer> allowedPorts;
  private final Set<Integer> requestedPorts = ConcurrentHashMap.newKeySet();
  private volatile boolean defersCloses;

  public TestProxy(Set<Integer> allowedPorts) throws IOException {
    this.allowedPorts = allowedPorts;
    startTask(
        () -> {
          while (true) {
            Socket client = listener.accept();
            startTask(() -> serveClient(client));
          }
        });
  }

  public String getUrl() {
    return "http://archive:p%40ss:word@127.0.0.1:" + listener.getLocalPort();
  }

  public Set<Integer> getRequestedPorts() {
    return Set.copyOf(requestedPorts);
  }

  /** From now on, a client learns that its server has closed only when it next sends data. */
  public void deferCloses() {
    defersCloses = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveClient(Socket client) throws IOException {
    try (client) {
      StringBuilder request = new StringBuilder();
      while (request.indexOf("\r\n\r\n") < 0) {
        int next = client.getInputStream().read();
        if (next < 0) {
          return;
        }
        request.append((char) next);
      }
      int port =
          Integer.parseInt(request.toString().replaceFirst("(?s)CONNECT \\S+:(\\d+) .*", "$1"));
      requestedPorts.add(port);
      if (request.indexOf("Basic " + CREDENTIALS) < 0) {
        sendStatus(client, "407 Proxy Authentication Required\r\nContent-Length: 0");
      } else if (!allowedPorts.contains(port)) {
        sendStatus(client, "403 Forbidden\r\nContent-Length: 0");
      } else {
        try (Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
          sendStatus(client, "200 Connection established");
          startTask(
              () -> {
                try (server) {
                  copyBytes(server, client);
                } finally {
                  if (!defersCloses) {
                    client.close();
                  }
                }
              });
          copyBytes(client, server);
        }
      }
    }
  }

  private static void sendStatus(Socket client, String status) throws IOException {
    client.getOutputStream().write(("HTTP/1.1 " + status + "\r\n\r\n").getBytes(ISO_8859_1));
  }

  private static void copyBytes(Socket source, Socket destination) throws IOException {
    destination.setTcpNoDelay(true);
    source.getInputStream().transferTo(destination.getOutputStream());
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void startTask(SocketTask task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (IOException _) {
            // A closed socket ends the task.
          }
        });
  }
}
