package org.peerquery.registry.voter;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.Collection;
import java.util.List;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The binary form of Raft's log entries and snapshots. The operation of an entry is a {@link Delta}
 * or a change of the group, and that of a snapshot's only chunk is a {@link RegistryState}.
 */
final class LogCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  // The position is part of the stored format, so it must not follow the library's ordinals.
  private static final List<MembershipChangeMode> MODES =
      List.of(
          MembershipChangeMode.ADD_LEARNER,
          MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER,
          MembershipChangeMode.REMOVE_MEMBER);

  private LogCodec() {}

  static void writeEntry(ByteWriter writer, LogEntry entry) {
    writer.writeVarint(entry.getIndex());
    writer.writeVarint(entry.getTerm());
    writer.writeBoolean(entry.getOperation() instanceof UpdateRaftGroupMembersOp);
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
      writeEndpoints(writer, update.getMembers());
      writeEndpoints(writer, update.getVotingMembers());
      writeEndpoint(writer, update.getEndpoint());
      writer.writeVarint(MODES.indexOf(update.getMode()));
    } else {
      StateCodec.writeDelta(writer, (Delta) entry.getOperation());
    }
  }

  static LogEntry readEntry(ByteReader reader) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(reader.readVarint())
        .setTerm(readTerm(reader))
        .setOperation(reader.readBoolean() ? readGroupUpdate(reader) : StateCodec.readDelta(reader))
        .build();
  }

  static void writeSnapshot(ByteWriter writer, SnapshotChunk snapshot) {
    writer.writeVarint(snapshot.getIndex());
    writer.writeVarint(snapshot.getTerm());
    writeMembers(writer, snapshot.getGroupMembersView());
    StateCodec.writeDelta(writer, ((RegistryState) snapshot.getOperation()).createDelta(0));
  }

  static SnapshotChunk readSnapshot(ByteReader reader) {
    long index = reader.readVarint();
    int term = readTerm(reader);
    RaftGroupMembersView members = readMembers(reader);
    Delta delta = StateCodec.readDelta(reader);
    if (delta.baseVersion() != 0) {
      throw reader.createError("snapshot has base version " + delta.baseVersion());
    }
    return createSnapshot(index, term, members, RegistryState.EMPTY.applyDelta(delta));
  }

  static SnapshotChunk createSnapshot(
      long index, int term, RaftGroupMembersView members, RegistryState state) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(term)
        .setGroupMembersView(members)
        .setOperation(state)
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .build();
  }

  static void writeMembers(ByteWriter writer, RaftGroupMembersView members) {
    writer.writeVarint(members.getLogIndex());
    writeEndpoints(writer, members.getMembers());
    writeEndpoints(writer, members.getVotingMembers());
  }

  static RaftGroupMembersView readMembers(ByteReader reader) {
    return createMembers(reader.readVarint(), readEndpoints(reader), readEndpoints(reader));
  }

  static RaftGroupMembersView createMembers(
      long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> votingMembers) {
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(logIndex)
        .setMembers(members)
        .setVotingMembers(votingMembers)
        .build();
  }

  static void writeEndpoint(ByteWriter writer, RaftEndpoint endpoint) {
    ((Endpoint) endpoint).writeTo(writer);
  }

  static void writeEndpoints(ByteWriter writer, Collection<RaftEndpoint> endpoints) {
    writer.writeList(endpoints, endpoint -> writeEndpoint(writer, endpoint));
  }

  static List<RaftEndpoint> readEndpoints(ByteReader reader) {
    return reader.readList(() -> Endpoint.readFrom(reader));
  }

  static int readTerm(ByteReader reader) {
    return reader.readIndex(Integer.MAX_VALUE);
  }

  private static UpdateRaftGroupMembersOp readGroupUpdate(ByteReader reader) {
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(readEndpoints(reader))
        .setVotingMembers(readEndpoints(reader))
        .setEndpoint(Endpoint.readFrom(reader))
        .setMode(MODES.get(reader.readIndex(MODES.size())))
        .build();
  }
}
