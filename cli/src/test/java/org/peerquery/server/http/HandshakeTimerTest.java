package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import io.netty.channel.EventLoopGroup;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.client.HttpClients;
import org.peerquery.model.Deadline;
import org.peerquery.security.CertificateAuthority;
import org.peerquery.security.TlsContexts;
import org.peerquery.transport.EventLoops;

@Timeout(60)
class HandshakeTimerTest {
  private static final long CLIENT_DELAY_MILLIS = 300;

  private final HandshakeTimer timer = new HandshakeTimer();

  @Test
  void connectionWithoutTlsHasNoWait() {
    assertThat(timer.takeWaitNanos(900)).isZero();
  }

  @Test
  void firstRequestWaitedForTheHandshakeButNotForTheIdleTime() {
    timer.recordStart(100);
    timer.recordEnd(700);
    assertThat(timer.takeWaitNanos(900)).isEqualTo(600);
    assertThat(timer.takeWaitNanos(950)).isZero();
  }

  @Test
  void waitEndsAtTheArrivalOfARequestThatIsReadLate() {
    timer.recordStart(100);
    timer.recordEnd(700);
    assertThat(timer.takeWaitNanos(400)).isEqualTo(300);
  }

  @Test
  void connectionOpenedInAdvanceHasNoWait() {
    timer.recordStart(100);
    timer.recordEnd(700);
    assertThat(timer.takeWaitNanos(700 + HandshakeTimer.MAX_IDLE_NANOS)).isZero();
  }

  @Test
  void serverReportsASlowHandshakeToTheFirstCall(@TempDir Path directory) throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    Path caFile = directory.resolve("ca.pem");
    authority.writeCertificate(caFile);
    BlockingQueue<Long> waits = new LinkedBlockingQueue<>();
    Routes routes = new Routes();
    routes.addRoute(
        "GET",
        "/wait",
        Access.PUBLIC,
        call -> {
          waits.add(TimeUnit.NANOSECONDS.toMillis(call.transferNanos()));
          return CompletableFuture.completedFuture(ApiResponse.ofText(""));
        });
    EventLoopGroup eventLoops = EventLoops.createGroup(HttpServer.HTTPS_THREAD_COUNT);
    try (HttpServer server =
            new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsContexts.createHttpsContext(
                    authority.issueServerIdentity("bonn", List.of("localhost"))),
                routes,
                new Tokens("query-token", "admin-token"),
                new HttpCounters(),
                eventLoops);
        Socket socket =
            HttpClients.createSslContext(caFile)
                .getSocketFactory()
                .createSocket(
                    openDelayedSocket(server.getPort()), "localhost", server.getPort(), true)) {
      socket
          .getOutputStream()
          .write("GET /wait HTTP/1.1\r\n\r\n".repeat(2).getBytes(StandardCharsets.US_ASCII));
      // The kernel's arrival times are rounded to clock ticks.
      assertThat(waits.take()).isGreaterThan(CLIENT_DELAY_MILLIS / 2);
      assertThat(waits.take()).isZero();
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  /** Returns a socket that delivers the server's first bytes after {@link #CLIENT_DELAY_MILLIS}. */
  private static Socket openDelayedSocket(int port) throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), port) {
      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          private boolean wasDelayed;

          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            if (!wasDelayed) {
              wasDelayed = true;
              waitUntil(
                  "the delay has passed", Deadline.afterMillis(CLIENT_DELAY_MILLIS)::isExpired);
            }
            return count;
          }
        };
      }
    };
  }
}
