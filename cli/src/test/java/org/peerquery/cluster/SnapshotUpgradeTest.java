package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.server.Peer;
import org.peerquery.server.StateDirectory;
import org.peerquery.storage.SqliteFixture;

/**
 * Starts clusters on the snapshots that commit 170d5c1c stored. Their logs fix the ports 11900 to
 * 11905. See the README of {@link #FIXTURES}.
 */
final class SnapshotUpgradeTest {
  private static final Path FIXTURES = Path.of("cli/src/test/resources/release-170d5c1c");
  private static final String OWNER_SETTINGS =
      "publish: snapshot\nrefresh: manual\nmirrors: [jena]\n";
  private static final String COUNT_SQL = "SELECT COUNT(n.*) FROM note n";

  @TempDir Path directory;
  private final List<Peer> peers = new ArrayList<>();
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    peers.reversed().forEach(Peer::close);
    cluster.close();
  }

  @Test
  void upgradedOwnerAddsEqualRowsWithoutACommand() throws Exception {
    extractFixture("tables");
    startPeers("bonn", "jena", "weimar");

    assertUnreachedOrEqual(COUNT_SQL, "[[2]]");
    waitUntil("both rows count", () -> runQuery(COUNT_SQL).path("rows").toString().equals("[[2]]"));
  }

  @Test
  void upgradedMirrorAnswersFromItsStoredCopy() throws Exception {
    extractFixture("tables");
    startPeers("bonn", "jena");

    waitUntil(
        "the upgraded mirror answers",
        () -> runQuery("SELECT title FROM letter WHERE title <> 'd'").path("rows").size() == 1);
    assertUnreachedOrEqual(COUNT_SQL, "[[2]]");
  }

  @Test
  void upgradedOwnerPublishesNoOtherChangeWithoutACommand() throws Exception {
    extractFixture("tables");
    SqliteFixture.executeSql(resolveOwner(), "INSERT INTO letter VALUES ('draft')");
    startPeers("bonn", "jena", "weimar");

    waitUntil(
        "weimar asks for a publish",
        () -> cluster.getClient("weimar").getJson("/v1/publish").toString().contains("equal rows"));
    assertUnreachedOrEqual(COUNT_SQL, "[[2]]");
    assertThat(runQuery("SELECT title FROM letter").path("rows")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void viewThatIsEditedDuringTheUpgradeIsWithdrawn(boolean hasPublishLog) throws Exception {
    extractFixture("shadowing-view");
    writeOwnerConfig("[letter]", "views:\n  note: SELECT title FROM main.note WHERE title <> 'x'");
    if (!hasPublishLog) {
      deleteOwnerFile("publish.state");
    }
    startPeers("bonn", "jena", "weimar");

    waitUntil("the view is withdrawn", () -> !listOwnerTables().contains("note"));
    assertThat(runQuery("SELECT title FROM note").path("rows")).isEmpty();
    assertThat(runQuery("SELECT title FROM letter").path("rows")).hasSize(hasPublishLog ? 1 : 0);
  }

  @Test
  void viewThatIsDeletedDuringTheUpgradeIsWithdrawn() throws Exception {
    extractFixture("views");
    writeOwnerConfig("all", "");
    Files.delete(resolveOwner().resolve("catalog.db"));

    assertOnlyViewsAreWithdrawn();
  }

  @Test
  void deletedViewIsWithdrawnIfATableHasItsName() throws Exception {
    extractFixture("views");
    writeOwnerConfig("all", "");
    SqliteFixture.executeSql(resolveOwner(), "CREATE TABLE draft (title TEXT, year INTEGER)");

    assertOnlyViewsAreWithdrawn();
  }

  @Test
  void deletedViewIsWithdrawnWithoutItsRecordIfATableHasItsName() throws Exception {
    extractFixture("views");
    writeOwnerConfig("all", "");
    SqliteFixture.executeSql(resolveOwner(), "CREATE TABLE draft (title TEXT)");
    deleteOwnerFile("accepted-layout.json");
    startPeers("bonn", "jena", "weimar");

    waitUntil("the snapshot is withdrawn", () -> !listOwnerTables().contains("marker"));
    assertThat(listOwnerTables()).isEmpty();

    cluster.getClient("weimar").postJson("/v1/publish", Map.of());
    assertThat(listOwnerTables()).contains("letter", "note").doesNotContain("marker");
    assertThat(runQuery("SELECT title FROM letter").path("rows")).hasSize(1);
  }

  @Test
  void lossOfTheAcceptedLayoutOutlastsARestartBeforeTheWithdrawal() throws Exception {
    extractFixture("views");
    writeOwnerConfig("all", "");
    deleteOwnerFile("accepted-layout.json");
    // Without its voter, weimar cannot withdraw anything.
    createPeer("weimar").close();
    Path peerStates = directory.resolve("state/peers");
    Files.copy(
        peerStates.resolve("jena/accepted-layout.json"),
        peerStates.resolve("weimar/accepted-layout.json"));
    startPeers("bonn", "jena", "weimar");

    waitUntil("the snapshot is withdrawn", () -> listOwnerTables().isEmpty());
  }

  @Test
  void unchangedConfigKeepsTheSnapshotWithoutTheAcceptedLayout() throws Exception {
    extractFixture("views");
    deleteOwnerFile("accepted-layout.json");
    startPeers("bonn", "jena", "weimar");

    assertThat(listOwnerTables()).contains("letter", "note");
    assertThat(runQuery("SELECT title FROM letter").path("rows")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "[letter, note]"})
  void storedTableThatIsAbsentDuringTheUpgradeStaysPublished(String tables) throws Exception {
    extractFixture("views");
    writeOwnerConfig(tables, "");
    SqliteFixture.executeSql(resolveOwner(), "ALTER TABLE note RENAME TO note_reload");

    assertOnlyViewsAreWithdrawn();
  }

  private void assertOnlyViewsAreWithdrawn() throws Exception {
    startPeers("bonn", "jena", "weimar");
    waitUntil("the view is withdrawn", () -> !listOwnerTables().contains("draft"));
    assertThat(listOwnerTables()).containsExactlyInAnyOrder("letter", "note");
  }

  private void assertUnreachedOrEqual(String sql, String expectedRows) throws IOException {
    JsonNode answer = runQuery(sql);
    if (answer.path("unreached").isEmpty()) {
      assertThat(answer.path("rows").toString()).as(sql).isEqualTo(expectedRows);
    }
  }

  private void extractFixture(String name) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURES.resolve(name + ".zip"));
        Stream<Path> entries = Files.walk(archive.getPath(""))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path file = directory.resolve(entry.toString());
        Files.createDirectories(file.getParent());
        Files.copy(entry, file);
      }
    }
    Path stateDirectory = directory.resolve("state");
    Path clusterFile = stateDirectory.resolve(ClusterFile.FILE_NAME);
    Files.writeString(
        clusterFile, Files.readString(clusterFile).replace("{directory}", directory.toString()));
    cluster =
        new TestCluster(
            NetworkDirectory.scanDirectory(directory.resolve("network")), stateDirectory);
  }

  private void startPeers(String... names) throws IOException {
    for (String name : names) {
      peers.add(createPeer(name));
    }
    waitUntil("all serve", () -> peers.stream().allMatch(peer -> peer.getPhase().isServing()));
  }

  private Peer createPeer(String name) throws IOException {
    return new Peer(
        new StateDirectory(Path.of(cluster.getPeer(name).stateDir())),
        cluster.getNetwork().getPeerConfigFile(name),
        DispatchMode.AUTO);
  }

  private void writeOwnerConfig(String tables, String views) throws IOException {
    Files.writeString(
        resolveOwner().resolve("peer.yaml"), "tables: " + tables + "\n" + OWNER_SETTINGS + views);
  }

  private void deleteOwnerFile(String name) throws IOException {
    Files.delete(Path.of(cluster.getPeer("weimar").stateDir(), name));
  }

  private List<String> listOwnerTables() throws IOException {
    return cluster
        .getClient("bonn")
        .getJson("/v1/peers/weimar")
        .path("tables")
        .valueStream()
        .map(table -> table.path("name").asText())
        .toList();
  }

  private JsonNode runQuery(String sql) throws IOException {
    return cluster.runQuery("bonn", sql, List.of());
  }

  private Path resolveOwner() {
    return directory.resolve("network/peers/weimar");
  }
}
