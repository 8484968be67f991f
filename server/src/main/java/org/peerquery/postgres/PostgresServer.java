package org.peerquery.postgres;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.admission.ClientQuota;
import org.peerquery.model.MemoryBudget;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.statement.Backend;
import org.peerquery.transport.EventLoops;

/** Serves read-only queries in version 3.0 of PostgreSQL's frontend/backend protocol. */
public final class PostgresServer implements AutoCloseable {
  private static final long MAX_MEMORY_BYTES = MemoryBudget.POSTGRES_CONNECTIONS.getBytes();
  private static final long DRAIN_TIMEOUT_SECONDS = 6;

  private final Backend backend;
  private final @Nullable SslContext tlsContext;
  private final SessionTable sessions;
  private final ClientQuota memoryQuota = new ClientQuota(MAX_MEMORY_BYTES, 0);
  private final ChannelGroup connections;
  private final Channel listener;

  /**
   * Starts listening.
   *
   * @param tlsContext makes TLS mandatory; without it, there is none
   * @param authenticator returns the client id of a valid token
   */
  public PostgresServer(
      InetSocketAddress address,
      @Nullable SslContext tlsContext,
      Function<String, OptionalLong> authenticator,
      Backend backend,
      EventLoopGroup eventLoops) {
    this.backend = backend;
    this.tlsContext = tlsContext;
    sessions = new SessionTable(backend, authenticator);
    connections = new DefaultChannelGroup(eventLoops.next());
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    startConnection(channel);
                  }
                });
    listener = EventLoops.bindListener(bootstrap, address, "the PostgreSQL protocol");
  }

  int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  long getUsedBytes() {
    return memoryQuota.getUsedAmount();
  }

  /** Lets the running statements finish for a few seconds, and then closes every connection. */
  @Override
  public void close() throws SQLException {
    listener.close().awaitUninterruptibly();
    for (Channel channel : connections) {
      MessageReader reader = channel.pipeline().get(MessageReader.class);
      if (reader != null) {
        reader.endMessages(
            SqlState.ADMIN_SHUTDOWN.createError(
                "the peer is shutting down; reconnect once it has restarted"));
      }
    }
    connections.newCloseFuture().awaitUninterruptibly(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    connections.close().awaitUninterruptibly();
    backend.close();
  }

  private void startConnection(Channel channel) {
    connections.add(channel);
    sessions.addConnection(channel);
    ConnectionMemory memory = new ConnectionMemory(memoryQuota);
    MessageReader reader = new MessageReader(channel, tlsContext, memory);
    channel.pipeline().addLast(reader);
    var _ =
        channel
            .closeFuture()
            .addListener(
                closed ->
                    reader.endMessages(
                        SqlState.PROTOCOL_VIOLATION.createError("the connection is closed")));
    Thread.ofVirtual()
        .name("postgres")
        .start(new PostgresConnection(channel, reader, memory, sessions));
  }
}
