package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.convertAll;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.Optional;
import org.peerquery.proto.RaftProto;
import org.peerquery.proto.RaftProto.RaftMessage.Append;
import org.peerquery.proto.RaftProto.RaftMessage.Candidacy;
import org.peerquery.proto.RaftProto.RaftMessage.IndexResponse;
import org.peerquery.proto.RaftProto.RaftMessage.InstallSnapshot;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.wire.Messages;

/**
 * Converts Raft's messages to and from raft.proto. Query sequence numbers are left out, since
 * nothing uses MicroRaft's reads.
 */
final class RaftMessageCodec {
  static final String GROUP_ID = "registry";

  private static final RaftModelFactory MODELS = LogCodec.MODELS;

  private RaftMessageCodec() {}

  record Envelope(long targetIncarnation, RaftMessage message) {}

  static byte[] encodeMessage(Endpoint target, RaftMessage message) {
    RaftProto.RaftMessage.Builder encoded =
        RaftProto.RaftMessage.newBuilder()
            .setTargetIncarnation(target.incarnation())
            .setSenderIncarnation(((Endpoint) message.getSender()).incarnation())
            .setTerm(message.getTerm());
    switch (message) {
      case AppendEntriesRequest append -> encoded.setAppend(encodeAppend(append));
      case AppendEntriesSuccessResponse success ->
          encoded.setAppendSuccess(
              encodeIndex(success.getLastLogIndex(), success.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse failure ->
          encoded.setAppendFailure(
              encodeIndex(failure.getExpectedNextIndex(), failure.getFlowControlSequenceNumber()));
      case InstallSnapshotRequest install -> encoded.setInstallSnapshot(encodeInstall(install));
      case InstallSnapshotResponse response ->
          encoded.setSnapshotResponse(
              encodeIndex(response.getSnapshotIndex(), response.getFlowControlSequenceNumber()));
      case PreVoteRequest preVote ->
          encoded.setPreVote(encodeCandidacy(preVote.getLastLogTerm(), preVote.getLastLogIndex()));
      case PreVoteResponse response ->
          encoded.setPreVoteResponse(encodeVoteResponse(response.isGranted()));
      case VoteRequest vote ->
          encoded.setVote(
              encodeCandidacy(vote.getLastLogTerm(), vote.getLastLogIndex())
                  .setSticky(vote.isSticky()));
      case VoteResponse response ->
          encoded.setVoteResponse(encodeVoteResponse(response.isGranted()));
      case TriggerLeaderElectionRequest trigger ->
          encoded.setTriggerElection(
              encodeCandidacy(trigger.getLastLogTerm(), trigger.getLastLogIndex()));
      default -> throw new IllegalArgumentException("unknown Raft message " + message.getClass());
    }
    return encoded.build().toByteArray();
  }

  static Envelope decodeMessage(String senderName, byte[] payload) {
    RaftProto.RaftMessage message = Messages.parseMessage(RaftProto.RaftMessage.parser(), payload);
    Endpoint sender = new Endpoint(senderName, message.getSenderIncarnation());
    return new Envelope(
        message.getTargetIncarnation(),
        decodeBody(sender, checkUnsigned(message.getTerm()), message));
  }

  private static Append.Builder encodeAppend(AppendEntriesRequest append) {
    return Append.newBuilder()
        .setPreviousPosition(
            new LogPosition(append.getPreviousLogTerm(), append.getPreviousLogIndex()).toProto())
        .setCommitIndex(append.getCommitIndex())
        .setSequenceNumber(append.getFlowControlSequenceNumber())
        .addAllEntries(convertAll(append.getLogEntries(), LogCodec::encodeEntry));
  }

  private static InstallSnapshot.Builder encodeInstall(InstallSnapshotRequest install) {
    InstallSnapshot.Builder encoded =
        InstallSnapshot.newBuilder()
            .setPosition(
                new LogPosition(install.getSnapshotTerm(), install.getSnapshotIndex()).toProto())
            .setSequenceNumber(install.getFlowControlSequenceNumber())
            .setSenderIsLeader(install.isSenderLeader())
            .addAllSnapshottedMembers(LogCodec.encodeEndpoints(install.getSnapshottedMembers()))
            .setMembers(LogCodec.encodeMembers(install.getGroupMembersView()));
    Optional.ofNullable(install.getSnapshotChunk())
        .map(LogCodec::encodeSnapshot)
        .ifPresent(encoded::setSnapshot);
    return encoded;
  }

  private static IndexResponse.Builder encodeIndex(long index, long sequenceNumber) {
    return IndexResponse.newBuilder().setIndex(index).setSequenceNumber(sequenceNumber);
  }

  private static Candidacy.Builder encodeCandidacy(int lastTerm, long lastIndex) {
    return Candidacy.newBuilder().setLastPosition(new LogPosition(lastTerm, lastIndex).toProto());
  }

  private static RaftProto.RaftMessage.VoteResponse.Builder encodeVoteResponse(boolean granted) {
    return RaftProto.RaftMessage.VoteResponse.newBuilder().setGranted(granted);
  }

  private static RaftMessage decodeBody(Endpoint sender, int term, RaftProto.RaftMessage message) {
    return switch (message.getBodyCase()) {
      case APPEND -> {
        Append append = message.getAppend();
        LogPosition previous = LogPosition.fromProto(append.getPreviousPosition());
        yield MODELS
            .createAppendEntriesRequestBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setPreviousLogTerm(previous.term())
            .setPreviousLogIndex(previous.index())
            .setCommitIndex(append.getCommitIndex())
            .setFlowControlSequenceNumber(append.getSequenceNumber())
            .setLogEntries(convertAll(append.getEntriesList(), LogCodec::decodeEntry))
            .build();
      }
      case APPEND_SUCCESS ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(message.getAppendSuccess().getIndex())
              .setFlowControlSequenceNumber(message.getAppendSuccess().getSequenceNumber())
              .build();
      case APPEND_FAILURE ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(message.getAppendFailure().getIndex())
              .setFlowControlSequenceNumber(message.getAppendFailure().getSequenceNumber())
              .build();
      case INSTALL_SNAPSHOT -> {
        InstallSnapshot install = message.getInstallSnapshot();
        LogPosition position = LogPosition.fromProto(install.getPosition());
        yield MODELS
            .createInstallSnapshotRequestBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setSnapshotTerm(position.term())
            .setSnapshotIndex(position.index())
            .setFlowControlSequenceNumber(install.getSequenceNumber())
            .setSenderLeader(install.getSenderIsLeader())
            .setSnapshottedMembers(LogCodec.decodeEndpoints(install.getSnapshottedMembersList()))
            .setGroupMembersView(LogCodec.decodeMembers(install.getMembers()))
            .setSnapshotChunk(
                install.hasSnapshot() ? LogCodec.decodeSnapshot(install.getSnapshot()) : null)
            .setTotalSnapshotChunkCount(1)
            .build();
      }
      case SNAPSHOT_RESPONSE ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(message.getSnapshotResponse().getIndex())
              .setFlowControlSequenceNumber(message.getSnapshotResponse().getSequenceNumber())
              .build();
      case PRE_VOTE -> {
        LogPosition last = LogPosition.fromProto(message.getPreVote().getLastPosition());
        yield MODELS
            .createPreVoteRequestBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setLastLogTerm(last.term())
            .setLastLogIndex(last.index())
            .build();
      }
      case PRE_VOTE_RESPONSE ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(message.getPreVoteResponse().getGranted())
              .build();
      case VOTE -> {
        LogPosition last = LogPosition.fromProto(message.getVote().getLastPosition());
        yield MODELS
            .createVoteRequestBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setLastLogTerm(last.term())
            .setLastLogIndex(last.index())
            .setSticky(message.getVote().getSticky())
            .build();
      }
      case VOTE_RESPONSE ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(message.getVoteResponse().getGranted())
              .build();
      case TRIGGER_ELECTION -> {
        LogPosition last = LogPosition.fromProto(message.getTriggerElection().getLastPosition());
        yield MODELS
            .createTriggerLeaderElectionRequestBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setLastLogTerm(last.term())
            .setLastLogIndex(last.index())
            .build();
      }
      case BODY_NOT_SET -> throw Messages.createUnknownError("Raft message");
    };
  }
}
