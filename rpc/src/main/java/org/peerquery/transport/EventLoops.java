package org.peerquery.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Netty's epoll classes where the native library loads, and its NIO classes elsewhere. */
public final class EventLoops {
  private EventLoops() {}

  /**
   * Creates a group of daemon threads. Netty does not replace one that dies, and only logs that.
   */
  public static EventLoopGroup createGroup(int threadCount) {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("event-loop", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    for (EventExecutor loop : group) {
      var _ =
          loop.terminationFuture()
              .addListener(
                  termination -> {
                    if (!termination.isSuccess()) {
                      DaemonThreads.reportFatalFailure(termination.cause());
                    }
                  });
    }
    return group;
  }

  /** Returns a server's {@code RECVBUF_ALLOCATOR}. The default accepts one connection a poll. */
  public static RecvByteBufAllocator createAcceptLimit(int maxAcceptsPerPoll) {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(maxAcceptsPerPoll);
  }

  /** Listens on {@code address}, or throws an error that names {@code protocol}. */
  public static Channel bindListener(
      ServerBootstrap bootstrap, InetSocketAddress address, String protocol) {
    ChannelFuture binding =
        bootstrap
            .channel(getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "cannot listen for %s on %s:%s (%s); free the port or choose another"
              .formatted(
                  protocol,
                  address.getHostString(),
                  address.getPort(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    EventLoopStalls.watchEventLoops(bootstrap.config().group());
    return binding.channel();
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
