package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.server.http.HandshakeLimit.MAX_WAIT_NANOS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.transport.EventLoops;

@Timeout(60)
final class HandshakeLimitTest {
  private static final long RESUME_NANOS = 10 * MAX_WAIT_NANOS;

  private final HandshakeLimit limit = new HandshakeLimit(/* usesTls= */ true);

  @Test
  void connectionsOfSeparatePausesAreNoBacklog() {
    for (int index = 1; index <= 2 * HandshakeLimit.MIN_BACKLOG_COUNT; index++) {
      assertThat(limit.admitArrival(2L * index * RESUME_NANOS, (2L * index + 1) * RESUME_NANOS))
          .isTrue();
    }
  }

  @Test
  void oldConnectionsAreRefusedOnlyOnceTheBacklogPersists() {
    for (int count = 0; count < HandshakeLimit.MIN_BACKLOG_COUNT; count++) {
      assertThat(limit.admitArrival(0, RESUME_NANOS)).isTrue();
    }
    assertThat(limit.admitArrival(0, RESUME_NANOS + MAX_WAIT_NANOS - 1)).isTrue();
    assertThat(limit.admitArrival(0, RESUME_NANOS + MAX_WAIT_NANOS)).isFalse();
  }

  @Test
  void connectionThatItsClientHasClosedIsClosedWithoutAHandshake() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup eventLoops = EventLoops.createGroup(1);
    BlockingQueue<Integer> admittedPorts = new LinkedBlockingQueue<>();
    Channel listener =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.AUTO_READ, false)
            .handler(limit)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    admittedPorts.add(channel.remoteAddress().getPort());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    try (Socket closed = new Socket();
        Socket open = new Socket()) {
      closed.connect(listener.localAddress());
      closed.shutdownOutput();
      open.connect(listener.localAddress());
      listener.config().setAutoRead(true);
      assertThat(admittedPorts.take()).isEqualTo(open.getLocalPort());
      assertThat(closed.getInputStream().read()).isEqualTo(-1);
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void recentConnectionIsServedAndEndsTheRefusals() {
    for (int count = 0; count < HandshakeLimit.MIN_BACKLOG_COUNT; count++) {
      limit.admitArrival(0, RESUME_NANOS);
    }
    assertThat(limit.admitArrival(0, RESUME_NANOS + MAX_WAIT_NANOS)).isFalse();
    assertThat(limit.admitArrival(2 * RESUME_NANOS, 2 * RESUME_NANOS)).isTrue();
    assertThat(limit.admitArrival(2 * RESUME_NANOS, 3 * RESUME_NANOS)).isTrue();
  }
}
