package org.peerquery.dispatch;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP proxy to a loopback port, which passes on at most 1 MB a second of each reply stream. */
final class SlowLink implements AutoCloseable {
  private static final int BYTES_PER_MILLI = 1_000;
  private static final int BUFFER_BYTES = 16 << 10;

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final AtomicLong replyByteCount = new AtomicLong();

  SlowLink(int serverPort) throws IOException {
    startTask(
        () -> {
          while (true) {
            Socket client = listener.accept();
            startTask(() -> serveClient(client, serverPort));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  long getReplyByteCount() {
    return replyByteCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private long serveClient(Socket client, int serverPort) throws IOException {
    try (client;
        Socket server = new Socket()) {
      server.setReceiveBufferSize(BUFFER_BYTES);
      server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
      startTask(() -> copyReplies(server.getInputStream(), client));
      return client.getInputStream().transferTo(server.getOutputStream());
    }
  }

  private long copyReplies(InputStream replies, Socket client)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (client) {
      for (int length = replies.read(buffer); length >= 0; length = replies.read(buffer)) {
        client.getOutputStream().write(buffer, 0, length);
        replyByteCount.addAndGet(length);
        Thread.sleep(length / BYTES_PER_MILLI);
      }
    }
    return replyByteCount.get();
  }

  /** The exception of a closed socket ends {@code task}. */
  private static void startTask(Callable<Long> task) {
    Thread.startVirtualThread(new FutureTask<>(task));
  }
}
