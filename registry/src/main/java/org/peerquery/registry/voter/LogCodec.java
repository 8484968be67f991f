package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.convertAll;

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
import org.peerquery.proto.RaftProto;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.wire.EnumCodec;
import org.peerquery.wire.Messages;

/**
 * Converts Raft's log entries and snapshots to and from raft.proto. The operation of an entry is a
 * {@link Delta} or a change of the group, and that of a snapshot's only chunk is a {@link
 * RegistryState}.
 */
final class LogCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private static final EnumCodec<MembershipChangeMode, RaftProto.GroupUpdate.Mode> MODES =
      new EnumCodec<>(MembershipChangeMode.class, RaftProto.GroupUpdate.Mode.class);

  private LogCodec() {}

  static RaftProto.LogEntry encodeEntry(LogEntry entry) {
    RaftProto.LogEntry.Builder encoded =
        RaftProto.LogEntry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
      encoded
          .getGroupUpdateBuilder()
          .addAllMembers(encodeEndpoints(update.getMembers()))
          .addAllVotingMembers(encodeEndpoints(update.getVotingMembers()))
          .setEndpoint(((Endpoint) update.getEndpoint()).toProto())
          .setMode(MODES.encodeConstant(update.getMode()));
    } else {
      encoded.setDelta(StateCodec.encodeDelta((Delta) entry.getOperation()));
    }
    return encoded.build();
  }

  static LogEntry decodeEntry(RaftProto.LogEntry entry) {
    Object operation =
        switch (entry.getOperationCase()) {
          case DELTA -> StateCodec.decodeDelta(entry.getDelta());
          case GROUP_UPDATE -> decodeGroupUpdate(entry.getGroupUpdate());
          case OPERATION_NOT_SET -> throw Messages.createUnknownError("log operation");
        };
    return MODELS
        .createLogEntryBuilder()
        .setIndex(entry.getIndex())
        .setTerm(checkUnsigned(entry.getTerm()))
        .setOperation(operation)
        .build();
  }

  static RaftProto.Snapshot encodeSnapshot(SnapshotChunk snapshot) {
    return RaftProto.Snapshot.newBuilder()
        .setIndex(snapshot.getIndex())
        .setTerm(snapshot.getTerm())
        .setMembers(encodeMembers(snapshot.getGroupMembersView()))
        .setState(
            StateCodec.encodeDelta(((RegistryState) snapshot.getOperation()).createWholeDelta()))
        .build();
  }

  static SnapshotChunk decodeSnapshot(RaftProto.Snapshot snapshot) {
    Delta delta = StateCodec.decodeDelta(snapshot.getState());
    if (!delta.getBaseVersions().equals(RegistryState.EMPTY.getVersions())) {
      throw Messages.createError("snapshot has the base " + delta.getBaseVersions());
    }
    return createSnapshot(
        snapshot.getIndex(),
        checkUnsigned(snapshot.getTerm()),
        decodeMembers(snapshot.getMembers()),
        RegistryState.EMPTY.applyDelta(delta));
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

  static RaftProto.GroupMembers encodeMembers(RaftGroupMembersView members) {
    return RaftProto.GroupMembers.newBuilder()
        .setLogIndex(members.getLogIndex())
        .addAllMembers(encodeEndpoints(members.getMembers()))
        .addAllVotingMembers(encodeEndpoints(members.getVotingMembers()))
        .build();
  }

  static RaftGroupMembersView decodeMembers(RaftProto.GroupMembers members) {
    return createMembers(
        members.getLogIndex(),
        decodeEndpoints(members.getMembersList()),
        decodeEndpoints(members.getVotingMembersList()));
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

  static List<RaftProto.Endpoint> encodeEndpoints(Collection<RaftEndpoint> endpoints) {
    return convertAll(endpoints, endpoint -> ((Endpoint) endpoint).toProto());
  }

  static List<RaftEndpoint> decodeEndpoints(List<RaftProto.Endpoint> endpoints) {
    return convertAll(endpoints, Endpoint::fromProto);
  }

  private static UpdateRaftGroupMembersOp decodeGroupUpdate(RaftProto.GroupUpdate update) {
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(decodeEndpoints(update.getMembersList()))
        .setVotingMembers(decodeEndpoints(update.getVotingMembersList()))
        .setEndpoint(Endpoint.fromProto(update.getEndpoint()))
        .setMode(MODES.decodeConstant(update.getMode()))
        .build();
  }
}
