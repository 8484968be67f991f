package org.peerquery.server;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/**
 * Tells a member of its removal beforehand, since nobody accepts its key afterwards. It then
 * confirms no rows for queries with {@code max_staleness_ms}. Thread-safe.
 */
final class RemovalNotices {
  /** The request and the reply are empty. */
  static final MessageType TYPE = new MessageType(52, "announce_removal", true);

  private static final long NOTICE_TIMEOUT_MILLIS = 2_000;

  /** Exceeds the timeout of the request that removes the member. */
  private static final long REMOVAL_TIMEOUT_MILLIS = 35_000;

  private final Transport transport;
  private final AddressBook members;
  private final LongConsumer listener;

  /** {@code listener} gets the milliseconds within which this member can be removed. */
  RemovalNotices(Transport transport, AddressBook members, LongConsumer listener) {
    this.transport = transport;
    this.members = members;
    this.listener = listener;
    transport.registerRequestHandler(TYPE, this::handleNotice);
  }

  /** Completes with the warnings for the response to the removal of {@code member}. */
  CompletableFuture<List<String>> sendNotice(String member) {
    if (member.equals(transport.getLocalName())) {
      listener.accept(REMOVAL_TIMEOUT_MILLIS);
      return CompletableFuture.completedFuture(List.of());
    }
    return transport
        .sendRequest(member, TYPE, new byte[0], Deadline.afterMillis(NOTICE_TIMEOUT_MILLIS))
        .handle(
            (_, failure) ->
                failure == null
                    ? List.of()
                    : List.of(
                        "peer '"
                            + member
                            + "' has not confirmed its removal. If it runs beyond a partition, queries there that set max_staleness_ms can still return its rows"));
  }

  private CompletableFuture<byte[]> handleNotice(Message message) {
    Member sender = members.findMember(message.sender());
    if (sender == null || !sender.hasRole(Role.VOTER)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN, "peer '" + message.sender() + "' is no voter, and expels nobody");
    }
    listener.accept(REMOVAL_TIMEOUT_MILLIS);
    return CompletableFuture.completedFuture(new byte[0]);
  }
}
