package org.peerquery.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.proxy.ProxyConnectException;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Opens TCP connections, directly or through an HTTP proxy. Confined to the event loop. A channel
 * is delivered before its first read, so the caller can still add its handler.
 */
final class SocketOpener {
  /** The kernel repeats a SYN after 1 s, so a healed partition is noticed within that time. */
  static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private static final int KEEPALIVE_SECONDS = 25;
  private static final AttributeKey<Boolean> INDIRECT = AttributeKey.valueOf("indirect");

  private final EventLoop eventLoop;
  private final @Nullable HttpProxy proxy;

  SocketOpener(EventLoop eventLoop, @Nullable HttpProxy proxy) {
    this.eventLoop = eventLoop;
    this.proxy = proxy;
  }

  /** Returns whether {@code channel} leads through a proxy or a gateway. */
  static boolean isIndirect(Channel channel) {
    return channel.hasAttr(INDIRECT);
  }

  /** Also keeps a stateful firewall from dropping {@code channel} while it is idle. */
  static void markIndirect(Channel channel) {
    channel.attr(INDIRECT).set(true);
    if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket.config().setTcpKeepIdle(KEEPALIVE_SECONDS).setTcpKeepIntvl(KEEPALIVE_SECONDS);
    }
  }

  static String describeFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? describeFailure(failure.getCause())
        : String.valueOf(failure.getMessage());
  }

  CompletableFuture<Channel> openChannel(Address address) {
    return proxy == null ? openDirectChannel(address) : new ProxyClient(proxy).openChannel(address);
  }

  CompletableFuture<Channel> openDirectChannel(Address address) {
    return resolveHost(address.host(), address.port())
        .thenCompose(
            resolved -> {
              ChannelFuture attempt = connectSocket(resolved, new ChannelInboundHandlerAdapter());
              return awaitChannel(attempt.channel(), attempt);
            });
  }

  private CompletableFuture<InetSocketAddress> resolveHost(String host, int port) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return CompletableFuture.completedFuture(new InetSocketAddress(host, port));
    }
    // A DNS lookup blocks, and a blocked event loop would look silent to other peers.
    return DaemonThreads.startTask("resolve-" + host, () -> new InetSocketAddress(host, port))
        .thenComposeAsync(
            address ->
                address.isUnresolved()
                    ? CompletableFuture.failedFuture(
                        new UnknownHostException("the host name " + host + " does not resolve"))
                    : CompletableFuture.completedFuture(address),
            eventLoop);
  }

  private ChannelFuture connectSocket(InetSocketAddress address, ChannelHandler handler) {
    return new Bootstrap()
        .group(eventLoop)
        .disableResolver()
        .channel(EventLoops.getChannelClass())
        .option(ChannelOption.SO_KEEPALIVE, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(handler)
        .connect(address);
  }

  private static CompletableFuture<Channel> awaitChannel(Channel channel, Future<?> attempt) {
    CompletableFuture<Channel> opening = new CompletableFuture<>();
    var _ =
        attempt.addListener(
            result -> {
              if (result.isSuccess()) {
                opening.complete(channel);
              } else {
                opening.completeExceptionally(result.cause());
              }
            });
    return opening;
  }

  /** Keeps Netty from logging a stack trace for each refusal, which the connect future reports. */
  private static final class ProxyFailureFilter extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof ProxyConnectException)) {
        context.fireExceptionCaught(cause);
      }
    }
  }

  /** A class of its own, so that a peer without a proxy loads none of Netty's proxy classes. */
  private final class ProxyClient {
    private static final long RESPONSE_TIMEOUT_MILLIS = 5_000;

    private final HttpProxy server;

    ProxyClient(HttpProxy server) {
      this.server = server;
    }

    /** The proxy resolves the host name, which a host behind it often cannot. */
    CompletableFuture<Channel> openChannel(Address address) {
      return resolveHost(server.url().getHost(), server.url().getPort())
          .thenCompose(
              proxyAddress -> {
                HttpProxyHandler handler = createHandler(proxyAddress);
                handler.setConnectTimeoutMillis(RESPONSE_TIMEOUT_MILLIS);
                ChannelFuture attempt =
                    connectSocket(
                        InetSocketAddress.createUnresolved(address.host(), address.port()),
                        handler);
                attempt.channel().pipeline().addLast(new ProxyFailureFilter());
                return awaitChannel(attempt.channel(), attempt)
                    .thenCompose(channel -> awaitChannel(channel, handler.connectFuture()));
              })
          .handle(
              (channel, failure) -> {
                if (failure != null) {
                  throw new PeerQueryException(
                      ErrorCode.UNAVAILABLE,
                      "CONNECT %s through the proxy %s failed: %s"
                          .formatted(
                              address,
                              server,
                              describeFailure(failure).replaceFirst("^http, .* => [^,]*, ", "")));
                }
                markIndirect(channel);
                return channel;
              });
    }

    private HttpProxyHandler createHandler(InetSocketAddress proxyAddress) {
      String userInfo = server.url().getUserInfo();
      if (userInfo == null) {
        return new HttpProxyHandler(proxyAddress);
      }
      String[] credentials = userInfo.split(":", 2);
      return new HttpProxyHandler(
          proxyAddress, credentials[0], credentials.length == 2 ? credentials[1] : "");
    }
  }
}
