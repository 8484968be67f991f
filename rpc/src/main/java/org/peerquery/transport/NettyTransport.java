package org.peerquery.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.Identity;

/**
 * The transport over TCP with mutual TLS.
 *
 * <p>All connections share one event loop, which owns all state, so the subquery path takes no
 * lock.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  private static final long REPLY_BUDGET_BYTES = MemoryBudget.FAST_REPLIES.getBytes();
  private static final long SLOW_REPLY_BUDGET_BYTES = MemoryBudget.SLOW_REPLIES.getBytes();

  private final TransportContext context;
  private final Connector connector;
  private final Acceptor acceptor = new Acceptor();
  private final Map<String, PeerLink> linksByName = new ConcurrentHashMap<>();
  private final Map<Member, PeerLink> unlistedLinks = new HashMap<>();
  private final TransportServer server;
  private final Dialer dialer;
  private final AddressProber prober;
  private final List<GatewayAttachment> attachments = new ArrayList<>();
  private volatile Runnable gatewayLossListener = () -> {};
  private @Nullable Gateway gateway;

  public NettyTransport(Identity identity, AddressBook addressBook, EventLoopGroup eventLoops) {
    this(identity, addressBook, Egress.DIRECT, eventLoops);
  }

  /** Creates a transport on one event loop of {@code eventLoops}, which the caller shuts down. */
  public NettyTransport(
      Identity identity, AddressBook addressBook, Egress egress, EventLoopGroup eventLoops) {
    context =
        new TransportContext(
            identity,
            addressBook,
            eventLoops.next(),
            new TrafficMeter(),
            new TlsBuffers(),
            new FragmentCodec(),
            new ReplyBudget(REPLY_BUDGET_BYTES, SLOW_REPLY_BUDGET_BYTES),
            new MismatchLog());
    server = new TransportServer(context, acceptor, this::getGateway);
    dialer = new Dialer(context, this, egress);
    connector = new Connector(context, dialer);
    prober = new AddressProber(this, addressBook);
    registerRequestHandler(TransportProtocol.PROBE, prober::handleProbeRequest);
    registerRequestHandler(
        TransportProtocol.IDENTIFY, _ -> CompletableFuture.completedFuture(prober.encodeProcess()));
    for (String name : egress.gateways()) {
      attachments.add(new GatewayAttachment(name, context, this, dialer, server::acceptChannel));
    }
    if (attachments.isEmpty()) {
      registerJoinHandler(
          TransportProtocol.TUNNEL, request -> getGateway().handleTunnelRequest(request));
      acceptor.addHandler(
          TransportProtocol.ATTACH,
          new Acceptor.ForStreams(
              (sender, stream) -> getGateway().acceptAttachment(sender, stream)));
    }
    addressBook.addChangeListener(
        () -> {
          acceptor.recordMemberChange();
          executeTask(this::checkMembers);
        });
  }

  static PeerQueryException createSizeError(byte[] payload) {
    return new PeerQueryException(
        ErrorCode.TOO_LARGE,
        "a message of "
            + payload.length
            + " bytes exceeds the limit of "
            + MAX_PAYLOAD_BYTES
            + " bytes between peers");
  }

  /**
   * Blocks until it listens on {@code port}, or on a free port if that is 0, and returns the port.
   * From then on it also accepts connections through its gateways.
   */
  public int bindPort(String host, int port) {
    int boundPort = server.bindPort(host, port);
    for (GatewayAttachment attachment : attachments) {
      executeTask(attachment::sendHeartbeat);
    }
    return boundPort;
  }

  /** Lists the gateways of this process that have answered its latest heartbeat. */
  public List<String> listConnectedGateways() {
    return attachments.stream()
        .filter(GatewayAttachment::isAttached)
        .map(GatewayAttachment::getGateway)
        .toList();
  }

  /**
   * {@code listener} runs on the event loop whenever a gateway disconnects, or prefers another
   * process with this key.
   */
  public void setGatewayLossListener(Runnable listener) {
    gatewayLossListener = listener;
  }

  void reportGatewayLoss() {
    gatewayLossListener.run();
  }

  public AddressProber getAddressProber() {
    return prober;
  }

  /** Returns a hash of the key that the address book has for {@code peer}, or 0 if it has none. */
  public int getKeyHash(String peer) {
    Member member = context.addressBook().findMember(peer);
    return member == null ? 0 : member.fingerprint().hashCode();
  }

  /** Starts a refresh of the address book. It does not block. */
  public void refreshMembers() {
    var _ = context.addressBook().refreshMembers();
  }

  /** See {@link PeerLink#getUnexpectedFingerprint}. Call it on the event loop. */
  @Nullable String findUnexpectedFingerprint(String peer) {
    return getLink(peer).getUnexpectedFingerprint();
  }

  boolean hasLink(String peer) {
    return linksByName.containsKey(peer);
  }

  @Nullable Member findLocalMember() {
    return server.findLocalMember();
  }

  /** Creates the gateway at its first use. Call it on the event loop. */
  Gateway getGateway() {
    if (gateway == null) {
      gateway = new Gateway(context, dialer);
    }
    return gateway;
  }

  /** Sends a request on a connection of its own, which closes with the response. */
  CompletableFuture<byte[]> sendOnNewConnection(
      Member destination, MessageType type, byte[] payload, Deadline deadline) {
    AtomicBoolean isFinished = new AtomicBoolean();
    PeerLink link =
        new PeerLink(
            destination.name(), () -> isFinished.get() ? null : destination, context, connector);
    return startRequest(() -> link, type, payload, deadline)
        .whenComplete(
            (_, _) -> {
              isFinished.set(true);
              executeTask(link::closeConnection);
            });
  }

  /** Returns the thread that owns the streams. */
  public EventLoop getEventLoop() {
    return context.eventLoop();
  }

  /** Returns the heap that the unsent messages of all transports in this process hold. */
  public static long getUnsentBytes() {
    return SendQueue.getTotalBytes();
  }

  @Override
  public String getLocalName() {
    return context.identity().getName();
  }

  @Override
  public void registerRequestHandler(MessageType type, RequestHandler handler) {
    acceptor.addHandler(type, new Acceptor.ForRequests(handler, false));
  }

  @Override
  public void registerJoinHandler(MessageType type, RequestHandler handler) {
    acceptor.addHandler(type, new Acceptor.ForRequests(handler, true));
  }

  @Override
  public void registerMessageHandler(MessageType type, Consumer<Message> handler) {
    acceptor.addHandler(type, new Acceptor.ForMessages(handler));
  }

  /** Calls {@code listenerFactory} for each stream of {@code type} that a member opens. */
  public void registerStreamHandler(
      MessageType type, Function<MessageStream, MessageStream.Listener> listenerFactory) {
    acceptor.addHandler(
        type, new Acceptor.ForStreams((_, stream) -> listenerFactory.apply(stream)));
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String peer, MessageType type, byte[] payload, Deadline deadline) {
    return startRequest(() -> getLink(peer), type, payload, deadline);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      Member destination, MessageType type, byte[] payload, Deadline deadline) {
    return startRequest(
        () ->
            destination.hasSameEndpoint(context.addressBook().findMember(destination.name()))
                ? getLink(destination.name())
                : unlistedLinks.computeIfAbsent(
                    destination,
                    member -> new PeerLink(member.name(), () -> member, context, connector)),
        type,
        payload,
        deadline);
  }

  @Override
  public void sendMessage(String peer, MessageType type, byte[] payload) {
    executeTask(
        () -> {
          OutboundConnection connection = getLink(peer).acquireConnection(type);
          if (connection != null
              && connection.isWritable()
              && payload.length <= MAX_PAYLOAD_BYTES) {
            connection.sendMessage(type, payload);
          }
        });
  }

  /**
   * Opens the one stream of {@code type} to {@code peer}. Call it on the event loop.
   *
   * @return null if the peer is known to be silent
   */
  public @Nullable MessageStream openStream(
      String peer, MessageType type, MessageStream.Listener listener) {
    OutboundConnection connection = getLink(peer).acquireConnection(type);
    return connection == null ? null : connection.openStream(type, listener);
  }

  @Override
  public boolean isSuspected(String peer) {
    PeerLink link = linksByName.get(peer);
    return link != null && link.isSuspected();
  }

  /** Returns for how long {@code peer} has been suspected, or else 0. Call it on the event loop. */
  public long getSuspectedMillis(String peer) {
    return getLink(peer).getSuspectedMillis();
  }

  @Override
  public void connectPeer(String peer) {
    executeTask(() -> getLink(peer).ensureConnection());
  }

  @Override
  public CompletableFuture<Long> measureRoundTripNanos(String peer) {
    CompletableFuture<Long> roundTrip = new CompletableFuture<>();
    Member member = context.addressBook().findMember(peer);
    if (member == null || !executeTask(() -> connector.probeRoundTrip(member, roundTrip))) {
      roundTrip.completeExceptionally(
          new PeerQueryException(ErrorCode.UNAVAILABLE, "peer " + peer + " cannot be probed"));
    }
    return roundTrip;
  }

  /** Replaces the set of peers that are reconnected whenever their connection closes. */
  public void keepConnected(Set<String> peers) {
    executeTask(
        () -> {
          peers.forEach(this::getLink);
          linksByName.forEach((peer, link) -> link.setKeptConnected(peers.contains(peer)));
        });
  }

  @Override
  public void queueTask(Runnable task) {
    executeTask(task);
  }

  @Override
  public TransportCounters getCounters() {
    return context.meter().getCounters();
  }

  /** Closes the port and all connections. Off the event loop, it waits until they are closed. */
  @Override
  public void close() {
    if (getEventLoop().isShuttingDown()) {
      return;
    }
    var closing =
        getEventLoop()
            .submit(
                () -> {
                  connector.refuseConnections();
                  for (GatewayAttachment attachment : attachments) {
                    attachment.stopHeartbeats();
                  }
                  if (gateway != null) {
                    gateway.closeTunnels();
                  }
                  server.closeChannels();
                  linksByName.values().forEach(PeerLink::closeConnection);
                  List.copyOf(unlistedLinks.values()).forEach(PeerLink::closeConnection);
                });
    if (!getEventLoop().inEventLoop()) {
      closing.awaitUninterruptibly();
    }
  }

  /** Runs {@code task} on the event loop, or returns false if that has been shut down. */
  private boolean executeTask(Runnable task) {
    try {
      getEventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private CompletableFuture<byte[]> startRequest(
      Supplier<PeerLink> linkSupplier, MessageType type, byte[] payload, Deadline deadline) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      return CompletableFuture.failedFuture(createSizeError(payload));
    }
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    boolean isQueued =
        executeTask(
            () -> {
              PeerLink link = linkSupplier.get();
              OutboundConnection connection = link.acquireConnection(type);
              if (deadline.isExpired()) {
                response.completeExceptionally(link.createDeadlineError(type));
              } else if (connection == null) {
                response.completeExceptionally(link.createUnavailableError("it is silent"));
              } else if (!connection.isWritable()) {
                response.completeExceptionally(
                    new PeerQueryException(
                        ErrorCode.OVERLOADED,
                        "the send queue to peer " + link.getPeer() + " is full; retry later"));
              } else {
                connection.sendRequest(type, payload, deadline, response);
              }
            });
    return isQueued
        ? response
        : CompletableFuture.failedFuture(
            new PeerQueryException(
                ErrorCode.UNAVAILABLE, "peer " + getLocalName() + " is stopping"));
  }

  private PeerLink getLink(String peer) {
    return linksByName.computeIfAbsent(
        peer,
        name ->
            new PeerLink(
                name,
                () ->
                    name.equals(getLocalName())
                        ? server.findLocalMember()
                        : context.addressBook().findMember(name),
                context,
                connector));
  }

  private void checkMembers() {
    acceptor.listConnections().forEach(InboundConnection::checkMembership);
    linksByName.values().forEach(PeerLink::checkDestination);
    dialer.closeFormerGatewayTunnels();
  }
}
