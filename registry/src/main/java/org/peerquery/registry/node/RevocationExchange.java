package org.peerquery.registry.node;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Sends this member's revoked personal tokens to the {@link RevocationStore} of its holders, and
 * collects those that its own disk lacks. The holders are the other voters, and also other members
 * while there are only one or two voters.
 *
 * <p>A write needs a majority of the voters without this member. A read may count this member, so
 * it needs no more voters than a query, and still shares another voter with each write. A sole
 * voter reads from any one holder, so its write needs all of them. Neither counts unless the voters
 * have confirmed the member directory, since a former voter answers too.
 */
public record RevocationExchange(Transport transport, MemberDirectory members) {
  static final int MAX_ID_COUNT = 1 << 16;
  private static final int MAX_ORDINARY_HOLDER_COUNT = 32;
  private static final long TIMEOUT_MILLIS = 2_000;

  /** The transport reports this for a holder of release 0.2.0, which has stored nothing. */
  private static final String UNKNOWN_TYPE_MESSAGE = "does not handle requests of type";

  /**
   * The outcome of one exchange.
   *
   * @param missingIds the stored ids that the request lacked
   * @param isRead whether {@code missingIds} covers each earlier write
   * @param isWritten whether each later read returns the ids of the request
   */
  public record Result(Set<Long> missingIds, boolean isRead, boolean isWritten) {}

  /** Blocks until each holder has answered or timed out. {@code ids} has the oldest first. */
  public Result exchangeIds(Collection<Long> ids) {
    boolean isDirectoryConfirmed =
        Tasks.awaitResultOrNull(members.refreshMembers().thenApply(_ -> true)) != null;
    Directory directory = members.getDirectory();
    String localName = transport.getLocalName();
    Configuration voters =
        new Configuration(0, directory.listVoters().stream().map(Member::name).toList());
    Set<String> holders = new HashSet<>(voters.voters());
    if (voters.canBeRolledBack()) {
      directory.rankMembers(localName).stream()
          .limit(MAX_ORDINARY_HOLDER_COUNT)
          .forEach(member -> holders.add(member.name()));
    }
    holders.remove(localName);
    byte[] request =
        RegistryProto.TokenRevocations.newBuilder()
            .addAllTokenIds(listNewestIds(ids))
            .build()
            .toByteArray();
    Map<String, RegistryProto.TokenRevocations> replies =
        Tasks.collectReplies(holders, holder -> sendRequest(holder, request));
    Set<String> readers = new HashSet<>(replies.keySet());
    readers.add(localName);
    Set<String> writers = new HashSet<>(replies.keySet());
    writers.removeIf(holder -> !Objects.requireNonNull(replies.get(holder)).getIsStored());
    boolean isWritten =
        voters.voters().equals(List.of(localName))
            ? writers.containsAll(holders)
            : !writers.isEmpty();
    if (voters.canBeRolledBack()) {
      writers.add(localName);
    }
    return new Result(
        replies.values().stream()
            .flatMap(reply -> reply.getTokenIdsList().stream())
            .collect(Collectors.toSet()),
        isDirectoryConfirmed
            && (holders.isEmpty() || !replies.isEmpty())
            && voters.isMajorityIn(readers),
        isDirectoryConfirmed && isWritten && voters.isMajorityIn(writers));
  }

  /** Runs {@code listener} after each change of the voters. It must not block. */
  public void addVoterListener(Runnable listener) {
    var lastVoters = new AtomicReference<>(members.listVoterNames());
    members.addChangeListener(
        () -> {
          List<String> voters = members.listVoterNames();
          if (!voters.equals(lastVoters.getAndSet(voters))) {
            listener.run();
          }
        });
  }

  /** Returns the last of {@code ids}, as many as a holder stores. */
  static List<Long> listNewestIds(Collection<Long> ids) {
    return ids.stream().skip(Math.max(0, ids.size() - MAX_ID_COUNT)).toList();
  }

  private CompletableFuture<RegistryProto.TokenRevocations> sendRequest(
      String holder, byte[] request) {
    return transport
        .sendRequest(holder, Protocol.REVOCATIONS, request, Deadline.afterMillis(TIMEOUT_MILLIS))
        .thenApply(reply -> Messages.parseMessage(RegistryProto.TokenRevocations.parser(), reply))
        .exceptionally(
            failure -> {
              PeerQueryException error = Tasks.convertFailure(failure);
              if (!String.valueOf(error.getMessage()).contains(UNKNOWN_TYPE_MESSAGE)) {
                throw error;
              }
              return RegistryProto.TokenRevocations.getDefaultInstance();
            });
  }
}
