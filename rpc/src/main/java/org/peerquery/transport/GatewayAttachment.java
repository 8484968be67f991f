package org.peerquery.transport;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.TransportProto;
import org.peerquery.wire.Messages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a listening port: it holds a stream to one {@link Gateway}, and opens a TCP connection
 * for each ticket that arrives. Confined to the event loop, except {@link #isAttached}.
 */
final class GatewayAttachment implements MessageStream.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayAttachment.class);
  private static final long HEARTBEAT_INTERVAL_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 400;

  private final String gateway;
  private final TransportContext context;
  private final NettyTransport transport;
  private final Dialer dialer;
  private final Consumer<Channel> channelAcceptor;
  private @Nullable MessageStream stream;
  private @Nullable Future<?> nextHeartbeat;
  private boolean isAwaitingReply;
  private boolean isStopped;
  private volatile boolean isAttached;

  GatewayAttachment(
      String gateway,
      TransportContext context,
      NettyTransport transport,
      Dialer dialer,
      Consumer<Channel> channelAcceptor) {
    this.gateway = gateway;
    this.context = context;
    this.transport = transport;
    this.dialer = dialer;
    this.channelAcceptor = channelAcceptor;
  }

  String getGateway() {
    return gateway;
  }

  boolean isAttached() {
    return isAttached;
  }

  /** Opens the stream if necessary, and repeats until {@link #stopHeartbeats}. */
  void sendHeartbeat() {
    if (isStopped) {
      return;
    }
    if (stream == null) {
      stream = transport.openStream(gateway, TransportProtocol.ATTACH, this);
    }
    if (stream != null) {
      isAwaitingReply = true;
      stream.sendData(transport.getAddressProber().encodeProcess());
    }
    scheduleHeartbeat(stream == null ? RETRY_MILLIS : HEARTBEAT_INTERVAL_MILLIS);
  }

  void stopHeartbeats() {
    isStopped = true;
  }

  @Override
  public void handleData(byte[] ticket) {
    if (ticket.length == 0) {
      if (!isAttached) {
        LOGGER.info("connected to gateway {}", gateway);
      }
      isAwaitingReply = false;
      isAttached = true;
      return;
    }
    if (Messages.parseMessage(TransportProto.Ticket.parser(), ticket).getIsSuperseded()) {
      transport.reportGatewayLoss();
      return;
    }
    var _ =
        dialer
            .redeemTicket(gateway, ticket)
            .whenComplete(
                (channel, failure) -> {
                  if (failure != null) {
                    LOGGER.debug("the callback to gateway {} failed", gateway, failure);
                  } else if (isStopped) {
                    var _ = channel.close();
                  } else {
                    channelAcceptor.accept(channel);
                  }
                });
  }

  @Override
  public void handleClose(MessageStream.CloseReason reason) {
    if (isAttached && !isStopped) {
      LOGGER.warn("lost the connection to gateway {}; reconnecting", gateway);
      transport.reportGatewayLoss();
    }
    isAttached = false;
    stream = null;
    // Each attempt to reach a gateway that has left refreshes the directory at the voters.
    scheduleHeartbeat(
        context.addressBook().findMember(gateway) == null
            ? 10 * HEARTBEAT_INTERVAL_MILLIS
            : RETRY_MILLIS);
  }

  @Override
  public boolean isAwaitingData() {
    return isAwaitingReply;
  }

  private void scheduleHeartbeat(long delayMillis) {
    if (nextHeartbeat != null) {
      nextHeartbeat.cancel(false);
    }
    nextHeartbeat = context.scheduleTask(this::sendHeartbeat, delayMillis);
  }
}
