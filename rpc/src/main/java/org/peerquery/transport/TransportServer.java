package org.peerquery.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.TlsContexts;

/** Listens for the connections of other peers, and passes them to the {@link Acceptor}. */
final class TransportServer {
  private static final int MAX_ACCEPTS_PER_POLL = 16;

  private final TransportContext context;
  private final Acceptor acceptor;
  private final Supplier<Gateway> gateway;
  private final SslContext serverTlsContext;
  private final List<Channel> serverChannels = new CopyOnWriteArrayList<>();
  private volatile @Nullable Member localMember;

  TransportServer(TransportContext context, Acceptor acceptor, Supplier<Gateway> gateway) {
    this.gateway = gateway;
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
    EventLoopStalls.watchEventLoops(context.eventLoop());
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

  /** Serves the process at the other end of {@code channel}, whichever end has opened it. */
  InboundConnection acceptChannel(Channel channel) {
    InboundConnection accepted = new InboundConnection(context, acceptor);
    accepted.attachChannel(channel, serverTlsContext);
    acceptor.addConnection(accepted);
    return accepted;
  }

  private ServerBootstrap createServer() {
    return new ServerBootstrap()
        .group(context.eventLoop())
        .option(ChannelOption.RECVBUF_ALLOCATOR, EventLoops.createAcceptLimit(MAX_ACCEPTS_PER_POLL))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addFirst(new PreambleDetector(acceptChannel(channel)));
              }
            });
  }

  /** Tells by the first byte whether a connection starts with TLS, or belongs to a tunnel. */
  private final class PreambleDetector extends ChannelInboundHandlerAdapter {
    private final InboundConnection connection;

    PreambleDetector(InboundConnection connection) {
      this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (bytes.getByte(bytes.readerIndex()) == Preamble.REQUEST_MAGIC >> 24) {
        var _ = Preamble.readTicket(connection.getChannel()).thenAccept(this::routeChannel);
      }
      handlerContext.pipeline().remove(this).fireChannelRead(bytes);
    }

    private void routeChannel(UUID ticket) {
      if (ticket.equals(Preamble.NO_TICKET)) {
        Preamble.acceptTicket(connection.getChannel(), ticket);
      } else {
        connection.detachEngine();
        acceptor.removeConnection(connection);
        gateway.get().redeemTicket(ticket, connection.getChannel());
      }
    }
  }
}
