package org.peerquery.registry.node;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.Deadline;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Transport;

/**
 * Finds out whether a process whose key is refused has been removed. A voter on a disk from before
 * its join refuses it too, but has no later directory than the process. Thread-safe.
 */
final class RemovalCheck {
  /** A join receipt has this long to stop a voter that has reused version numbers. */
  private static final long FIRST_DELAY_MILLIS = 1_000;

  private static final long INTERVAL_MILLIS = 5_000;

  private final Transport transport;
  private final MemberDirectory directory;
  private volatile boolean isLockedOut;
  private volatile Deadline nextRound = Deadline.afterMillis(0);

  /** Confined to the polls, which run one after another. */
  private int roundCount;

  RemovalCheck(Transport transport, MemberDirectory directory) {
    this.transport = transport;
    this.directory = directory;
  }

  /** Takes the state after a poll of a voter, and sends requests if they are due. */
  void recordPoll(boolean isRefused) {
    if (!isRefused || !isLockedOut) {
      directory.setRemovalConfirmed(false);
      nextRound = Deadline.afterMillis(FIRST_DELAY_MILLIS);
    }
    isLockedOut = isRefused;
    if (isRefused && !directory.isRemovalConfirmed() && nextRound.isExpired()) {
      nextRound = Deadline.afterMillis(INTERVAL_MILLIS);
      sendRound();
    }
  }

  /** Fails unless the voters confirm this member's directory. */
  CompletableFuture<byte[]> handleRequest(Message message) {
    var request = parseMessage(RegistryProto.RemovalRequest.parser(), message.payload());
    return directory
        .refreshMembers()
        .thenApply(
            _ -> {
              boolean isLater = directory.getVersion() > request.getDirectoryVersion();
              Member saved = directory.findSavedMember(message.sender());
              boolean isListed =
                  saved != null && saved.fingerprint().equals(message.senderFingerprint());
              return RegistryProto.RemovalReply.newBuilder()
                  .setIsRemoved(isLater && !isListed)
                  .build()
                  .toByteArray();
            });
  }

  /** The known voters may be gone, and gateways carry no connection of a removed member. */
  private void sendRound() {
    Set<String> askedMembers = new LinkedHashSet<>(directory.listVoterNames());
    List<Member> members = directory.listMembers();
    askedMembers.add(members.get(Math.floorMod(roundCount++, members.size())).name());
    Member local = directory.findSavedMember(transport.getLocalName());
    if (local != null) {
      askedMembers.addAll(local.address().gateways());
    }
    askedMembers.remove(transport.getLocalName());
    byte[] request =
        RegistryProto.RemovalRequest.newBuilder()
            .setDirectoryVersion(directory.getVersion())
            .build()
            .toByteArray();
    for (String member : askedMembers) {
      var _ =
          transport
              .sendRequest(member, Protocol.REMOVAL, request, Deadline.afterMillis(INTERVAL_MILLIS))
              .thenAccept(
                  reply -> {
                    if (parseMessage(RegistryProto.RemovalReply.parser(), reply).getIsRemoved()) {
                      directory.setRemovalConfirmed(true);
                    }
                  });
    }
  }
}
