package org.peerquery.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.transport.EventLoops;

/**
 * Serves {@link Routes} over HTTP/1.1. Its event loops are not the transport's, so that a flood of
 * clients does not make the peer silent to the network.
 */
public final class HttpServer implements AutoCloseable {
  /**
   * The scheduler shares a saturated core equally among threads. One thread's share is too small
   * for the handshakes of a cold JVM, and with one or two cores for plain HTTP too; see
   * journal/deadlines.md.
   */
  public static final int HTTPS_THREAD_COUNT = 4;

  /**
   * By default Netty's epoll transport accepts one connection for each poll, so a busy event loop
   * leaves the others in the backlog for seconds.
   */
  private static final int MAX_ACCEPTS_PER_POLL = 1024;

  private static final long DRAIN_TIMEOUT_MILLIS = 6000;
  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final HttpCounters counters;
  private final ChannelGroup connections;
  private final Channel listener;
  private volatile boolean isDraining;

  /** Starts listening. {@code tlsContext} is null for plain HTTP. */
  public HttpServer(
      InetSocketAddress address,
      @Nullable SslContext tlsContext,
      Routes routes,
      Authenticator authenticator,
      HttpCounters counters,
      EventLoopGroup eventLoops) {
    this.counters = counters;
    connections = new DefaultChannelGroup(eventLoops.next());
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR, EventLoops.createAcceptLimit(MAX_ACCEPTS_PER_POLL))
            .handler(new HandshakeLimit(/* usesTls= */ tlsContext != null))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    counters.connections.addConnection(channel);
                    connections.add(channel);
                    HandshakeTimer handshakeTimer = new HandshakeTimer();
                    PipeliningDetector pipelining = new PipeliningDetector();
                    if (tlsContext != null) {
                      SslHandler tlsHandler = tlsContext.newHandler(channel.alloc());
                      channel
                          .pipeline()
                          .addLast(handshakeTimer.watchHandshake(tlsHandler), tlsHandler);
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new IdleStateHandler(
                                true, 0, 0, HttpConnection.IDLE_INTERVAL_SECONDS, TimeUnit.SECONDS),
                            pipelining,
                            new HttpServerCodec(),
                            new HttpConnection(
                                routes,
                                authenticator,
                                counters,
                                handshakeTimer,
                                pipelining,
                                () -> isDraining));
                  }
                });
    loadClasses(routes, authenticator);
    listener = EventLoops.bindListener(bootstrap, address, "HTTP");
  }

  /** Refuses one request in memory. On a saturated core, that takes most of a second when cold. */
  private static void loadClasses(Routes routes, Authenticator authenticator) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new HttpServerCodec(),
            new HttpConnection(
                routes,
                authenticator,
                new HttpCounters(),
                new HandshakeTimer(),
                new PipeliningDetector(),
                () -> false));
    channel.writeInbound(
        Unpooled.copiedBuffer(
            "POST /v1/query HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}", StandardCharsets.US_ASCII));
    channel.finishAndReleaseAll();
  }

  int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Refuses new requests, waits for the active ones, and then closes every connection. */
  @Override
  public void close() {
    isDraining = true;
    listener.close().awaitUninterruptibly();
    Deadline deadline = Deadline.afterMillis(DRAIN_TIMEOUT_MILLIS);
    while (counters.activeRequests.get() > 0 && !deadline.isExpired()) {
      LockSupport.parkNanos(DRAIN_POLL_NANOS);
    }
    connections.close().awaitUninterruptibly();
  }
}
