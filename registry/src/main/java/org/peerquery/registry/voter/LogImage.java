package org.peerquery.registry.voter;

import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.upgrade.Version1Files;

/**
 * The content of a log file: a snapshot, the consecutive entries after it, and the last vote.
 *
 * @param highestPosition the highest position that the log has held, which no truncation lowers
 */
record LogImage(
    SnapshotChunk snapshot,
    List<LogEntry> entries,
    LogRecord.Vote vote,
    long commitIndex,
    LogPosition highestPosition) {
  /** A snapshot replaces committed entries of more than this size before its interval ends. */
  static final long MAX_COMMITTED_BYTES = 8L << 20;

  LogImage {
    entries = List.copyOf(entries);
    highestPosition = highestPosition.selectHigher(getLastPosition(snapshot, entries));
  }

  static LogImage createFromSnapshot(SnapshotChunk snapshot) {
    return new LogImage(
        snapshot,
        List.of(),
        new LogRecord.Vote(snapshot.getTerm(), null),
        snapshot.getIndex(),
        LogPosition.NONE);
  }

  /** Returns null if {@code file} does not start with an intact snapshot. */
  static @Nullable LogImage replayFile(RecordFile file) {
    LogImage image = null;
    for (byte[] payload : Version1Files.upgradeLog(file)) {
      if (Arrays.equals(payload, RecordFile.createSyncMarker())) {
        continue;
      }
      LogRecord record = LogRecord.decodeRecord(payload);
      if (image != null) {
        image = image.applyRecord(record);
        if (record instanceof LogRecord.Commit) {
          image = image.compactLargeEntries();
        }
      } else if (record instanceof LogRecord.Snapshot first) {
        image = createFromSnapshot(first.chunk());
      } else {
        return null;
      }
    }
    return image;
  }

  byte[] encodeFile() {
    List<LogRecord> records = new ArrayList<>(List.of(new LogRecord.Snapshot(snapshot), vote));
    entries.forEach(entry -> records.add(new LogRecord.Entry(entry)));
    records.add(new LogRecord.Commit(commitIndex));
    records.add(new LogRecord.HighestPosition(highestPosition));
    return RecordFile.encodeFile(
        Stream.concat(
                records.stream().map(LogRecord::encodeRecord),
                Stream.of(RecordFile.createSyncMarker()))
            .toList());
  }

  LogImage applyRecord(LogRecord record) {
    return switch (record) {
      case LogRecord.Snapshot next -> replaceSnapshot(next.chunk());
      case LogRecord.Entry next -> appendEntry(next.entry());
      case LogRecord.Vote next ->
          new LogImage(snapshot, entries, next, commitIndex, highestPosition);
      case LogRecord.Truncation truncation ->
          new LogImage(
              snapshot,
              entries.stream().filter(entry -> entry.getIndex() < truncation.firstIndex()).toList(),
              vote,
              commitIndex,
              highestPosition);
      case LogRecord.Commit commit ->
          new LogImage(
              snapshot, entries, vote, Math.max(commitIndex, commit.index()), highestPosition);
      case LogRecord.HighestPosition highest ->
          new LogImage(snapshot, entries, vote, commitIndex, highest.position());
    };
  }

  LogPosition getLastPosition() {
    return getLastPosition(snapshot, entries);
  }

  private static LogPosition getLastPosition(SnapshotChunk snapshot, List<LogEntry> entries) {
    BaseLogEntry last = entries.isEmpty() ? snapshot : entries.getLast();
    return new LogPosition(last.getTerm(), last.getIndex());
  }

  /** Returns 0 if the entry at {@code index} is absent or compacted. */
  int findTerm(long index) {
    long offset = index - snapshot.getIndex();
    if (offset < 0 || offset > entries.size()) {
      return 0;
    }
    return offset == 0 ? snapshot.getTerm() : entries.get((int) offset - 1).getTerm();
  }

  /** Returns the last configuration in the log, committed or not. */
  RaftGroupMembersView getLastMembers() {
    return getMembers(Long.MAX_VALUE);
  }

  private RaftGroupMembersView getMembers(long lastIndex) {
    for (LogEntry entry : entries.reversed()) {
      if (entry.getIndex() <= lastIndex
          && entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
        return LogCodec.createMembers(
            entry.getIndex(), update.getMembers(), update.getVotingMembers());
      }
    }
    return snapshot.getGroupMembersView();
  }

  /** Applies the entries up to {@code lastIndex} to the snapshot. */
  RegistryState computeState(long lastIndex) {
    RegistryState state = (RegistryState) snapshot.getOperation();
    for (LogEntry entry : entries) {
      if (entry.getIndex() <= lastIndex
          && entry.getOperation() instanceof Delta delta
          && delta.getBaseVersions().equals(state.getVersions())) {
        state = state.applyDelta(delta);
      }
    }
    return state;
  }

  RestoredRaftState createRestoredState(Endpoint localEndpoint) {
    RaftGroupMembersView members = snapshot.getGroupMembersView();
    return new RestoredRaftState(
        LogCodec.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(localEndpoint)
            .setVoting(members.getVotingMembers().contains(localEndpoint))
            .build(),
        LogCodec.createMembers(0, members.getMembers(), members.getVotingMembers()),
        LogCodec.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(vote.term())
            .setVotedFor(vote.candidate())
            .build(),
        LogCodec.MODELS
            .createSnapshotEntryBuilder()
            .setIndex(snapshot.getIndex())
            .setTerm(snapshot.getTerm())
            .setSnapshotChunks(List.of(snapshot))
            .setGroupMembersView(members)
            .build(),
        entries);
  }

  /** Also runs during a read, since the decoded entries of release 0.2.0 may not fit the heap. */
  LogImage compactLargeEntries() {
    long byteCount =
        entries.stream()
            .filter(entry -> entry.getIndex() <= commitIndex)
            .mapToLong(
                entry ->
                    entry.getOperation() instanceof Delta delta ? delta.estimateByteCount() : 0)
            .sum();
    int term = findTerm(commitIndex);
    return byteCount <= MAX_COMMITTED_BYTES
            || term == 0
            || Replica.isNearPeriodicSnapshot(commitIndex)
        ? this
        : replaceSnapshot(
            LogCodec.createSnapshot(
                commitIndex, term, getMembers(commitIndex), computeState(commitIndex)));
  }

  private LogImage appendEntry(LogEntry entry) {
    long expectedIndex = getLastPosition().index() + 1;
    if (entry.getIndex() != expectedIndex) {
      throw new PeerQueryException(
          ErrorCode.MALFORMED_MESSAGE,
          "log entry has index " + entry.getIndex() + ", expected " + expectedIndex);
    }
    List<LogEntry> nextEntries = new ArrayList<>(entries);
    nextEntries.add(entry);
    return new LogImage(snapshot, nextEntries, vote, commitIndex, highestPosition);
  }

  /** Keeps later entries only if this log agrees with {@code next} at its index. */
  private LogImage replaceSnapshot(SnapshotChunk next) {
    boolean matchesLog = findTerm(next.getIndex()) == next.getTerm();
    return new LogImage(
        next,
        entries.stream().filter(entry -> matchesLog && entry.getIndex() > next.getIndex()).toList(),
        vote,
        Math.max(commitIndex, next.getIndex()),
        highestPosition);
  }
}
