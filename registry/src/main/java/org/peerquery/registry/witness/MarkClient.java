package org.peerquery.registry.witness;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Transport;

/** Sends a voter's requests to the {@link MarkStore} of other members. Methods block. */
record MarkClient(Transport transport, MarkSigner signer, Supplier<Directory> directories) {
  private static final long TIMEOUT_MILLIS = 2_000;

  /** Returns the replies of those {@code members} that answer. */
  Map<String, WitnessProto.MarkReply> readMarks(Collection<String> members) {
    byte[] request = createRequest().build().toByteArray();
    return Tasks.collectReplies(members, member -> sendRequest(member, request));
  }

  /**
   * Returns the replies of {@code members} once those meet {@code condition}, or all have ended.
   */
  Map<String, WitnessProto.MarkReply> readMarks(
      Collection<String> members, Predicate<Set<String>> condition) {
    byte[] request = createRequest().build().toByteArray();
    Map<String, WitnessProto.MarkReply> replies = new ConcurrentHashMap<>();
    CompletableFuture<Boolean> quorum = new CompletableFuture<>();
    CompletableFuture<?>[] reads =
        members.stream()
            .map(
                member ->
                    sendRequest(member, request)
                        .thenAccept(
                            reply -> {
                              replies.put(member, reply);
                              if (condition.test(replies.keySet())) {
                                quorum.complete(true);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    Tasks.awaitResult(
        CompletableFuture.anyOf(quorum, CompletableFuture.allOf(reads).handle((_, _) -> true)));
    return Map.copyOf(replies);
  }

  /**
   * Returns once each group has stored {@code mark} at six witnesses, or else at enough voters, and
   * the members that stored it meet {@code condition}.
   */
  void writeMark(Mark mark, Predicate<Set<String>> condition) {
    WitnessProto.SignedMark signed = signer.signMark(mark);
    byte[] request = createRequest().setMark(signed).build().toByteArray();
    Set<WitnessGroup> groups = mark.policy().groups();
    Set<String> holders = ConcurrentHashMap.newKeySet();
    Set<String> fencingMembers = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> witnessQuorum = new CompletableFuture<>();
    CompletableFuture<?>[] writes =
        mark.policy().listHolders().stream()
            .map(
                member ->
                    sendRequest(member, request)
                        .thenAccept(
                            reply -> {
                              if (reply.getIsFenced()) {
                                fencingMembers.add(member);
                              } else if (reply.getMark().equals(signed)) {
                                holders.add(member);
                              }
                              if (condition.test(holders)
                                  && groups.stream()
                                      .allMatch(
                                          group ->
                                              group.equals(WitnessGroup.NONE)
                                                  || group.hasWitnessQuorum(holders))) {
                                witnessQuorum.complete(true);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    Tasks.awaitResult(
        CompletableFuture.anyOf(
            witnessQuorum, CompletableFuture.allOf(writes).handle((_, _) -> true)));
    if (witnessQuorum.isDone()) {
      return;
    }
    if (!fencingMembers.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "peers "
              + new TreeSet<>(fencingMembers)
              + " have a later directory, in which it is no voter");
    }
    if (!condition.test(holders)
        || !groups.stream()
            .allMatch(
                group -> group.hasWitnessQuorum(holders) || group.hasFallbackQuorum(holders))) {
      Set<String> missing = new TreeSet<>(mark.policy().listHolders());
      missing.removeAll(holders);
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "too many of its witnesses did not store its mark: "
              + missing
              + "; start them, or revoke its voter role and grant it again");
    }
  }

  private WitnessProto.MarkRequest.Builder createRequest() {
    return WitnessProto.MarkRequest.newBuilder().setDirectoryVersion(directories.get().version());
  }

  private CompletableFuture<WitnessProto.MarkReply> sendRequest(String member, byte[] request) {
    return transport
        .sendRequest(member, Protocol.MARK, request, Deadline.afterMillis(TIMEOUT_MILLIS))
        .thenApply(reply -> parseMessage(WitnessProto.MarkReply.parser(), reply));
  }
}
