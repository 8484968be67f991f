package org.peerquery.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.security.TlsContexts;
import org.peerquery.transport.MessageStream.CloseReason;

/** Starts outbound connections. Confined to the event loop. */
final class Connector {
  /** The kernel repeats a SYN after 1 s, so a healed partition is noticed within that time. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private final TransportContext context;
  private final SilenceDetector detector;
  private final SslContext tlsContext;

  private boolean isClosed;

  Connector(TransportContext context) {
    this.context = context;
    this.detector = new SilenceDetector(context);
    this.tlsContext = TlsContexts.createPeerClientContext(context.identity());
  }

  boolean isClosed() {
    return isClosed;
  }

  void refuseConnections() {
    isClosed = true;
  }

  /** Returns a connection that neither fails nor succeeds before the caller's task has ended. */
  OutboundConnection startConnection(PeerLink link) {
    OutboundConnection connection = new OutboundConnection(context, link, detector);
    context
        .eventLoop()
        .execute(
            () -> {
              if (isClosed) {
                connection.closeConnection(CloseReason.REFUSED, "this process is stopping");
              } else if (link.findDestination() == null) {
                context.refreshMembers(
                    hasSucceeded -> resolveDestination(connection, link.findDestination()));
              } else {
                resolveDestination(connection, link.findDestination());
              }
            });
    return connection;
  }

  void probeRoundTrip(Member member, CompletableFuture<Long> roundTripNanos) {
    resolveAddress(
        member,
        address -> {
          ChannelFuture attempt =
              openChannel(
                  address,
                  _ -> {},
                  roundTripNanos::complete,
                  roundTripNanos::completeExceptionally);
          attempt.addListener(ChannelFutureListener.CLOSE);
        });
  }

  private void resolveDestination(OutboundConnection connection, @Nullable Member member) {
    if (member == null) {
      connection.closeConnection(CloseReason.REFUSED, "it is not a member");
      return;
    }
    connection.setDestination(member);
    resolveAddress(member, address -> connectChannel(connection, address));
  }

  /** Calls {@code listener} on the event loop. The address is unresolved if the lookup failed. */
  private void resolveAddress(Member member, Consumer<InetSocketAddress> listener) {
    if (NetUtil.isValidIpV4Address(member.host()) || NetUtil.isValidIpV6Address(member.host())) {
      listener.accept(new InetSocketAddress(member.host(), member.port()));
    } else {
      // A DNS lookup blocks, and a blocked event loop would look silent to other peers.
      Thread.ofPlatform()
          .daemon()
          .name("resolve-" + member.name())
          .start(
              () -> {
                InetSocketAddress address = new InetSocketAddress(member.host(), member.port());
                context.eventLoop().execute(() -> listener.accept(address));
              });
    }
  }

  private void connectChannel(OutboundConnection connection, InetSocketAddress address) {
    if (address.isUnresolved()) {
      connection.closeConnection(
          CloseReason.REFUSED, "the host name " + address.getHostString() + " does not resolve");
    }
    if (connection.isClosed()) {
      return;
    }
    var _ =
        openChannel(
            address,
            channel -> connection.attachChannel(channel, tlsContext),
            nanos -> connection.getWatch().recordRoundTrip(TimeUnit.NANOSECONDS.toMillis(nanos)),
            error ->
                connection.closeConnection(
                    error instanceof ConnectTimeoutException
                        ? CloseReason.SILENT
                        : CloseReason.REFUSED,
                    String.valueOf(error.getMessage())));
  }

  private ChannelFuture openChannel(
      InetSocketAddress address,
      Consumer<Channel> initializer,
      LongConsumer roundTripListener,
      Consumer<Throwable> failureListener) {
    ChannelFuture attempt =
        new Bootstrap()
            .group(context.eventLoop())
            .disableResolver()
            .channel(EventLoops.getChannelClass())
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializer.accept(channel);
                  }
                })
            .connect(address);
    long startNanos = System.nanoTime();
    return attempt.addListener(
        result -> {
          if (!result.isSuccess()) {
            failureListener.accept(result.cause());
          } else if (attempt.channel() instanceof EpollSocketChannel channel && channel.isOpen()) {
            // The kernel's value excludes repeated SYNs and the delay of this event loop.
            roundTripListener.accept(TimeUnit.MICROSECONDS.toNanos(channel.tcpInfo().rtt()));
          } else {
            roundTripListener.accept(System.nanoTime() - startNanos);
          }
        });
  }
}
