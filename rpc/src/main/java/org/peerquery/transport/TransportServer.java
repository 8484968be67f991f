package org.peerquery.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.TlsContexts;

/** Listens for the connections of other peers, and passes them to the {@link Acceptor}. */
final class TransportServer {
  private static final int MAX_ACCEPTS_PER_POLL = 16;

  private final TransportContext context;
  private final Acceptor acceptor;
  private final SslContext serverTlsContext;
  private final List<Channel> serverChannels = new CopyOnWriteArrayList<>();
  private volatile @Nullable Member localMember;

  TransportServer(TransportContext context, Acceptor acceptor) {
    this.context = context;
    this.acceptor = acceptor;
    this.serverTlsContext = TlsContexts.createPeerServerContext(context.identity());
  }

  /** Returns this process at its bound address, which works before the address book lists it. */
  @Nullable Member findLocalMember() {
    return localMember;
  }

  /** Blocks until the port is bound, and returns it. */
  int bindPort(String host, int port) {
    ChannelFuture binding =
        createServer()
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .bind(host, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "peer "
              + context.identity().getName()
              + " cannot listen on "
              + host
              + ":"
              + port
              + " ("
              + binding.cause()
              + "); stop the process that uses the port, or choose another address",
          binding.cause());
    }
    serverChannels.add(binding.channel());
    InetSocketAddress address = (InetSocketAddress) binding.channel().localAddress();
    InetAddress localHost =
        address.getAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : address.getAddress();
    localMember =
        new Member(
            context.identity().getName(),
            localHost.getHostAddress(),
            address.getPort(),
            Set.of(),
            context.identity().getFingerprint());
    return address.getPort();
  }

  /** Closes the ports and the accepted connections. Call it on the event loop. */
  void closeChannels() {
    for (Channel channel : serverChannels) {
      var _ = channel.close();
    }
    acceptor.listConnections().forEach(Connection::closeChannel);
  }

  private ServerBootstrap createServer() {
    return new ServerBootstrap()
        .group(context.eventLoop())
        .option(ChannelOption.RECVBUF_ALLOCATOR, EventLoops.createAcceptLimit(MAX_ACCEPTS_PER_POLL))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                InboundConnection connection = new InboundConnection(context, acceptor);
                connection.attachChannel(channel, serverTlsContext);
                acceptor.addConnection(connection);
              }
            });
  }
}
