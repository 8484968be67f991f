package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Versions;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.StateReads;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

class LogStoreTest {
  private static final Endpoint VOTER = new Endpoint("bonn", 0);

  @TempDir Path directory;

  private static LogEntry createEntry(long index, int term) {
    Layout layout =
        new Layout(
            List.of(
                new Table(
                    "letter",
                    List.of(new Column("id", ValueType.INTEGER, true, true, true, "letter")))));
    List<Change> changes =
        List.of(
            new Change.LayoutChange("bonn", layout),
            new Change.MappingChange("link", "jena", "bonn", "text " + index, OptionalLong.of(1)),
            new Change.InvitationChange("digest", "halle", false),
            new Change.MemberChange("jena", null));
    Delta delta =
        new Delta(
            index - 1,
            index,
            1,
            index,
            changes.stream().map(change -> new Revision(index, "bonn", 5, 6, change, 7)).toList());
    return LogCodec.MODELS
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(delta)
        .build();
  }

  /** Returns a store with the bootstrap snapshot at index 1 and entries 2 to 4 of term 1. */
  private LogStore createStore() throws IOException {
    InitialLog.createForNewNetwork(
            new LintGraphValidator(),
            List.of(new Member("bonn", "localhost", 1, Set.of(Role.VOTER), "key")),
            Map.of(),
            Map.of(),
            Map.of())
        .writeLog(directory);
    LogStore store = new LogStore(directory);
    store.replaceImage(store.getImage());
    store.persistLogEntries(List.of(createEntry(2, 1), createEntry(3, 1), createEntry(4, 1)));
    return store;
  }

  private LogStore reopenWith(byte[] content) throws IOException {
    Files.write(LogStore.resolveFile(directory), content);
    return new LogStore(directory);
  }

  private byte[] createFileContent() throws IOException {
    createStore().close();
    return Files.readAllBytes(LogStore.resolveFile(directory));
  }

  @Test
  void retiringALogKeepsTheEarlierOnes() throws IOException {
    Path file = LogStore.resolveFile(directory);
    createStore().close();
    for (String content : List.of("first", "second", "third")) {
      Files.writeString(file, content);
      LogStore.retireFile(directory);
    }
    assertThat(file).doesNotExist();
    assertThat(file.resolveSibling("raft.log.retired")).hasContent("third");
    assertThat(file.resolveSibling("raft.log.retired.1")).hasContent("first");
    assertThat(file.resolveSibling("raft.log.retired.2")).hasContent("second");
  }

  @Test
  void recoveryPassesTheMultipleOfTheGapThatLostPublishesCanHaveReached() throws IOException {
    long gap = Manifests.RECOVERY_GAP;
    try (LogStore store = createStore()) {
      LogImage image = store.getImage();
      RegistryState state = image.computeState(1).suspendManifests(Manifests.EMPTY, gap - 3);
      store.replaceImage(
          LogImage.createFromSnapshot(
              LogCodec.createSnapshot(1, 1, image.getLastMembers(), state)));
    }
    RegistryState recovered =
        InitialLog.createForSoleVoter(directory, "bonn", new Versions(0, 0)).getState();
    assertThat(recovered.getManifests().dataVersion()).isEqualTo(3 * gap - 3);
  }

  @Test
  void restoresVoteTruncationAndCommitMark() throws IOException {
    try (LogStore store = createStore()) {
      store.truncateLogEntriesFrom(3);
      store.persistLogEntries(List.of(createEntry(3, 2)));
      store.persistAndFlushTerm(
          LogCodec.MODELS
              .createRaftTermPersistentStateBuilder()
              .setTerm(2)
              .setVotedFor(VOTER)
              .build());
      store.markCommitted(2);
    }

    LogImage image = new LogStore(directory).getImage();
    assertThat(image.getLastPosition()).isEqualTo(new LogPosition(2, 3));
    assertThat(image.vote()).isEqualTo(new LogRecord.Vote(2, VOTER));
    assertThat(image.entries().getLast().getOperation())
        .isEqualTo(createEntry(3, 2).getOperation());
    assertThat(image.computeState(image.commitIndex()).getVersion()).isEqualTo(2);
  }

  @Test
  void keepsEntriesAfterSnapshotOnlyIfLogMatchesIt() throws IOException {
    for (int snapshotTerm : List.of(1, 2)) {
      try (LogStore store = createStore()) {
        LogImage image = store.getImage();
        store.persistSnapshotChunk(
            LogCodec.createSnapshot(
                3, snapshotTerm, image.getLastMembers(), image.computeState(3)));
      }
      assertThat(new LogStore(directory).getImage().getLastPosition())
          .isEqualTo(snapshotTerm == 1 ? new LogPosition(1, 4) : new LogPosition(2, 3));
    }
  }

  @Test
  void treatsTornLastRecordAsNeverWritten() throws IOException {
    byte[] content = createFileContent();
    int recordLength =
        RecordFile.encodeRecord(new LogRecord.Entry(createEntry(4, 1)).encodeRecord()).length;
    for (int missingCount = 1; missingCount <= recordLength; missingCount++) {
      byte[] truncated = Arrays.copyOf(content, content.length - missingCount);
      for (byte[] torn : List.of(truncated, Arrays.copyOf(truncated, content.length + 100))) {
        LogStore store = reopenWith(torn);
        assertThat(store.isIntact()).isTrue();
        // The record ends in a zero byte, which the padding restores.
        assertThat(store.getImage().getLastPosition().index())
            .isEqualTo(
                Arrays.equals(content, Arrays.copyOf(torn, content.length))
                        && torn.length > content.length
                    ? 4
                    : 3);
      }
    }
  }

  @Test
  void treatsLostPageOfUnsyncedRecordsAsNeverWritten() throws IOException {
    byte[] content = createFileContent();
    int recordLength =
        RecordFile.encodeRecord(new LogRecord.Entry(createEntry(4, 1)).encodeRecord()).length;
    Arrays.fill(
        content, content.length - 3 * recordLength, content.length - 2 * recordLength, (byte) 0);

    LogStore store = reopenWith(content);
    assertThat(store.isIntact()).isTrue();
    assertThat(store.getImage().getLastPosition().index()).isEqualTo(1);
  }

  @Test
  void keepsHighestPositionThroughTruncationAndRewrite() throws IOException {
    try (LogStore store = createStore()) {
      store.truncateLogEntriesFrom(3);
      store.replaceImage(store.getImage());
    }
    assertThat(new LogStore(directory).getImage().highestPosition())
        .isEqualTo(new LogPosition(1, 4));
  }

  @Test
  void detectsFlippedBitInSyncedRecords() throws IOException {
    try (LogStore store = createStore()) {
      store.flush();
    }
    byte[] content = Files.readAllBytes(LogStore.resolveFile(directory));
    int markerStart =
        content.length - RecordFile.encodeRecord(RecordFile.createSyncMarker()).length;
    for (int offset = 8; offset < markerStart; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      assertThat(RecordFile.decodeFile(damaged, "log").damaged()).as("offset " + offset).isTrue();
    }
    content[markerStart - 1] ^= 1;
    try (LogStore store = reopenWith(content)) {
      assertThat(store.isIntact()).isFalse();
      store.replaceImage(store.getImage());
    }
    assertThat(LogStore.resolveFile(directory).resolveSibling("raft.log.damaged"))
        .hasBinaryContent(content);
  }

  @Test
  void treatsUnknownFormatVersionAsDamage() throws IOException {
    byte[] intact = createFileContent();
    for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
      byte[] content = intact.clone();
      content[4 + bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      LogStore store = reopenWith(content);
      assertThat(store.isIntact()).isFalse();
      assertThat(store.findImage()).isNull();
      assertThat(LogStore.resolveFile(directory)).hasBinaryContent(content);
      assertThat(RecordFile.readRecords(LogStore.resolveFile(directory))).isEmpty();
    }
  }

  @Test
  void decodersFailOnlyWithCodedErrors() throws IOException {
    SnapshotChunk snapshot = reopenWith(createFileContent()).getImage().snapshot();
    RegistryState state = (RegistryState) snapshot.getOperation();
    RaftMessage append =
        LogCodec.MODELS
            .createAppendEntriesRequestBuilder()
            .setGroupId("registry")
            .setSender(VOTER)
            .setLogEntries(List.of(createEntry(2, 1)))
            .build();
    List<byte[]> seeds =
        List.of(
            new LogRecord.Snapshot(snapshot).encodeRecord(),
            new LogRecord.Entry(createEntry(2, 1)).encodeRecord(),
            RaftMessageCodec.encodeMessage(VOTER, append),
            new ChangeRequest(
                    1,
                    false,
                    new ChangeCommand.PutMappings(Map.of("a", "b"), OptionalLong.of(1), true))
                .encodeRequest(),
            new ChangeReply.Saved(new SavedChange(1, 2, List.of("w")), state.getDirectory())
                .encodeReply(),
            new ReplicaStatus(
                    true,
                    false,
                    true,
                    1,
                    LogPosition.NONE,
                    LogPosition.NONE,
                    Configuration.UNKNOWN,
                    List.of("bonn"),
                    "bonn",
                    1,
                    false)
                .encodeStatus(),
            StateReads.encodeDeltaRequest(new Versions(1, 1), 1),
            StateReads.encodeHistoryRequest(new Change.Key(Change.Kind.MEMBER, "bonn"), 1, 1));
    List<Consumer<byte[]>> decoders =
        List.of(
            LogRecord::decodeRecord,
            bytes -> RaftMessageCodec.decodeMessage("bonn", bytes),
            ChangeRequest::decodeRequest,
            ChangeReply::decodeReply,
            NodeStatus::decodeStatus,
            ReplicaStatus::decodeStatus,
            StateReads::decodeDeltaPage,
            StateReads::decodeListing,
            bytes -> RecordFile.decodeFile(bytes, "file"),
            bytes -> StateReads.answerDelta(state, bytes),
            bytes -> StateReads.answerHistory(state, bytes),
            bytes -> StateReads.answerListing(state, bytes));
    Random random = new Random(1);
    int refusalCount = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      byte[] input = seeds.get(trial % seeds.size()).clone();
      for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
        input[random.nextInt(input.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 12 : 256);
      }
      for (Consumer<byte[]> decoder : decoders) {
        try {
          decoder.accept(input);
        } catch (PeerQueryException expected) {
          refusalCount++;
        }
      }
    }
    assertThat(refusalCount).isBetween(1, 10_000 * decoders.size() - 1);
  }

  @Test
  void foldsLargeCommittedEntriesIntoTheSnapshotWhileReading() throws IOException {
    LogImage image =
        LogImage.createFromSnapshot(reopenWith(createFileContent()).getImage().snapshot());
    RegistryState state = image.computeState(Long.MAX_VALUE);
    for (int index = 0; index < 12; index++) {
      RegistryState next =
          state.appendVersion(
              "a",
              0,
              index,
              List.of(
                  new Change.MappingChange(
                      "large", "a", "b", "x".repeat(1 << 20), OptionalLong.empty())));
      long committedIndex = image.getLastPosition().index();
      image =
          UncommittedEntries.appendEntry(image, state, next)
              .applyRecord(new LogRecord.Commit(committedIndex));
      state = next;
    }
    LogImage read = reopenWith(image.encodeFile()).getImage();
    assertThat(read.entries().size()).isEqualTo(1);
    assertThat(read.getLastPosition()).isEqualTo(image.getLastPosition());
    assertThat(
            read.computeState(Long.MAX_VALUE).createWholeDelta().equals(state.createWholeDelta()))
        .isTrue();
  }
}
