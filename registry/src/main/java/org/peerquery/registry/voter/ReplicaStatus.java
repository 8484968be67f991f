package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.parseMessage;

import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.Deadline;
import org.peerquery.proto.RaftProto;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Transport;

/**
 * What a voter tells a recovering one about its log.
 *
 * @param running whether the voter has finished its own recovery
 * @param configuration the last configuration in its log
 * @param members the voters and the learners of that configuration
 * @param candidate whom it voted for in {@code term}; empty for nobody
 * @param spareByteCount the free space on its disk, less its reserve
 * @param restored whether it knows that its disk is a copy or old, and has not recovered since
 */
record ReplicaStatus(
    boolean running,
    boolean leading,
    boolean intact,
    int term,
    LogPosition lastPosition,
    LogPosition highestPosition,
    Configuration configuration,
    List<String> members,
    String candidate,
    long spareByteCount,
    boolean restored) {
  private static final long TIMEOUT_MILLIS = 2_000;

  static CompletableFuture<ReplicaStatus> fetchStatus(Transport transport, String voter) {
    return transport
        .sendRequest(
            voter,
            Protocol.REPLICA_STATUS,
            Protocol.encodeEmptyRequest(),
            Deadline.afterMillis(TIMEOUT_MILLIS))
        .thenApply(ReplicaStatus::decodeStatus);
  }

  static ReplicaStatus describeStore(
      LogStore store, boolean running, boolean leading, boolean restored) {
    LogImage image = store.findImage();
    if (image == null) {
      return new ReplicaStatus(
          false,
          false,
          false,
          0,
          LogPosition.NONE,
          LogPosition.NONE,
          Configuration.UNKNOWN,
          List.of(),
          "",
          store.getSpareByteCount(),
          restored);
    }
    RaftGroupMembersView members = image.getLastMembers();
    return new ReplicaStatus(
        running,
        leading,
        store.isIntact(),
        image.vote().term(),
        image.getLastPosition(),
        image.highestPosition(),
        new Configuration(members.getLogIndex(), Endpoint.listNames(members.getVotingMembers())),
        Endpoint.listNames(members.getMembers()),
        image.vote().candidate() instanceof Endpoint candidate ? candidate.name() : "",
        store.getSpareByteCount(),
        restored);
  }

  static ReplicaStatus decodeStatus(byte[] payload) {
    RaftProto.ReplicaStatus status = parseMessage(RaftProto.ReplicaStatus.parser(), payload);
    return new ReplicaStatus(
        status.getRunning(),
        status.getLeading(),
        status.getIntact(),
        checkUnsigned(status.getTerm()),
        LogPosition.fromProto(status.getLastPosition()),
        LogPosition.fromProto(status.getHighestPosition()),
        Configuration.fromProto(status.getConfiguration()),
        List.copyOf(status.getMembersList()),
        status.getCandidate(),
        status.getSpareByteCount(),
        status.getRestored());
  }

  boolean holdsVote(int votedTerm, String votedCandidate) {
    return running && term == votedTerm && candidate.equals(votedCandidate);
  }

  byte[] encodeStatus() {
    return RaftProto.ReplicaStatus.newBuilder()
        .setRunning(running)
        .setLeading(leading)
        .setIntact(intact)
        .setTerm(term)
        .setLastPosition(lastPosition.toProto())
        .setHighestPosition(highestPosition.toProto())
        .setConfiguration(configuration.toProto())
        .addAllMembers(members)
        .setCandidate(candidate)
        .setSpareByteCount(spareByteCount)
        .setRestored(restored)
        .build()
        .toByteArray();
  }
}
