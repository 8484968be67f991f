package org.peerquery.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TcpStateTest {
  @Test
  void reportsACloseThatTheEventLoopHasNotRead() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup eventLoops = EventLoops.createGroup(1);
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    try {
      ServerBootstrap bootstrap =
          new ServerBootstrap()
              .group(eventLoops)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      accepted.complete(channel);
                      // The blocked event loop stands in for a paused process.
                      resumption.join();
                    }
                  });
      InetAddress host = InetAddress.getLoopbackAddress();
      Channel listener = EventLoops.bindListener(bootstrap, new InetSocketAddress(host, 0), "test");
      Channel channel;
      try (Socket _ = new Socket(host, ((InetSocketAddress) listener.localAddress()).getPort())) {
        channel = accepted.get(1, TimeUnit.MINUTES);
        assertThat(TcpState.isClosedByClient(channel)).isFalse();
      }
      waitUntil("the kernel reports the close", () -> TcpState.isClosedByClient(channel));
      assertThat(channel.isActive()).isTrue();
    } finally {
      resumption.complete(true);
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
