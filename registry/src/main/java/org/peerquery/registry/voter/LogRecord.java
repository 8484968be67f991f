package org.peerquery.registry.voter;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import org.jspecify.annotations.Nullable;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** One record of a voter's log file. The first record of a file is a {@link Snapshot}. */
sealed interface LogRecord {
  record Snapshot(SnapshotChunk chunk) implements LogRecord {}

  record Entry(LogEntry entry) implements LogRecord {}

  record Vote(int term, @Nullable RaftEndpoint candidate) implements LogRecord {}

  /** Discards the entries from {@code firstIndex} on. */
  record Truncation(long firstIndex) implements LogRecord {}

  /** Marks entries as committed, so that a restarted voter can serve them without a quorum. */
  record Commit(long index) implements LogRecord {}

  static LogRecord decodeRecord(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return switch (reader.readIndex(5)) {
      case 0 -> new Snapshot(LogCodec.readSnapshot(reader));
      case 1 -> new Entry(LogCodec.readEntry(reader));
      case 2 ->
          new Vote(LogCodec.readTerm(reader), StateCodec.readNullable(reader, Endpoint::readFrom));
      case 3 -> new Truncation(reader.readVarint());
      default -> new Commit(reader.readVarint());
    };
  }

  default byte[] encodeRecord() {
    ByteWriter writer = new ByteWriter();
    switch (this) {
      case Snapshot snapshot -> {
        writer.writeVarint(0);
        LogCodec.writeSnapshot(writer, snapshot.chunk());
      }
      case Entry entry -> {
        writer.writeVarint(1);
        LogCodec.writeEntry(writer, entry.entry());
      }
      case Vote vote -> {
        writer.writeVarint(2);
        writer.writeVarint(vote.term());
        StateCodec.writeNullable(
            writer, vote.candidate(), candidate -> LogCodec.writeEndpoint(writer, candidate));
      }
      case Truncation truncation -> {
        writer.writeVarint(3);
        writer.writeVarint(truncation.firstIndex());
      }
      case Commit commit -> {
        writer.writeVarint(4);
        writer.writeVarint(commit.index());
      }
    }
    return writer.toByteArray();
  }
}
