package org.peerquery.registry.witness;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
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
record MarkClient(
    Transport transport, MarkSigner signer, Supplier<Directory> directories, long timeoutMillis) {

  private static final long RESERVE_DELAY_MILLIS = 50;

  MarkClient withTimeout(long otherMillis) {
    return new MarkClient(transport, signer, directories, otherMillis);
  }

  /** Returns the replies of those {@code members} that answer. */
  Map<String, WitnessProto.MarkReply> readMarks(Collection<String> members) {
    byte[] request = createRequest().build().toByteArray();
    return Tasks.collectReplies(members, member -> sendRequest(member, request));
  }

  /**
   * Returns the replies of the holders of {@code policy} once those meet {@code condition}, or all
   * have ended. It asks the reserves only if the others do not suffice at once.
   */
  Map<String, WitnessProto.MarkReply> readMarks(
      WitnessPolicy policy, Predicate<Set<String>> condition) {
    byte[] request = createRequest().build().toByteArray();
    Map<String, WitnessProto.MarkReply> replies = new ConcurrentHashMap<>();
    CompletableFuture<Boolean> quorum = new CompletableFuture<>();
    BiConsumer<String, WitnessProto.MarkReply> listener =
        (member, reply) -> {
          replies.put(member, reply);
          if (condition.test(replies.keySet())) {
            quorum.complete(true);
          }
        };
    CompletableFuture<?> reads = sendRequests(policy.listHolders(), request, listener);
    Tasks.awaitCompletion(CompletableFuture.anyOf(quorum, reads), RESERVE_DELAY_MILLIS);
    if (!quorum.isDone()) {
      CompletableFuture<?> reserveReads = sendRequests(policy.listReserves(), request, listener);
      Tasks.awaitResult(
          CompletableFuture.anyOf(quorum, CompletableFuture.allOf(reads, reserveReads)));
    }
    return Map.copyOf(replies);
  }

  /**
   * Returns once each group has stored {@code mark} at six witnesses, or else at members that meet
   * {@code fallback}, and the members that stored it meet {@code condition}.
   *
   * @return whether the witnesses sufficed
   * @throws PeerQueryException {@code UNAVAILABLE} if too few members answer, and {@code
   *     PRECONDITION_FAILED} if some refuse the mark, so that a repetition cannot help
   */
  boolean writeMark(
      Mark mark,
      Predicate<Set<String>> condition,
      BiPredicate<WitnessGroup, Set<String>> fallback) {
    WitnessProto.SignedMark signed = signer.signMark(mark);
    byte[] request = createRequest().setMark(signed).build().toByteArray();
    Set<String> holders = ConcurrentHashMap.newKeySet();
    Set<String> fencingMembers = ConcurrentHashMap.newKeySet();
    Set<String> refusingMembers = ConcurrentHashMap.newKeySet();
    Predicate<BiPredicate<WitnessGroup, Set<String>>> isStored =
        alternative ->
            condition.test(holders)
                && mark.policy().groups().stream()
                    .allMatch(
                        group ->
                            group.equals(WitnessGroup.NONE)
                                || group.hasWitnessQuorum(holders)
                                || alternative.test(group, holders));
    BiConsumer<Collection<String>, BiPredicate<WitnessGroup, Set<String>>> writer =
        (members, alternative) -> {
          CompletableFuture<Boolean> quorum = new CompletableFuture<>();
          CompletableFuture<?> writes =
              sendRequests(
                  members,
                  request,
                  (member, reply) -> {
                    if (reply.getIsFenced()) {
                      fencingMembers.add(member);
                    } else if (reply.getMark().equals(signed)) {
                      holders.add(member);
                    } else {
                      refusingMembers.add(member);
                    }
                    if (isStored.test(alternative)) {
                      quorum.complete(true);
                    }
                  });
          Tasks.awaitResult(CompletableFuture.anyOf(quorum, writes));
        };
    writer.accept(mark.policy().listHolders(), (_, _) -> false);
    if (isStored.test((_, _) -> false)) {
      return true;
    }
    if (!isStored.test(fallback)) {
      writer.accept(mark.policy().listReserves(), fallback);
    }
    if (!fencingMembers.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "peers "
              + new TreeSet<>(fencingMembers)
              + " have a later directory, in which it is no voter");
    }
    if (!isStored.test(fallback)) {
      Set<String> missing = new TreeSet<>(mark.policy().listHolders());
      missing.removeAll(holders);
      throw new PeerQueryException(
          refusingMembers.isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.PRECONDITION_FAILED,
          "too many of its witnesses did not store its mark: "
              + missing
              + "; start them"
              + MarkRegister.RESUME_ADVICE);
    }
    return false;
  }

  /** The result completes once all requests have ended, and never fails. */
  private CompletableFuture<?> sendRequests(
      Collection<String> members,
      byte[] request,
      BiConsumer<String, WitnessProto.MarkReply> listener) {
    return CompletableFuture.allOf(
            members.stream()
                .map(
                    member ->
                        sendRequest(member, request)
                            .thenAccept(reply -> listener.accept(member, reply)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true);
  }

  private WitnessProto.MarkRequest.Builder createRequest() {
    return WitnessProto.MarkRequest.newBuilder().setDirectoryVersion(directories.get().version());
  }

  private CompletableFuture<WitnessProto.MarkReply> sendRequest(String member, byte[] request) {
    return transport
        .sendRequest(member, Protocol.MARK, request, Deadline.afterMillis(timeoutMillis))
        .thenApply(reply -> parseMessage(WitnessProto.MarkReply.parser(), reply));
  }
}
