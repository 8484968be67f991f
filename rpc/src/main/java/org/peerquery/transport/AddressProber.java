package org.peerquery.transport;

import static org.peerquery.wire.Messages.parseMessage;

import java.security.SecureRandom;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.model.Deadline;
import org.peerquery.proto.TransportProto;
import org.peerquery.transport.Reachability.State;

/**
 * Finds out which process answers at a member's address. Each process has a random id, so two that
 * hold the same key can be told apart. Every probe opens a new connection, because an established
 * one survives a change of the firewall. Thread-safe.
 */
public final class AddressProber {
  /** Of a member's processes, the one whose address was confirmed first is the original. */
  static final Comparator<TransportProto.Process> PRECEDENCE =
      Comparator.comparingLong(
          process ->
              process.getConfirmationMillis() == 0
                  ? Long.MAX_VALUE
                  : process.getConfirmationMillis());

  private static final long PROBE_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_PROBER_COUNT = 3;

  private final long processId = new SecureRandom().nextLong();
  private final AtomicLong confirmationMillis = new AtomicLong();
  private final NettyTransport transport;
  private final AddressBook addressBook;

  AddressProber(NettyTransport transport, AddressBook addressBook) {
    this.transport = transport;
    this.addressBook = addressBook;
  }

  /** Records that the registry has confirmed this process's address. Only the first call counts. */
  public void recordConfirmation() {
    confirmationMillis.compareAndSet(0, System.currentTimeMillis());
  }

  /** Probes this member's listed address. Before it listens, only a duplicate can answer there. */
  public CompletableFuture<Reachability> probeListedAddress() {
    Member listed = addressBook.findMember(transport.getLocalName());
    return listed == null
        ? CompletableFuture.completedFuture(
            new Reachability(State.UNKNOWN, "this peer is not a member"))
        : probeAddress(listed);
  }

  /** Connects from this process to the address in {@code published}. The future does not fail. */
  public CompletableFuture<Reachability> probeAddress(Member published) {
    return identifyProcess(published)
        .thenApply(reply -> decodeReply(reply, transport.getLocalName(), published));
  }

  /**
   * Has other members connect to this member's address in {@code published}, until one gets an
   * answer. The future does not fail.
   */
  public CompletableFuture<Reachability> requestProbe(Member published) {
    Iterator<String> probers =
        addressBook.listMembers().stream()
            .filter(member -> !member.name().equals(published.name()))
            .map(member -> Map.entry(member.name(), computeRank(member)))
            .sorted(Map.Entry.comparingByValue())
            .limit(MAX_PROBER_COUNT)
            .map(Map.Entry::getKey)
            .toList()
            .iterator();
    return askProbers(
        probers, published, new Reachability(State.UNKNOWN, "no other member answers"));
  }

  /** Prefers a running member, then a voter, then one that needs no new connection. */
  private int computeRank(Member prober) {
    return (transport.isSuspected(prober.name()) ? 4 : 0)
        + (prober.hasRole(Role.VOTER) ? 0 : 2)
        + (transport.hasLink(prober.name()) ? 0 : 1);
  }

  private CompletableFuture<Reachability> askProbers(
      Iterator<String> probers, Member published, Reachability earlier) {
    if (!probers.hasNext()
        || earlier.state() == State.REACHABLE
        || earlier.state() == State.DUPLICATE) {
      return CompletableFuture.completedFuture(earlier);
    }
    String prober = probers.next();
    return transport
        .sendRequest(
            prober,
            TransportProtocol.PROBE,
            published.toProto().toByteArray(),
            Deadline.afterMillis(2 * PROBE_TIMEOUT_MILLIS))
        .thenApply(
            reply ->
                decodeReply(
                    parseMessage(TransportProto.ProbeReply.parser(), reply), prober, published))
        .exceptionally(_ -> earlier)
        .thenCompose(result -> askProbers(probers, published, result));
  }

  byte[] encodeProcess() {
    return describeProcess().toByteArray();
  }

  private TransportProto.Process describeProcess() {
    return TransportProto.Process.newBuilder()
        .setId(processId)
        .setConfirmationMillis(confirmationMillis.get())
        .build();
  }

  /** Connects only to the address that the directory lists for the sender. */
  CompletableFuture<byte[]> handleProbeRequest(Message message) {
    Member published =
        Member.fromProto(parseMessage(TransportProto.Member.parser(), message.payload()));
    CompletableFuture<?> refresh =
        published.hasSameEndpoint(addressBook.findMember(message.sender()))
            ? CompletableFuture.completedFuture(true)
            : addressBook.refreshMembers();
    return refresh.thenCompose(
        _ ->
            published.hasSameEndpoint(addressBook.findMember(message.sender()))
                ? identifyProcess(published).thenApply(TransportProto.ProbeReply::toByteArray)
                : Dialer.createFailure(
                    "the directory has another address for peer " + message.sender()));
  }

  private CompletableFuture<TransportProto.ProbeReply> identifyProcess(Member member) {
    return transport
        .sendOnNewConnection(
            member,
            TransportProtocol.IDENTIFY,
            Frame.NO_PAYLOAD,
            Deadline.afterMillis(PROBE_TIMEOUT_MILLIS))
        .thenApply(reply -> parseMessage(TransportProto.Process.parser(), reply))
        .handle(
            (process, failure) -> {
              var reply = TransportProto.ProbeReply.newBuilder();
              return (failure == null
                      ? reply.setProcess(process)
                      : reply.setFailure(SocketOpener.describeFailure(failure)))
                  .build();
            });
  }

  private Reachability decodeReply(
      TransportProto.ProbeReply reply, String prober, Member published) {
    if (!reply.hasProcess()) {
      return new Reachability(
          State.UNREACHABLE,
          "a connection from peer %s to %s failed (%s); %s"
              .formatted(
                  prober,
                  published.address(),
                  reply.getFailure(),
                  published.address().usesGateways()
                      ? "allow outbound connections to the gateways, or change gateways in peer.properties"
                      : "allow inbound connections to that port, correct host and port in peer.properties, or add gateways=MEMBER,MEMBER there to need no inbound port"));
    }
    return reply.getProcess().getId() == processId
        ? new Reachability(State.REACHABLE, "")
        : new Reachability(
            State.DUPLICATE,
            "another process with the key of peer %s runs at %s; stop it before you start this one, or join this one under its own name"
                .formatted(published.name(), published.address()),
            PRECEDENCE.compare(describeProcess(), reply.getProcess()) < 0);
  }
}
