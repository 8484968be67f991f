package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.reference.CaseFile;
import org.peerquery.server.OpenApiChecker;

/** Maintains the chain museum, hub, founder with the commands. Only founder is a voter. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GraphMaintenanceTest {
  private static final String ITEMS = "SELECT title FROM item ORDER BY title";
  private static final String PERSONS = "SELECT name FROM person ORDER BY name";

  private Path directory;
  private TestCluster cluster;

  private static CaseFile.Peer createPeer(String name) {
    return new CaseFile.Peer(
        """
        CREATE TABLE item (title TEXT, year INTEGER);
        CREATE TABLE person (name TEXT);
        INSERT INTO item VALUES ('%1$s', 1800);
        INSERT INTO person VALUES ('%1$s');
        """
            .formatted(name),
        "tables: [item, person]\n");
  }

  private static String createMapping(String source, String target) {
    return """
        INSERT INTO %2$s.item (title, year) SELECT i.title, i.year FROM %1$s.item i;
        INSERT INTO %2$s.person (name) SELECT p.name FROM %1$s.person p;
        """
        .formatted(source, target);
  }

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    CaseFile network =
        new CaseFile(
            "chain",
            null,
            new TreeMap<>(
                Map.of(
                    "founder",
                    createPeer("founder"),
                    "hub",
                    createPeer("hub"),
                    "museum",
                    createPeer("museum"))),
            new TreeMap<>(
                Map.of(
                    "museum_to_hub",
                    createMapping("museum", "hub"),
                    "hub_to_founder",
                    createMapping("hub", "founder"))),
            List.of());
    cluster =
        TestCluster.startCluster(
            network.writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(1, 0, 0));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  private CommandResult runAtPeer(String name, Object... arguments) throws IOException {
    ClusterFile.Peer peer = cluster.getPeer(name);
    return CommandResult.runCommand(
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--url", peer.url(), "--token", peer.adminToken()))
            .toArray());
  }

  private JsonNode assertAnswer(String sql, String expectedRows, String... expectedUnreached)
      throws IOException {
    JsonNode answer = cluster.runQuery("founder", sql, List.of());
    assertThat(answer.path("rows").valueStream().map(row -> row.get(0).asText()))
        .containsExactly(expectedRows.split(" "));
    assertThat(answer.path("unreached").findValuesAsText("peer"))
        .containsExactly(expectedUnreached);
    return answer;
  }

  private void waitForMetric(String peer, String sample) throws IOException {
    waitUntil(
        sample,
        () ->
            cluster
                .getClient(peer)
                .requestText("GET", "/metrics", "")
                .contains("peerquery_" + sample));
  }

  private long getVersion() throws IOException {
    return cluster.getClient("founder").getJson("/v1/network").path("version").asLong();
  }

  private static void executeSql(Path database, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Test
  @Order(0)
  void tellsOwnerOfMappingThatRefusalSuspects() throws Exception {
    Path wrong =
        Files.writeString(
            directory.resolve("founder_to_hub.sql"),
            createMapping("founder", "hub")
                .replace("i.year", "CASE i.year WHEN 1800 THEN 1900 END"));
    long version = getVersion();
    assertThat(runAtPeer("hub", "mapping", "put", wrong).err()).contains("round_trip");
    waitForMetric("founder", "mappings_suspected 1");
    assertThat(runAtPeer("founder", "status").out())
        .containsPattern("mapping_suspected +hub_to_founder .a change by 'hub'.*round_trip");
    assertThat(getVersion()).isEqualTo(version);

    cluster.getClient("founder").putMapping("hub_to_founder", createMapping("hub", "founder"));
    waitForMetric("founder", "mappings_suspected 0");
  }

  @Test
  @Order(1)
  void suspendsMappingUntilItsTargetSavesIt() throws Exception {
    assertThat(runAtPeer("museum", "mapping", "suspend", "hub_to_founder", "--reason", "x").err())
        .contains("cannot suspend");
    assertThat(runAtPeer("museum", "mapping", "suspend", "museum_to_hub", "--reason", " ").err())
        .contains("blank");
    assertThat(
            runAtPeer("museum", "mapping", "suspend", "museum_to_hub", "--reason", "wrong years")
                .out())
        .contains("is suspended");

    assertThat(assertAnswer(ITEMS, "founder hub").path("excluded").toString())
        .contains("no_path", "museum");
    assertThat(runAtPeer("founder", "mapping", "history", "museum_to_hub").out())
        .containsPattern("museum.*suspended: wrong years");
    waitForMetric("hub", "mappings_suspended 1");
    assertThat(runAtPeer("hub", "status").out())
        .containsPattern("mapping_suspended +museum_to_hub .by 'museum'.*wrong years");
    new OpenApiChecker(cluster.getClient("hub")).checkCall("GET", "/v1/status", "", "", 200);

    Path files = directory.resolve("suspended");
    runAtPeer("hub", "mapping", "export", files);
    assertThat(runAtPeer("hub", "mapping", "apply", files).err()).contains("stays suspended");
    runAtPeer("hub", "mapping", "put", files.resolve("museum_to_hub.sql"));
    assertAnswer(ITEMS, "founder hub museum");
    waitForMetric("hub", "mappings_suspended 0");
  }

  @Test
  @Order(1)
  void exportReplacesAFileAtomicallyAndKeepsItsPermissions() throws Exception {
    Path files = Files.createDirectory(directory.resolve("atomic"));
    Path file = Files.writeString(files.resolve("hub_to_founder.sql"), "earlier text");
    Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rw-rw----");
    Files.setPosixFilePermissions(file, permissions);
    Path draft = Files.writeString(files.resolve("hub_to_founder.sql.tmp"), "draft");
    try (InputStream earlierFile = Files.newInputStream(file)) {
      assertThat(runAtPeer("founder", "mapping", "export", files).exitStatus()).isZero();
      assertThat(earlierFile).as("the earlier file is never written").hasContent("earlier text");
    }
    assertThat(file).hasContent(runAtPeer("founder", "mapping", "get", "hub_to_founder").out());
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(permissions);
    assertThat(files.toFile().listFiles()).containsExactlyInAnyOrder(file.toFile(), draft.toFile());
  }

  @Test
  @Order(2)
  void appliesDirectoryAsOneVersionOrNotAtAll() throws Exception {
    Path files = directory.resolve("git");
    runAtPeer("founder", "mapping", "export", files);
    Path exported = files.resolve("hub_to_founder.sql");
    Files.writeString(exported, "\uFEFF" + Files.readString(exported).replace("\n", "\r\n"));
    Files.writeString(files.resolve("museum_to_hub.sql"), createMapping("museum", "hub"));
    assertThat(runAtPeer("founder", "mapping", "diff", files).exitStatus()).isZero();

    String exportedSql = Files.readString(exported);
    for (String wrongTarget : List.of("foundr", "museum")) {
      Files.writeString(exported, createMapping("hub", wrongTarget));
      assertThat(runAtPeer("founder", "mapping", "apply", files, "--prune").err())
          .contains("hub_to_founder.sql", wrongTarget);
    }
    Files.writeString(exported, exportedSql);
    Path misspelled = Files.writeString(files.resolve("new.sql"), createMapping("hub", "foundr"));
    assertThat(runAtPeer("founder", "mapping", "diff", files).err())
        .contains("'foundr' is not a member");
    Files.delete(misspelled);

    long version = getVersion();
    Files.move(exported, files.resolve("renamed.sql"));
    Path direct =
        Files.writeString(
            files.resolve("direct.sql"),
            createMapping("museum", "founder").replace("i.year", "i.absent"));
    assertThat(runAtPeer("founder", "mapping", "apply", files, "--prune").err()).contains("absent");
    assertThat(getVersion()).isEqualTo(version);

    Files.writeString(direct, createMapping("museum", "founder"));
    CommandResult diff = runAtPeer("founder", "mapping", "diff", files);
    assertThat(diff.exitStatus()).isEqualTo(3);
    assertThat(diff.out())
        .contains(
            "--- saved/hub_to_founder.sql", "+++ files/direct.sql", "+INSERT INTO founder.item");
    assertThat(runAtPeer("founder", "mapping", "apply", files, "--prune").out())
        .contains("added direct", "deleted hub_to_founder", "added renamed");
    assertThat(getVersion()).isEqualTo(version + 1);
    assertThat(runAtPeer("founder", "mapping", "diff", files).exitStatus()).isZero();

    Files.delete(direct);
    assertThat(runAtPeer("founder", "mapping", "apply", files).err())
        .contains("direct has no file");
    assertThat(
            runAtPeer("founder", "mapping", "apply", files, "--prune", "--if-match", version).err())
        .contains("after If-Match");
    assertThat(runAtPeer("founder", "mapping", "apply", files, "--prune").out())
        .contains("deleted direct");
  }

  @Test
  @Order(3)
  void breaksOnlyTheRulesThatReadRenamedColumn() throws Exception {
    Path database = cluster.getNetwork().getPeerConfigFile("museum").resolveSibling("catalog.db");
    Path copy = Files.copy(database, directory.resolve("catalog.db"));
    String rename = "ALTER TABLE item RENAME year TO made";
    executeSql(copy, rename);
    Path config = Files.writeString(directory.resolve("peer.yaml"), "tables: [item, person]\n");
    CommandResult dryRun = runAtPeer("museum", "peer", "check-layout", config);
    assertThat(dryRun.exitStatus()).isEqualTo(3);
    assertThat(dryRun.out())
        .contains("broken at hub: mapping 'museum_to_hub', line 1", "year")
        .doesNotContain("line 2");
    Files.writeString(
        config,
        "tables: [person]\nviews:\n  item: SELECT title, made, made AS year FROM item\ntypes: {item.made: integer, item.year: integer}\n");
    assertThat(runAtPeer("museum", "peer", "check-layout", config).out())
        .contains("with broken rules: 0");

    executeSql(database, rename);
    waitForMetric("hub", "mappings_broken 1");
    assertThat(runAtPeer("hub", "status").exitStatus()).isEqualTo(3);
    assertThat(runAtPeer("hub", "network", "check").exitStatus()).isEqualTo(3);
    CommandResult status = runAtPeer("museum", "network", "status");
    assertThat(status.exitStatus()).isEqualTo(3);
    assertThat(status.out())
        .containsPattern("hub +up +\\d+ s ago")
        .contains("live voters: 1 of 1", "has 1 of 3 voters", "broken: museum_to_hub of hub");
    waitForMetric(
        "founder",
        "network_mapping_broken{contact=\"\",mapping=\"museum_to_hub\",member=\"hub\"} 1");
    assertAnswer(PERSONS, "founder hub museum");
    assertThat(assertAnswer(ITEMS, "founder hub", "museum").toString())
        .contains("layout_changed", "no longer fits");
    assertAnswer(
        "SELECT p.name, i.year FROM person p LEFT JOIN item i ON i.title = p.name ORDER BY p.name",
        "founder hub museum",
        "museum");

    executeSql(database, "ALTER TABLE item RENAME made TO year");
    waitForMetric("hub", "mappings_broken 0");
    assertThat(runAtPeer("hub", "network", "check").exitStatus()).isZero();
    assertAnswer(ITEMS, "founder hub museum");
  }

  @Test
  @Order(4)
  void keepsDepartedHubAsLinkWithoutRows() throws Exception {
    String cut = "the rows of museum would no longer reach founder";
    assertThat(runAtPeer("founder", "network", "check").out())
        .contains("critical_peer: without the mappings of hub, " + cut);
    HttpResponse<String> refusal =
        cluster.getClient("hub").sendRequest("DELETE", "/v1/peers/hub", "");
    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).contains(cut);

    cluster.killPeer("hub");
    assertThat(runAtPeer("founder", "peer", "expel", "hub", "--mappings", "keep").out())
        .startsWith("removed hub");
    JsonNode answer = assertAnswer(ITEMS, "founder museum");
    assertThat(answer.path("covered").findValuesAsText("peer"))
        .containsExactly("founder", "museum");
    assertThat(answer.path("excluded")).isEmpty();
    assertThat(runAtPeer("museum", "peer", "invite", "hub").err()).contains("not a voter");

    Path edit =
        Files.writeString(
            directory.resolve("museum_to_hub.sql"),
            createMapping("museum", "hub").replace("SELECT i.title", "SELECT 'new_' || i.title"));
    assertThat(runAtPeer("museum", "mapping", "put", edit).err())
        .contains("send the request to a voter");
    assertThat(runAtPeer("founder", "mapping", "put", edit).out()).contains("saved");
    assertAnswer(ITEMS, "founder new_museum");

    assertThat(runAtPeer("founder", "peer", "expel", "hub").err()).contains(cut);
    runAtPeer("founder", "peer", "expel", "hub", "--mappings", "delete");
    assertAnswer(ITEMS, "founder");
  }
}
