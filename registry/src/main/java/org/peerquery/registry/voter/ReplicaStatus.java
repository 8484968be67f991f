package org.peerquery.registry.voter;

import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Transport;
import org.peerquery.wire.ByteReader;

/**
 * What a voter tells a recovering one about its log.
 *
 * @param running whether the voter has finished its own recovery
 * @param configuration the last configuration in its log
 * @param members the voters and the learners of that configuration
 * @param candidate whom it voted for in {@code term}; empty for nobody, and null if its release
 *     does not report that
 * @param spareByteCount the free space on its disk, less its reserve
 */
record ReplicaStatus(
    boolean running,
    boolean leading,
    boolean intact,
    int term,
    LogPosition lastPosition,
    Configuration configuration,
    List<String> members,
    @Nullable String candidate,
    long spareByteCount) {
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

  static ReplicaStatus describeStore(LogStore store, boolean running, boolean leading) {
    LogImage image = store.findImage();
    if (image == null) {
      return new ReplicaStatus(
          false,
          false,
          false,
          0,
          LogPosition.NONE,
          Configuration.UNKNOWN,
          List.of(),
          "",
          store.getSpareByteCount());
    }
    RaftGroupMembersView members = image.getLastMembers();
    return new ReplicaStatus(
        running,
        leading,
        store.isIntact(),
        image.vote().term(),
        image.getLastPosition(),
        new Configuration(members.getLogIndex(), Endpoint.listNames(members.getVotingMembers())),
        Endpoint.listNames(members.getMembers()),
        image.vote().candidate() instanceof Endpoint candidate ? candidate.name() : "",
        store.getSpareByteCount());
  }

  static ReplicaStatus decodeStatus(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return new ReplicaStatus(
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        LogCodec.readTerm(reader),
        new LogPosition(LogCodec.readTerm(reader), reader.readVarint()),
        Configuration.readFrom(reader),
        reader.readList(reader::readString),
        reader.hasRemaining() ? reader.readString() : null,
        reader.hasRemaining() ? reader.readLong() : Long.MAX_VALUE);
  }

  boolean holdsVote(int votedTerm, String votedCandidate) {
    return running && term == votedTerm && (candidate == null || candidate.equals(votedCandidate));
  }

  byte[] encodeStatus() {
    return Protocol.encodeBytes(
        writer -> {
          writer.writeBoolean(running);
          writer.writeBoolean(leading);
          writer.writeBoolean(intact);
          writer.writeVarint(term);
          writer.writeVarint(lastPosition.term());
          writer.writeVarint(lastPosition.index());
          configuration.writeTo(writer);
          writer.writeList(members, writer::writeString);
          writer.writeString(Objects.requireNonNull(candidate));
          writer.writeLong(spareByteCount);
        });
  }
}
