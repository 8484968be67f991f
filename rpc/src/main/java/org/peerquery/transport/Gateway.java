package org.peerquery.transport;

import static org.peerquery.wire.Messages.parseMessage;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.TransportProto;

/**
 * Carries the connections from and to members that have no inbound port. Confined to the event
 * loop.
 *
 * <p>A caller asks for a tunnel. The gateway opens a stream to the destination, and replies with a
 * single-use ticket. The caller presents that on a new TCP connection, and the gateway copies bytes
 * between the two. TLS runs between the ends, so the gateway can neither read nor forge a message.
 * To reach a member that is attached to it, the gateway sends it a ticket too, and the member calls
 * back. journal/gateways.md has the alternatives.
 */
final class Gateway {
  private static final long CALLBACK_TIMEOUT_MILLIS = 3_000;
  private static final long TICKET_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_TUNNELS_PER_MEMBER = 1_024;

  /** A joining process may reach the voters. All non-members share these limits. */
  private static final int MAX_NON_MEMBER_TUNNELS = 32;

  private static final long NON_MEMBER_TIMEOUT_MILLIS = 60_000;
  private static final String NON_MEMBER = "";

  private final TransportContext context;
  private final Dialer dialer;
  private final Map<UUID, Consumer<Channel>> listenersByTicket = new HashMap<>();

  /** The processes of each member, in the order of their attachment. */
  private final Map<String, Map<MessageStream, TransportProto.Process>> attachments =
      new HashMap<>();

  /** The channels to the destinations, by caller and oldest first. */
  private final Map<String, SequencedSet<Channel>> tunnels = new HashMap<>();

  Gateway(TransportContext context, Dialer dialer) {
    this.context = context;
    this.dialer = dialer;
  }

  MessageStream.Listener acceptAttachment(String member, MessageStream stream) {
    var streams = attachments.computeIfAbsent(member, _ -> new LinkedHashMap<>());
    return new MessageStream.Listener() {
      @Override
      public void handleData(byte[] heartbeat) {
        var process = parseMessage(TransportProto.Process.parser(), heartbeat);
        if (streams.put(stream, process) == null) {
          streams
              .entrySet()
              .removeIf(
                  other ->
                      !other.getKey().equals(stream)
                          && other.getValue().getId() == process.getId());
        }
        if (!selectStream(streams).equals(stream)) {
          stream.sendData(
              TransportProto.Ticket.newBuilder().setIsSuperseded(true).build().toByteArray());
        }
        stream.sendData(Frame.NO_PAYLOAD);
      }

      @Override
      public void handleClose(MessageStream.CloseReason reason) {
        streams.remove(stream);
      }
    };
  }

  CompletableFuture<byte[]> handleTunnelRequest(Message message) {
    var request = parseMessage(TransportProto.TunnelRequest.parser(), message.payload());
    if (findPermittedDestination(message, request) != null) {
      return openTunnel(message, request);
    }
    CompletableFuture<Boolean> refresh = new CompletableFuture<>();
    context.refreshMembers(refresh::complete);
    return refresh.thenCompose(_ -> openTunnel(message, request));
  }

  /** Has the attached {@code member} open a TCP connection, on which it is the TLS server. */
  CompletableFuture<Channel> requestCallback(String member) {
    var streams = attachments.get(member);
    if (streams == null || streams.isEmpty()) {
      return Dialer.createFailure("peer " + member + " is not connected to it");
    }
    MessageStream stream = selectStream(streams);
    CompletableFuture<Channel> callback = new CompletableFuture<>();
    stream.sendData(
        issueTicket(
            callback::complete,
            CALLBACK_TIMEOUT_MILLIS,
            () -> {
              // If the process still runs, its next heartbeat attaches it again.
              streams.remove(stream);
              callback.completeExceptionally(
                  new PeerQueryException(
                      ErrorCode.UNAVAILABLE,
                      "peer %s did not call back within %s ms"
                          .formatted(member, CALLBACK_TIMEOUT_MILLIS)));
            }));
    return callback;
  }

  /** Takes over {@code channel}, or closes it if {@code ticket} is unknown, used or expired. */
  void redeemTicket(UUID ticket, Channel channel) {
    Consumer<Channel> listener = listenersByTicket.remove(ticket);
    if (listener == null) {
      closeChannel(channel);
    } else {
      Preamble.acceptTicket(channel, ticket);
      listener.accept(channel);
    }
  }

  void closeTunnels() {
    tunnels.values().forEach(channels -> List.copyOf(channels).forEach(Gateway::closeChannel));
  }

  private static MessageStream selectStream(Map<MessageStream, TransportProto.Process> streams) {
    return Collections.min(streams.entrySet(), Map.Entry.comparingByValue(AddressProber.PRECEDENCE))
        .getKey();
  }

  private boolean isFromMember(Message message) {
    Member sender = context.addressBook().findMember(message.sender());
    return sender != null && sender.fingerprint().equals(message.senderFingerprint());
  }

  private @Nullable Member findPermittedDestination(
      Message message, TransportProto.TunnelRequest request) {
    Member destination = context.addressBook().findMember(request.getDestination());
    return destination != null && (destination.hasRole(Role.VOTER) || isFromMember(message))
        ? destination
        : null;
  }

  private CompletableFuture<byte[]> openTunnel(
      Message message, TransportProto.TunnelRequest request) {
    Member destination = findPermittedDestination(message, request);
    if (destination == null) {
      return Dialer.createFailure(
          "it does not know "
              + (isFromMember(message) ? "the destination" : "the key of " + message.sender())
              + " as a member");
    }
    String caller = isFromMember(message) ? message.sender() : NON_MEMBER;
    return connectDestination(destination, request.getIsLastHop())
        .exceptionallyCompose(
            failure -> Dialer.createFailure(SocketOpener.describeFailure(failure)))
        .thenApply(channel -> addTunnel(caller, channel));
  }

  private CompletableFuture<Channel> connectDestination(Member destination, boolean isLastHop) {
    if (isLastHop) {
      return requestCallback(destination.name());
    }
    CompletableFuture<Channel> opening = dialer.openChannel(destination, null);
    return destination.address().usesGateways()
        ? opening
        : opening.thenCompose(channel -> Preamble.presentTicket(channel, Preamble.NO_TICKET));
  }

  /** Returns the ticket with which {@code caller} reaches {@code destination}. */
  private byte[] addTunnel(String caller, Channel destination) {
    destination.pipeline().addLast(new Splice());
    SequencedSet<Channel> channels = tunnels.computeIfAbsent(caller, _ -> new LinkedHashSet<>());
    boolean isMember = !caller.equals(NON_MEMBER);
    if (channels.size() >= (isMember ? MAX_TUNNELS_PER_MEMBER : MAX_NON_MEMBER_TUNNELS)) {
      closeChannel(channels.removeFirst());
    }
    channels.add(destination);
    var _ = destination.closeFuture().addListener(_ -> channels.remove(destination));
    if (!isMember) {
      var _ = context.scheduleTask(() -> closeChannel(destination), NON_MEMBER_TIMEOUT_MILLIS);
    }
    return issueTicket(
        channel -> {
          if (destination.isActive() && channel.isActive()) {
            Splice.joinChannels(channel, destination);
          } else {
            List.of(channel, destination).forEach(Gateway::closeChannel);
          }
        },
        TICKET_TIMEOUT_MILLIS,
        () -> closeChannel(destination));
  }

  private byte[] issueTicket(
      Consumer<Channel> listener, long timeoutMillis, Runnable timeoutListener) {
    UUID ticket = UUID.randomUUID();
    listenersByTicket.put(ticket, listener);
    var _ =
        context.scheduleTask(
            () -> {
              if (listenersByTicket.remove(ticket) != null) {
                timeoutListener.run();
              }
            },
            timeoutMillis);
    return TransportProto.Ticket.newBuilder()
        .setHigh(ticket.getMostSignificantBits())
        .setLow(ticket.getLeastSignificantBits())
        .build()
        .toByteArray();
  }

  static void closeChannel(Channel channel) {
    var _ = channel.close();
  }
}
