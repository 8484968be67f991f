package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Table;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.upgrade.Version1Files;
import org.peerquery.wire.ByteFuzzer;

final class Version1FilesTest {
  private static final Path FIXTURE = Path.of("registry/src/test/resources/format-1");

  @TempDir Path directory;

  private static byte[] readOldLog() throws IOException {
    return Files.readAllBytes(LogStore.resolveFile(FIXTURE.resolve("state/peers/bonn")));
  }

  private LogStore openStore(byte[] content) throws IOException {
    Path file = LogStore.resolveFile(directory);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
    return new LogStore(directory);
  }

  private static RegistryState computeState(LogStore store) {
    return store.getImage().computeState(Long.MAX_VALUE);
  }

  @Test
  void logIsUnchangedUntilItIsReplacedAsAWhole() throws IOException {
    Path file = LogStore.resolveFile(directory);
    RegistryState state;
    try (LogStore store = openStore(readOldLog())) {
      state = computeState(store);
      assertThat(store.isIntact()).isTrue();
      assertThat(state.getVersion()).isEqualTo(143);
      assertThat(file).hasBinaryContent(readOldLog());

      // A crash during an earlier conversion leaves a partial temporary file.
      Files.write(file.resolveSibling("raft.log.tmp"), new byte[1 << 20]);
      store.openLog(store.getImage(), store.getImage().vote());
    }
    assertThat(RecordFile.decodeFile(Files.readAllBytes(file), "log").hasCurrentFormat()).isTrue();
    try (LogStore store = new LogStore(directory)) {
      assertThat(computeState(store).createWholeDelta()).isEqualTo(state.createWholeDelta());
    }
  }

  @Test
  void tornAndDamagedLogsAreToldApart() throws IOException {
    byte[] content = readOldLog();
    try (LogStore store = openStore(Arrays.copyOf(content, content.length - 1))) {
      assertThat(store.isIntact()).isTrue();
      assertThat(computeState(store).getVersion()).isEqualTo(143);
    }
    content[content.length - 100] ^= 1;
    try (LogStore store = openStore(content)) {
      assertThat(store.isIntact()).isFalse();
    }
  }

  @Test
  void infersThePrimaryKeyFromTheOnlySurrogateKey() throws IOException {
    try (LogStore store = openStore(readOldLog())) {
      Map<String, List<Integer>> primaryKeys =
          computeState(store).listRevisionsInForce(143).stream()
              .flatMap(
                  revision ->
                      revision.change() instanceof Change.LayoutChange change
                          ? change.layout().tables().stream()
                          : null)
              .collect(Collectors.toMap(Table::name, Table::primaryKey));
      assertThat(primaryKeys)
          .isEqualTo(
              Map.of(
                  "document",
                  List.of(0),
                  "creator",
                  List.of(),
                  "brief",
                  List.of(),
                  "person",
                  List.of(0),
                  "repository",
                  List.of(0),
                  "letter",
                  List.of(0)));
    }
  }

  @Test
  void readsAnInvitation() throws IOException {
    Invitation invitation =
        Invitation.parseInvitation(Files.readString(FIXTURE.resolve("invitation.txt")));
    assertThat(invitation.peer()).isEqualTo("leipzig");
    assertThat(invitation.members())
        .extracting(member -> member.address().port())
        .containsExactly(19901, 19903, 19907);
    try (LogStore store = openStore(readOldLog())) {
      Change.Key key =
          new Change.Key(Change.Kind.INVITATION, Invitation.computeDigest(invitation.secret()));
      assertThat(computeState(store).listHistory(key, 143)).hasSize(1);
    }
  }

  @Test
  void reportsAMutatedRecordAsMalformed() throws IOException {
    List<byte[]> records = RecordFile.decodeFile(readOldLog(), "log").records();
    ByteFuzzer.fuzzDecoder(
        records.stream().skip(1).filter(record -> record.length > 100).findFirst().orElseThrow(),
        bytes -> Version1Files.upgradeLog(new RecordFile(List.of(bytes), false, 1)));
  }
}
