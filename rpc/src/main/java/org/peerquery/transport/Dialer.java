package org.peerquery.transport;

import static org.peerquery.wire.Messages.parseMessage;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.TransportProto;

/**
 * Opens a byte stream to a member, on which the caller then runs TLS. The stream is a TCP
 * connection, or a tunnel through a {@link Gateway} of this process or of that member. A gateway
 * reaches the member with its own dialer, so a tunnel passes at most two. Confined to the event
 * loop.
 */
final class Dialer {
  /** The gateway that a tunnel passes, if another one could replace it. */
  static final AttributeKey<String> REPLACEABLE_GATEWAY = AttributeKey.valueOf("gateway");

  private static final long FORMER_GATEWAY_DELAY_MILLIS = 5_000;

  private static final long TUNNEL_TIMEOUT_MILLIS = 10_000;

  private final TransportContext context;
  private final NettyTransport transport;
  private final List<String> ownGateways;
  private final Map<Channel, String> gatewaysByTunnel = new ConcurrentHashMap<>();
  private final SocketOpener sockets;

  Dialer(TransportContext context, NettyTransport transport, Egress egress) {
    this.context = context;
    this.transport = transport;
    ownGateways = egress.gateways();
    sockets = new SocketOpener(context.eventLoop(), egress.proxy());
  }

  /** Opens a stream. It tries {@code failedGateway}, which carried the previous one, last. */
  CompletableFuture<Channel> openChannel(Member member, @Nullable String failedGateway) {
    if (member.equals(transport.findLocalMember())) {
      return sockets.openDirectChannel(member.address());
    }
    List<String> gateways = ownGateways.isEmpty() ? member.address().gateways() : ownGateways;
    if (gateways.isEmpty()
        || (ownGateways.contains(member.name()) && !member.address().usesGateways())) {
      return sockets.openChannel(member.address());
    }
    Comparator<String> preference =
        Comparator.comparing(transport::isSuspected)
            .thenComparing(gateway -> !gateway.equals(transport.getLocalName()))
            .thenComparing(gateway -> gateway.equals(failedGateway))
            .thenComparing(gateway -> !member.address().gateways().contains(gateway));
    return tryGateways(member, gateways.stream().sorted(preference).iterator(), new ArrayList<>());
  }

  /** Returns the round trip to {@code gateway} in nanoseconds, once its process has answered. */
  CompletableFuture<Long> pingGateway(String gateway) {
    return transport
        .sendRequest(
            gateway,
            TransportProtocol.IDENTIFY,
            Frame.NO_PAYLOAD,
            Deadline.afterMillis(TUNNEL_TIMEOUT_MILLIS))
        .thenCombine(transport.measureRoundTripNanos(gateway), (_, nanos) -> nanos);
  }

  /** Closes the tunnels through former members, after a delay in which a leave gets its reply. */
  void closeFormerGatewayTunnels() {
    gatewaysByTunnel.forEach(
        (channel, gateway) -> {
          if (context.addressBook().findMember(gateway) == null) {
            var _ =
                context.scheduleTask(
                    () -> Gateway.closeChannel(channel), FORMER_GATEWAY_DELAY_MILLIS);
          }
        });
  }

  private Channel recordTunnel(Channel channel, String gateway) {
    gatewaysByTunnel.put(channel, gateway);
    var _ = channel.closeFuture().addListener(_ -> gatewaysByTunnel.remove(channel));
    return channel;
  }

  /** Connects to {@code gateway}, and presents the encoded {@code ticket} that it has issued. */
  CompletableFuture<Channel> redeemTicket(String gateway, byte[] ticket) {
    var parsed = parseMessage(TransportProto.Ticket.parser(), ticket);
    Member member = context.addressBook().findMember(gateway);
    if (member == null) {
      return createFailure("gateway " + gateway + " is not a member");
    }
    return sockets
        .openChannel(member.address())
        .thenCompose(
            channel -> Preamble.presentTicket(channel, new UUID(parsed.getHigh(), parsed.getLow())))
        .thenApply(channel -> recordTunnel(channel, gateway));
  }

  private CompletableFuture<Channel> tryGateways(
      Member member, Iterator<String> gateways, List<String> failures) {
    if (!gateways.hasNext()) {
      return createFailure(String.join("; ", failures));
    }
    String gateway = gateways.next();
    return openTunnel(member, gateway)
        .thenApply(
            channel -> {
              if ((gateways.hasNext() || !failures.isEmpty())
                  && !gateway.equals(transport.getLocalName())) {
                channel.attr(REPLACEABLE_GATEWAY).set(gateway);
              }
              return channel;
            })
        .exceptionallyCompose(
            failure -> {
              failures.add("gateway " + gateway + ": " + SocketOpener.describeFailure(failure));
              return tryGateways(member, gateways, failures);
            });
  }

  private CompletableFuture<Channel> openTunnel(Member member, String gateway) {
    if (gateway.equals(transport.getLocalName())) {
      return transport.getGateway().requestCallback(member.name());
    }
    Member listed = context.addressBook().findMember(gateway);
    if (listed != null && listed.address().usesGateways()) {
      return createFailure("it has no inbound port");
    }
    var request =
        TransportProto.TunnelRequest.newBuilder()
            .setDestination(member.name())
            .setIsLastHop(ownGateways.isEmpty())
            .build()
            .toByteArray();
    Deadline deadline = Deadline.afterMillis(TUNNEL_TIMEOUT_MILLIS);
    // Only a voter can confirm a gateway's new key, and this gateway may be the only way to one.
    // TLS runs between the ends, so the unconfirmed key gets nothing but the request for a ticket.
    String fingerprint =
        ownGateways.contains(gateway) && member.hasRole(Role.VOTER)
            ? transport.findUnexpectedFingerprint(gateway)
            : null;
    return (listed == null || fingerprint == null
            ? transport.sendRequest(gateway, TransportProtocol.TUNNEL, request, deadline)
            : transport.sendOnNewConnection(
                listed.replaceFingerprint(fingerprint),
                TransportProtocol.TUNNEL,
                request,
                deadline))
        .thenCompose(ticket -> redeemTicket(gateway, ticket));
  }

  static <T> CompletableFuture<T> createFailure(String message) {
    return CompletableFuture.failedFuture(new PeerQueryException(ErrorCode.UNAVAILABLE, message));
  }
}
