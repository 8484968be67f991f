package org.peerquery.registry.voter;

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
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The binary form of Raft's messages. The sender's name is not part of it, since the transport
 * authenticates that. Query sequence numbers are left out, since nothing uses MicroRaft's reads.
 */
final class RaftMessageCodec {
  static final String GROUP_ID = "registry";

  private static final RaftModelFactory MODELS = LogCodec.MODELS;

  /** The ordinal is the tag on the wire. */
  private enum Kind {
    APPEND,
    APPEND_SUCCESS,
    APPEND_FAILURE,
    SNAPSHOT,
    SNAPSHOT_RESPONSE,
    PRE_VOTE,
    PRE_VOTE_RESPONSE,
    VOTE,
    VOTE_RESPONSE,
    TRIGGER_ELECTION
  }

  private RaftMessageCodec() {}

  record Envelope(long targetIncarnation, RaftMessage message) {}

  static byte[] encodeMessage(Endpoint target, RaftMessage message) {
    return Protocol.encodeRequest(
        writer -> {
          writeNumbers(
              writer,
              target.incarnation(),
              ((Endpoint) message.getSender()).incarnation(),
              message.getTerm());
          writeBody(writer, message);
        });
  }

  static Envelope decodeMessage(String senderName, byte[] payload) {
    ByteReader reader = Protocol.openRequest(payload);
    return new Envelope(
        reader.readVarint(),
        readBody(new Endpoint(senderName, reader.readVarint()), LogCodec.readTerm(reader), reader));
  }

  private static void writeBody(ByteWriter writer, RaftMessage message) {
    switch (message) {
      case AppendEntriesRequest append -> {
        writeFields(
            writer,
            Kind.APPEND,
            append.getPreviousLogTerm(),
            append.getPreviousLogIndex(),
            append.getCommitIndex(),
            append.getFlowControlSequenceNumber());
        writer.writeList(append.getLogEntries(), entry -> LogCodec.writeEntry(writer, entry));
      }
      case AppendEntriesSuccessResponse success ->
          writeFields(
              writer,
              Kind.APPEND_SUCCESS,
              success.getLastLogIndex(),
              success.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse failure ->
          writeFields(
              writer,
              Kind.APPEND_FAILURE,
              failure.getExpectedNextIndex(),
              failure.getFlowControlSequenceNumber());
      case InstallSnapshotRequest install -> {
        writeFields(
            writer,
            Kind.SNAPSHOT,
            install.getSnapshotTerm(),
            install.getSnapshotIndex(),
            install.getFlowControlSequenceNumber());
        writer.writeBoolean(install.isSenderLeader());
        LogCodec.writeEndpoints(writer, install.getSnapshottedMembers());
        LogCodec.writeMembers(writer, install.getGroupMembersView());
        StateCodec.writeNullable(
            writer, install.getSnapshotChunk(), chunk -> LogCodec.writeSnapshot(writer, chunk));
      }
      case InstallSnapshotResponse response ->
          writeFields(
              writer,
              Kind.SNAPSHOT_RESPONSE,
              response.getSnapshotIndex(),
              response.getFlowControlSequenceNumber());
      case PreVoteRequest preVote ->
          writeFields(writer, Kind.PRE_VOTE, preVote.getLastLogTerm(), preVote.getLastLogIndex());
      case PreVoteResponse response -> {
        writeFields(writer, Kind.PRE_VOTE_RESPONSE);
        writer.writeBoolean(response.isGranted());
      }
      case VoteRequest vote -> {
        writeFields(writer, Kind.VOTE, vote.getLastLogTerm(), vote.getLastLogIndex());
        writer.writeBoolean(vote.isSticky());
      }
      case VoteResponse response -> {
        writeFields(writer, Kind.VOTE_RESPONSE);
        writer.writeBoolean(response.isGranted());
      }
      case TriggerLeaderElectionRequest trigger ->
          writeFields(
              writer, Kind.TRIGGER_ELECTION, trigger.getLastLogTerm(), trigger.getLastLogIndex());
      default -> throw new IllegalArgumentException("unknown Raft message " + message.getClass());
    }
  }

  private static RaftMessage readBody(Endpoint sender, int term, ByteReader reader) {
    return switch (reader.readEnum(Kind.values())) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(LogCodec.readTerm(reader))
              .setPreviousLogIndex(reader.readVarint())
              .setCommitIndex(reader.readVarint())
              .setFlowControlSequenceNumber(reader.readVarint())
              .setLogEntries(reader.readList(() -> LogCodec.readEntry(reader)))
              .build();
      case APPEND_SUCCESS ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(reader.readVarint())
              .setFlowControlSequenceNumber(reader.readVarint())
              .build();
      case APPEND_FAILURE ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(reader.readVarint())
              .setFlowControlSequenceNumber(reader.readVarint())
              .build();
      case SNAPSHOT ->
          MODELS
              .createInstallSnapshotRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotTerm(LogCodec.readTerm(reader))
              .setSnapshotIndex(reader.readVarint())
              .setFlowControlSequenceNumber(reader.readVarint())
              .setSenderLeader(reader.readBoolean())
              .setSnapshottedMembers(LogCodec.readEndpoints(reader))
              .setGroupMembersView(LogCodec.readMembers(reader))
              .setSnapshotChunk(StateCodec.readNullable(reader, LogCodec::readSnapshot))
              .setTotalSnapshotChunkCount(1)
              .build();
      case SNAPSHOT_RESPONSE ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(reader.readVarint())
              .setFlowControlSequenceNumber(reader.readVarint())
              .build();
      case PRE_VOTE ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(LogCodec.readTerm(reader))
              .setLastLogIndex(reader.readVarint())
              .build();
      case PRE_VOTE_RESPONSE ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case VOTE ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(LogCodec.readTerm(reader))
              .setLastLogIndex(reader.readVarint())
              .setSticky(reader.readBoolean())
              .build();
      case VOTE_RESPONSE ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case TRIGGER_ELECTION ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(LogCodec.readTerm(reader))
              .setLastLogIndex(reader.readVarint())
              .build();
    };
  }

  private static void writeFields(ByteWriter writer, Kind kind, long... numbers) {
    writer.writeEnum(kind);
    writeNumbers(writer, numbers);
  }

  private static void writeNumbers(ByteWriter writer, long... numbers) {
    for (long number : numbers) {
      writer.writeVarint(number);
    }
  }
}
