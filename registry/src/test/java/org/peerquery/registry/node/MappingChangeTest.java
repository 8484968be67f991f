package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;
import static org.peerquery.registry.node.RegistryNetwork.createSql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Column;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Table;
import org.peerquery.registry.MappingRevision;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.Registry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.sql.TestLayouts;
import org.peerquery.transport.Role;

class MappingChangeTest {
  private static final String COPY_SQL = createSql("bonn", "jena", "l.title");

  @TempDir Path directory;
  private RegistryNetwork network;
  private Registry bonn;
  private Registry jena;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter bonn jena");
    bonn = network.getNode("bonn");
    jena = network.getNode("jena");
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  private CompletableFuture<SavedChange> putAtJena(String sql, OptionalLong ifMatch) {
    return jena.putMapping("link", sql, ifMatch, createDeadline());
  }

  @Test
  void keepsEachVersionWithItsAuthor() {
    long first = putAtJena(COPY_SQL, NO_VERSION).join().version();
    long second = putAtJena(COPY_SQL + " -- edit", NO_VERSION).join().version();
    long third = jena.deleteMapping("link", NO_VERSION, createDeadline()).join().version();

    assertThat(List.of(first, second, third)).containsExactly(2L, 3L, 4L);
    assertThat(bonn.getMapping("link", OptionalLong.of(first), createDeadline()).join().sql())
        .isEqualTo(COPY_SQL);
    assertFails(bonn.getMapping("link", NO_VERSION, createDeadline()), ErrorCode.NOT_FOUND);
    assertThat(bonn.getMappingHistory("link", createDeadline()).join())
        .allMatch(revision -> revision.author().equals("jena"))
        .extracting(MappingRevision::sql)
        .containsExactly(COPY_SQL, COPY_SQL + " -- edit", null);
    assertThat(bonn.listNetwork(OptionalLong.of(second), createDeadline()).join())
        .isEqualTo(
            new NetworkListing(
                second,
                List.of("bonn", "jena", "voter"),
                List.of(new NetworkListing.MappingLink("link", "bonn", "jena"))));
    assertThat(bonn.getLatestGraph()).as("reads do not load the graph").isNull();
    assertThat(bonn.getCurrentGraph(createDeadline()).join().mappings()).isEmpty();
    assertThat(bonn.getGraph(first, createDeadline()).join().mappings()).containsOnlyKeys("link");
    for (long missingVersion : List.of(0L, 99L)) {
      assertFails(bonn.getGraph(missingVersion, createDeadline()), ErrorCode.NOT_FOUND);
      assertFails(
          bonn.listNetwork(OptionalLong.of(missingVersion), createDeadline()), ErrorCode.NOT_FOUND);
    }
  }

  @Test
  void acceptsRepeatsAndRefusesConflicts() {
    long first = putAtJena(COPY_SQL, NO_VERSION).join().version();
    assertThat(putAtJena(COPY_SQL, NO_VERSION).join().version()).isEqualTo(first);
    long second = putAtJena(COPY_SQL + " -- a", OptionalLong.of(first)).join().version();
    assertThat(putAtJena(COPY_SQL + " -- a", OptionalLong.of(first)).join().version())
        .isEqualTo(second);

    assertFails(
        putAtJena(COPY_SQL + " -- b", OptionalLong.of(first)), ErrorCode.PRECONDITION_FAILED);
    assertFails(
        jena.deleteMapping("link", OptionalLong.of(first), createDeadline()),
        ErrorCode.PRECONDITION_FAILED);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              jena.deleteMapping("link", OptionalLong.of(second), createDeadline())
                  .join()
                  .version())
          .isEqualTo(second + 1);
    }
  }

  private ChangeReply sendRequest(ChangeRequest request) {
    long token = ((ChangeReply.Retry) sendOnce(request)).fencingToken();
    return sendOnce(request.replaceToken(token));
  }

  private ChangeReply sendOnce(ChangeRequest request) {
    return ChangeReply.decodeReply(
        network
            .getTransport("jena")
            .sendRequest("voter", Protocol.CHANGE, request.encodeRequest(), createDeadline())
            .join());
  }

  @Test
  void delayedAttemptOfAnsweredRequestChangesNothing() {
    network.putEdit("jena", "bonn", 0);
    ChangeCommand deletion = new ChangeCommand.DeleteMapping("link", NO_VERSION);
    ChangeCommand conflictingPut =
        new ChangeCommand.PutMappings(Map.of("jena_to_bonn", COPY_SQL), NO_VERSION, false);
    assertThat(sendRequest(new ChangeRequest(1, true, deletion)))
        .isInstanceOf(ChangeReply.Saved.class);
    ChangeReply refusal = sendRequest(new ChangeRequest(2, true, conflictingPut));
    assertThat(refusal).isInstanceOf(ChangeReply.Refused.class);
    bonn.deleteMapping("jena_to_bonn", NO_VERSION, createDeadline()).join();
    long version = putAtJena(COPY_SQL, NO_VERSION).join().version();

    assertThat(sendRequest(new ChangeRequest(1, false, deletion)))
        .isInstanceOf(ChangeReply.Saved.class);
    assertThat(sendRequest(new ChangeRequest(2, false, conflictingPut))).isEqualTo(refusal);
    assertThat(network.confirmVersion("jena")).isEqualTo(version);
  }

  @Test
  void appliesRetriedRequestAtMostOnce() {
    ChangeRequest request =
        new ChangeRequest(
            7, false, new ChangeCommand.PutMappings(Map.of("link", COPY_SQL), NO_VERSION, false));
    Supplier<ChangeReply> send = () -> sendRequest(request);
    network.putEdit("jena", "bonn", 0);
    ChangeReply firstReply = send.get();
    putAtJena(COPY_SQL + " -- later", NO_VERSION).join();

    assertThat(send.get()).isInstanceOf(ChangeReply.Saved.class).isEqualTo(firstReply);
    assertThat(jena.getMapping("link", NO_VERSION, createDeadline()).join().sql())
        .endsWith("-- later");
  }

  @Test
  void refusesInvalidAndForeignChanges() {
    long version = putAtJena(COPY_SQL, NO_VERSION).join().version();

    assertFails(
        bonn.putMapping("link", COPY_SQL + " -- edit", NO_VERSION, createDeadline()),
        ErrorCode.FORBIDDEN);
    assertFails(bonn.deleteMapping("link", NO_VERSION, createDeadline()), ErrorCode.FORBIDDEN);
    assertFails(
        bonn.putMapping("link", createSql("jena", "bonn", "l.title"), NO_VERSION, createDeadline()),
        ErrorCode.NAME_TAKEN);
    assertFails(
        jena.putMapping("Link", COPY_SQL, NO_VERSION, createDeadline()), ErrorCode.INVALID_REQUEST);
    assertFails(putAtJena(" ".repeat(ChangeRequest.MAX_BYTES), NO_VERSION), ErrorCode.TOO_LARGE);
    assertThatThrownBy(
            () ->
                jena.putMappings(
                        Map.of("good", COPY_SQL, "wrong", createSql("bonn", "jena", "l.missing")),
                        createDeadline())
                    .join())
        .hasMessageContaining("missing");
    assertThat(network.confirmVersion("bonn")).isEqualTo(version);
  }

  @Test
  void savesOnlyOneOfTwoEditsThatCloseRefusedCycle() {
    List<CompletableFuture<SavedChange>> edits =
        List.of(
            putAtJena(createSql("bonn", "jena", "l.title || 'x'"), NO_VERSION),
            bonn.putMapping(
                "back", createSql("jena", "bonn", "l.title"), NO_VERSION, createDeadline()));

    assertThat(edits.stream().map(Tasks::awaitResultOrNull).filter(Objects::nonNull)).hasSize(1);
    assertThat(bonn.getCurrentGraph(createDeadline()).join().mappings()).hasSize(1);
  }

  @Test
  void pushesVersionsAndSharesUnchangedInstances() {
    putAtJena(COPY_SQL, NO_VERSION).join();
    MappingGraph before = bonn.getCurrentGraph(createDeadline()).join();
    AtomicReference<MappingGraph> pushed = new AtomicReference<>(before);
    bonn.addGraphListener(pushed::set);
    long version = network.putEdit("bonn", "voter", 0);

    waitUntil("the new version is pushed", () -> pushed.get().version() == version);
    assertThat(pushed.get().mappings().get("link")).isSameAs(before.mappings().get("link"));
    assertThat(pushed.get().getLayout("jena")).isSameAs(before.getLayout("jena"));
  }

  @Test
  void breaksAndRestoresMappingsWithLayout() {
    long version = putAtJena(COPY_SQL, NO_VERSION).join().version();
    assertThat(bonn.publishLayout(RegistryNetwork.LAYOUT, createDeadline()).join().version())
        .isEqualTo(version);

    assertThat(
            bonn.publishLayout(RegistryNetwork.createLayout("subject"), createDeadline())
                .join()
                .warnings())
        .singleElement()
        .asString()
        .contains("'link'", "title");
    MappingGraph broken = jena.getCurrentGraph(createDeadline()).join().removeRetainedLinks();
    assertThat(broken.mappings()).isEmpty();
    assertThat(broken.brokenMappings().get("link").source()).isEqualTo("bonn");
    assertThat(jena.getLayout("bonn", OptionalLong.of(version), createDeadline()).join())
        .isEqualTo(RegistryNetwork.LAYOUT);

    bonn.publishLayout(RegistryNetwork.LAYOUT, createDeadline()).join();
    assertThat(jena.getCurrentGraph(createDeadline()).join().mappings()).containsOnlyKeys("link");
  }

  @Test
  void breaksAReinterpretedRuleUntilTheLayoutIsRestoredOrTheMappingIsSaved() {
    Layout original = TestLayouts.parseLayout("letter: sender, addressee");
    Layout reordered = TestLayouts.parseLayout("letter: addressee, sender");
    Supplier<MappingGraph> graph =
        () -> jena.getCurrentGraph(createDeadline()).join().removeRetainedLinks();
    String sql = "INSERT INTO jena.letter (sender, addressee) SELECT * FROM bonn.letter";
    bonn.publishLayout(original, createDeadline()).join();
    jena.publishLayout(original, createDeadline()).join();
    putAtJena(sql, NO_VERSION).join();

    bonn.publishLayout(reordered, createDeadline()).join();
    assertThat(graph.get().mappings()).isEmpty();
    bonn.publishLayout(original, createDeadline()).join();
    assertThat(graph.get().brokenMappings()).isEmpty();

    bonn.publishLayout(reordered, createDeadline()).join();
    jena.publishLayout(reordered, createDeadline()).join();
    assertThat(graph.get().mappings()).isEmpty();
    putAtJena(sql, NO_VERSION).join();
    assertThat(graph.get().brokenMappings()).isEmpty();
  }

  @Test
  void suspendsRepairedMappingThatClosesRefusedCycle() {
    String oneWaySql = createSql("bonn", "jena", "LOWER(l.title)") + " WHERE l.kind = 'a'";
    List<Column> columns = new ArrayList<>(RegistryNetwork.LAYOUT.tables().getFirst().columns());
    columns.addAll(RegistryNetwork.createLayout("kind").tables().getFirst().columns());
    Layout layoutWithKind = new Layout(List.of(new Table("letter", columns)));
    bonn.publishLayout(layoutWithKind, createDeadline()).join();
    putAtJena(oneWaySql, NO_VERSION).join();
    bonn.publishLayout(TestLayouts.parseLayout("letter: title, note"), createDeadline()).join();
    // It does not fit the retained layout, so it closes no cycle yet.
    String reverseSql =
        "INSERT INTO bonn.letter (title, note) SELECT title, 'copy' FROM jena.letter";
    bonn.putMapping("jena_to_bonn", reverseSql, NO_VERSION, createDeadline()).join();

    Layout repairedLayout = TestLayouts.parseLayout("letter: title, kind, note");
    SavedChange repaired = bonn.publishLayout(repairedLayout, createDeadline()).join();
    assertThat(repaired.warnings()).singleElement().asString().contains("'link'", "cycle");
    assertFails(putAtJena(oneWaySql, NO_VERSION), ErrorCode.INVALID_MAPPING);

    bonn.deleteMapping("jena_to_bonn", NO_VERSION, createDeadline()).join();
    putAtJena(oneWaySql, NO_VERSION).join();
    assertThat(jena.getCurrentGraph(createDeadline()).join().mappings()).containsOnlyKeys("link");
    MappingGraph suspended = jena.getGraph(repaired.version(), createDeadline()).join();
    assertThat(suspended.getLayout("bonn")).isEqualTo(repairedLayout);
    assertThat(suspended.mappings()).containsOnlyKeys("jena_to_bonn");
    assertThat(suspended.brokenMappings().get("link").problem()).contains("jena_to_bonn");
  }

  @Test
  void expelledMemberLearnsThatItIsLockedOut() {
    network.getNode("voter").removePeer("jena", createDeadline()).join();

    waitUntil("jena is locked out", network.getNode("jena")::isLockedOut);
    assertFails(jena.listNetwork(NO_VERSION, createDeadline()), ErrorCode.FORBIDDEN);
    assertThat(network.getNode("bonn").isLockedOut()).isFalse();
  }

  @Test
  void storesDirectoryOnceWritesSucceedAgain() throws IOException {
    Path state = network.resolveState("jena");
    // A non-empty directory at the temporary file's path makes each write fail.
    Path blockingDirectory = Files.createDirectories(state.resolve("registry/members.tmp/entry"));
    long version =
        network
            .getNode("voter")
            .setRole("jena", Role.COORDINATOR, true, createDeadline())
            .join()
            .version();
    waitUntil("jena has tried to store its role", () -> jena.getLatestGraph() != null);
    assertThat(MemberDirectory.loadDirectory(state).getVersion()).isLessThan(version);

    Files.delete(blockingDirectory);
    waitUntil(
        "the directory is stored",
        () -> MemberDirectory.loadDirectory(state).getVersion() == version);
  }

  @Test
  void dropsOldestVersionsOnceHistoryIsFull() {
    String comment = "\n-- " + "x".repeat(1_000);
    bonn.getCurrentGraph(createDeadline()).join();
    OptionalLong beforeDeletion =
        OptionalLong.of(
            jena.putMapping("deleted", COPY_SQL, NO_VERSION, createDeadline()).join().version());
    jena.deleteMapping("deleted", NO_VERSION, createDeadline()).join();
    long version = 0;
    for (int editIndex = 0; editIndex < 90; editIndex++) {
      version = putAtJena(COPY_SQL + comment.repeat(200) + editIndex, NO_VERSION).join().version();
    }

    // One process followed by deltas, and the other now loads several pages.
    for (Registry registry : List.of(bonn, jena)) {
      assertThat(registry.getCurrentGraph(createDeadline()).join().version()).isEqualTo(version);
      assertThat(registry.getGraph(version - 55, createDeadline()).join().mappings())
          .containsOnlyKeys("link");
      assertFails(
          registry.getMapping("link", OptionalLong.of(2), createDeadline()), ErrorCode.NOT_FOUND);
    }
    assertFails(jena.getGraph(2, createDeadline()), ErrorCode.NOT_FOUND);
    assertFails(
        jena.putMapping("deleted", COPY_SQL, beforeDeletion, createDeadline()),
        ErrorCode.PRECONDITION_FAILED);
    assertThat(
            jena.putMapping("deleted", COPY_SQL, OptionalLong.of(version), createDeadline())
                .join()
                .version())
        .isEqualTo(version + 1);
  }

  @Test
  void limitsOnlyTheMemberThatFillsItsQuota() {
    String largeSql = COPY_SQL + ("\n-- " + "x".repeat(1_000)).repeat(200);
    for (int index = 0; index < 20; index++) {
      jena.putMappings(Map.of("large_" + index, largeSql), createDeadline()).join();
    }
    assertFails(
        jena.putMappings(Map.of("excess", largeSql), createDeadline()), ErrorCode.TOO_LARGE);

    bonn.suspendMapping("large_1", "wrong", createDeadline()).join();
    assertFails(
        jena.putMappings(Map.of("excess", largeSql), createDeadline()), ErrorCode.TOO_LARGE);
    long version = network.putEdit("jena", "bonn", 0);
    jena.deleteMapping("large_0", NO_VERSION, createDeadline()).join();
    assertThat(jena.putMappings(Map.of("excess", largeSql), createDeadline()).join().version())
        .isEqualTo(version + 2);
  }

  @Test
  void logOfLargeEntriesIsCompactedBySize() throws IOException {
    String comment = ("\n-- " + "x".repeat(1_000)).repeat(200);
    for (int editIndex = 0; editIndex < 30; editIndex++) {
      Map<String, String> sqlByName = new HashMap<>();
      for (int index = 0; index < 8; index++) {
        sqlByName.put("large_" + index, COPY_SQL + comment + editIndex);
      }
      jena.putMappings(sqlByName, createDeadline()).join();
      assertThat(Files.size(network.resolveLog("voter"))).isLessThan(32 << 20);
    }
    network.stopNodes("voter");
    assertThat(network.startNodes("voter").awaitConfirmation("jena")).isEqualTo(31);
  }
}
