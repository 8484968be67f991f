package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.parseMessage;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.RaftProto;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.wire.Messages;

/** One record of a voter's log file. The first record of a file is a {@link Snapshot}. */
sealed interface LogRecord {
  record Snapshot(SnapshotChunk chunk) implements LogRecord {}

  record Entry(LogEntry entry) implements LogRecord {}

  record Vote(int term, @Nullable RaftEndpoint candidate) implements LogRecord {}

  /** Discards the entries from {@code firstIndex} on. */
  record Truncation(long firstIndex) implements LogRecord {}

  /** Marks entries as committed, so that a restarted voter can serve them without a quorum. */
  record Commit(long index) implements LogRecord {}

  /** Keeps the highest position that the log has held, when the file is rewritten. */
  record HighestPosition(LogPosition position) implements LogRecord {}

  static LogRecord decodeRecord(byte[] payload) {
    RaftProto.LogRecord record = parseMessage(RaftProto.LogRecord.parser(), payload);
    return switch (record.getRecordCase()) {
      case SNAPSHOT -> new Snapshot(LogCodec.decodeSnapshot(record.getSnapshot()));
      case ENTRY -> new Entry(LogCodec.decodeEntry(record.getEntry()));
      case VOTE ->
          new Vote(
              checkUnsigned(record.getVote().getTerm()),
              record.getVote().hasCandidate()
                  ? Endpoint.fromProto(record.getVote().getCandidate())
                  : null);
      case TRUNCATION_INDEX -> new Truncation(record.getTruncationIndex());
      case COMMIT_INDEX -> new Commit(record.getCommitIndex());
      case HIGHEST_POSITION ->
          new HighestPosition(LogPosition.fromProto(record.getHighestPosition()));
      case RECORD_NOT_SET -> throw Messages.createUnknownError("log record");
    };
  }

  default byte[] encodeRecord() {
    RaftProto.LogRecord.Builder record = RaftProto.LogRecord.newBuilder();
    switch (this) {
      case Snapshot snapshot -> record.setSnapshot(LogCodec.encodeSnapshot(snapshot.chunk()));
      case Entry entry -> record.setEntry(LogCodec.encodeEntry(entry.entry()));
      case Vote vote -> {
        var encoded = record.getVoteBuilder().setTerm(vote.term());
        if (vote.candidate() instanceof Endpoint candidate) {
          encoded.setCandidate(candidate.toProto());
        }
      }
      case Truncation truncation -> record.setTruncationIndex(truncation.firstIndex());
      case HighestPosition highest -> record.setHighestPosition(highest.position().toProto());
      case Commit commit -> record.setCommitIndex(commit.index());
    }
    return record.build().toByteArray();
  }
}
