package org.peerquery.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.peerquery.security.TlsContexts;
import org.peerquery.transport.MessageStream.CloseReason;

/** Starts outbound connections. Confined to the event loop. */
final class Connector {
  /** A later failure of an attempt is a timeout, for which further requests must not wait. */
  private static final long MAX_REFUSAL_MILLIS = SocketOpener.CONNECT_TIMEOUT_MILLIS - 100;

  private static final long MAX_ESTIMATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TransportContext context;
  private final Dialer dialer;
  private final FailureDetector detector;
  private final SslContext tlsContext;

  private boolean isClosed;

  Connector(TransportContext context, Dialer dialer) {
    this.context = context;
    this.dialer = dialer;
    this.detector = new FailureDetector(context);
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
                context.refreshMembers(hasSucceeded -> openChannel(connection, link));
              } else {
                openChannel(connection, link);
              }
            });
    return connection;
  }

  void probeRoundTrip(Member member, CompletableFuture<Long> roundTripNanos) {
    long startNanos = System.nanoTime();
    var _ =
        dialer
            .openChannel(member, null)
            .whenComplete(
                (channel, failure) -> {
                  if (failure == null) {
                    roundTripNanos.complete(estimateRoundTripNanos(channel, startNanos));
                    var _ = channel.close();
                  } else {
                    roundTripNanos.completeExceptionally(failure);
                  }
                });
  }

  private void openChannel(OutboundConnection connection, PeerLink link) {
    Member member = link.findDestination();
    if (member == null) {
      connection.closeConnection(CloseReason.REFUSED, "it is not a member");
      return;
    }
    connection.setDestination(member);
    long startNanos = System.nanoTime();
    String lastGateway = link.getLastGateway();
    if (lastGateway != null && link.getOutages().isSilent()) {
      var _ =
          dialer
              .pingGateway(lastGateway)
              .thenApply(TimeUnit.NANOSECONDS::toMillis)
              .thenAcceptAsync(connection.getWatch()::recordGatewayReply, context.eventLoop());
    }
    var _ =
        dialer
            .openChannel(member, lastGateway)
            .whenComplete(
                (channel, failure) -> {
                  if (failure != null) {
                    connection.closeConnection(
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                                > MAX_REFUSAL_MILLIS
                            ? CloseReason.SILENT
                            : CloseReason.REFUSED,
                        SocketOpener.describeFailure(failure));
                  } else if (connection.isClosed()) {
                    var _ = channel.close();
                  } else {
                    link.setLastGateway(channel.attr(Dialer.REPLACEABLE_GATEWAY).get());
                    connection
                        .getWatch()
                        .recordRoundTrip(
                            TimeUnit.NANOSECONDS.toMillis(
                                estimateRoundTripNanos(channel, startNanos)));
                    connection.attachChannel(channel, tlsContext);
                  }
                });
  }

  /** Returns the round trip to the other end of {@code channel}, whose opening has just ended. */
  private static long estimateRoundTripNanos(Channel channel, long startNanos) {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (SocketOpener.isIndirect(channel)) {
      // The opening took about two round trips on each hop, and any wait for a silent gateway.
      return Math.min(elapsedNanos / 2, MAX_ESTIMATE_NANOS);
    }
    // The kernel's value excludes repeated SYNs and the delay of this event loop.
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt())
        : elapsedNanos;
  }
}
