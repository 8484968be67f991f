package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.client.PeerClient;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.server.OpenApiChecker;

/** Runs the demo network as real processes. Each test leaves it whole for the next. */
class ClusterLifecycleTest {
  private static final int LETTER_COUNT = 8;

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            DemoNetwork.createNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(3, 1, 1));
  }

  /** Keeps a failed test from failing the later ones. */
  @AfterEach
  void restartStoppedPeers() throws Exception {
    cluster.startAll();
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  @Tag("exclusive")
  void killedPeerCostsOnlyItsOwnRows() throws Exception {
    cluster.killPeer("prague");
    JsonNode answer = askForLetters();
    assertThat(answer.path("unreached").findValuesAsText("peer")).containsExactly("prague");
    assertThat(answer.path("rows").toString()).contains("Vienna").doesNotContain("Prague");
    CommandResult csv =
        runAt("bonn", "query", "--format", "csv", "SELECT title FROM document WHERE year = 1811");
    assertThat(csv.exitStatus()).as(csv.err()).isEqualTo(3);
    assertThat(csv.out()).isEqualTo("\"title\"\r\n\"On music for Egmont\"\r\n");
    assertThat(csv.err()).contains("status: partial", "version: ", "prague (unreachable)");
    cluster.startPeer("prague");
    assertAnswerIsComplete();
  }

  @Test
  void voterReturnsWithoutItsStateDirectory() throws Exception {
    ClusterFile.Peer before = cluster.getPeer("dresden");
    assertThat(before.voter()).isTrue();
    cluster.killPeer("dresden");
    DemoNetwork.deleteTree(Path.of(before.stateDir()));
    cluster.startPeer("dresden");
    assertThat(cluster.getPeer("dresden"))
        .usingRecursiveComparison()
        .ignoringFields("pid")
        .isEqualTo(before);
    assertAnswerIsComplete();
  }

  @Test
  void restartKeepsSavedGraphAndMappingCommandsChangeIt() throws Exception {
    Path file = cluster.getNetwork().mappingFiles().get("vienna_to_prague");
    assertThat(runAt("prague", "mapping", "get", "vienna_to_prague").out())
        .isEqualTo(Files.readString(file));
    long version = askForLetters().path("version").asLong();
    assertThat(runAt("bonn", "mapping", "delete", "vienna_to_prague").err()).contains("forbidden");
    assertThat(runAt("prague", "mapping", "delete", "vienna_to_prague").exitStatus()).isZero();

    cluster.stopAll();
    cluster.startAll();

    assertThat(askForLetters().path("rows")).hasSize(LETTER_COUNT - 1);
    assertThat(runAt("bonn", "mapping", "list", "--peer", "prague").out())
        .contains("prague_to_dresden")
        .doesNotContain("vienna");
    assertThat(runAt("bonn", "mapping", "list", "--at-version", version).out())
        .contains("vienna_to_prague");
    assertThat(runAt("prague", "mapping", "put", file, "--if-match", version).err())
        .contains("precondition_failed");
    assertThat(runAt("prague", "mapping", "put", file).out()).startsWith("saved as version");
    assertThat(runAt("bonn", "mapping", "history", "vienna_to_prague").out())
        .containsSubsequence("saved", "deleted", "saved");
    assertAnswerIsComplete();
  }

  @Test
  void newPeerJoinsChangesItsLayoutLeavesAndJoinsAgain() throws Exception {
    Path peers = cluster.getNetwork().root().resolve("peers");
    Path database =
        Files.copy(
            peers.resolve("jena/catalog.db"),
            Files.createDirectory(peers.resolve("gotha")).resolve("catalog.db"));
    Files.writeString(peers.resolve("gotha/peer.yaml"), "tables: all\n");
    cluster.startPeer("gotha");
    assertThat(runAt("bonn", "layout", "gotha").out()).contains("absender");
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA busy_timeout = 30000");
      statement.execute("CREATE TABLE siegel (motiv TEXT)");
    }
    assertThat(runAt("gotha", "status").out()).contains("siegel");
    assertThat(runAt("bonn", "layout", "gotha").out()).doesNotContain("motiv");
    assertThat(runAt("gotha", "peer", "accept-layout").exitStatus()).isZero();
    assertThat(runAt("bonn", "layout", "gotha").out()).contains("motiv");

    cluster.getClient("gotha").requestJson("DELETE", "/v1/peers/gotha", "");
    assertThat(runAt("bonn", "layout", "gotha").err()).contains("not_found");
    assertThat(cluster.getClient("gotha").sendRequest("GET", "/ready", "").statusCode())
        .isEqualTo(503);
    cluster.stopPeer("gotha");
    Path removed = Files.move(peers.resolve("gotha"), directory.resolve("removed"));
    // A reinstalled host has pending mappings again, which must not wait for a former member.
    Path pendingFile =
        new ClusterDirectory(cluster.getStateDirectory()).getPendingMappingsFile("bonn");
    Files.writeString(pendingFile, "{\"weimar_to_bonn\": \"\"}");
    try {
      assertTimeoutPreemptively(Duration.ofMinutes(2), cluster::startAll);
    } finally {
      Files.deleteIfExists(pendingFile);
    }
    Files.move(removed, peers.resolve("gotha"));
    cluster.startPeer("gotha");
    assertThat(cluster.runQuery("gotha", "SELECT betreff FROM brief", List.of()).path("rows"))
        .hasSize(2);
  }

  @Test
  void peerStartsWithoutItsDatabaseAndRecovers() throws Exception {
    Path database = cluster.getNetwork().root().resolve("peers/vienna/catalog.db");
    cluster.stopPeer("vienna");
    Path moved = Files.move(database, directory.resolve("moved.db"));
    cluster.startPeer("vienna");
    waitUntil(
        "vienna reports its database",
        () ->
            askForLetters()
                .path("unreached")
                .findValuesAsText("reason")
                .equals(List.of("database_error")));
    assertThat(database).doesNotExist();
    Files.move(moved, database);
    assertAnswerIsComplete();
  }

  @Test
  void upFindsRunningPeersWithoutRecordedPidsThroughASymbolicLink() throws Exception {
    Path state = cluster.getStateDirectory();
    ClusterFile running = ClusterFile.readFile(state);
    ClusterFile.Peer vienna = running.getPeer("vienna");
    running
        .withPeers(List.of(vienna.withProcess(null, Path.of(vienna.stateDir()))))
        .writeFile(state);
    try (Cluster linked =
        new Cluster(Files.createSymbolicLink(directory.resolve("link"), state), _ -> {})) {
      assertThat(linked.startAll(cluster.getNetwork(), null, TestCluster.JVM_OPTIONS).peers())
          .isEqualTo(running.peers());
    } finally {
      running.writeFile(state);
    }
  }

  @Test
  void copyOfARunningClusterDoesNotStartItsStoppedPeer() throws Exception {
    cluster.killPeer("prague");
    Path copy = directory.resolve("staging");
    Path source = Path.of(cluster.getPeer("prague").stateDir());
    Path target = Files.createDirectories(copy.resolve("peers")).resolve("prague");
    CopiedClusterTest.copyTree(source, target);
    ClusterFile.readFile(cluster.getStateDirectory()).writeFile(copy);
    try {
      assertThat(runCommand("cluster", "start", "prague", "--state", copy).err())
          .contains("delete " + target.resolve("location"));
    } finally {
      runCommand("cluster", "down", "--state", copy);
    }
  }

  @Test
  @Timeout(120)
  void upAndStartFailForAPausedPeerAndLeaveItRunning() throws Exception {
    Path state = cluster.getStateDirectory();
    String pid = String.valueOf(cluster.getPeer("vienna").pid());
    assertThat(new ProcessBuilder("kill", "-STOP", pid).start().waitFor()).isZero();
    try {
      CompletableFuture<CommandResult> start =
          CompletableFuture.supplyAsync(
                  () -> runCommand("cluster", "start", "vienna", "--state", state))
              .orTimeout(55, TimeUnit.SECONDS);
      assertThatThrownBy(cluster::startAll).hasMessageContaining("'vienna' does not answer");
      assertThat(start.get().err()).contains("'vienna' does not answer");
    } finally {
      new ProcessBuilder("kill", "-CONT", pid).start().waitFor();
    }
    assertThat(cluster.getPeer("vienna").pid()).hasToString(pid);
    assertAnswerIsComplete();
  }

  @Test
  @Timeout(180)
  void upFailsIfTheVotersHaveNoConfigFile() throws Exception {
    NetworkDirectory network = cluster.getNetwork();
    List<String> voters =
        ClusterFile.readFile(cluster.getStateDirectory()).peers().stream()
            .filter(ClusterFile.Peer::voter)
            .map(ClusterFile.Peer::name)
            .toList();
    cluster.stopAll();
    for (String voter : voters) {
      Files.move(network.getPeerConfigFile(voter), directory.resolve(voter + ".yaml"));
    }
    try {
      assertThatThrownBy(cluster::startAll)
          .hasMessageContainingAll("restore the peer.yaml", voters.getFirst());
    } finally {
      for (String voter : voters) {
        Files.move(directory.resolve(voter + ".yaml"), network.getPeerConfigFile(voter));
      }
    }
    cluster.startAll();
    assertAnswerIsComplete();
  }

  @Test
  void downInACopyStopsNoPeerOfTheOriginal() throws Exception {
    Path copy = directory.resolve("copy");
    Files.createDirectories(copy.resolve("peers/bonn"));
    ClusterFile.readFile(cluster.getStateDirectory()).writeFile(copy);
    assertThat(runCommand("cluster", "down", "--state", copy).out()).contains("stopped 0 peers");
  }

  @Test
  void peerStartsWithAReplacedTokenAndKeepsItWithoutItsStateDirectory() throws Exception {
    String token = "replacement-token-0123456789";
    Path state = Path.of(cluster.getPeer("vienna").stateDir());
    cluster.killPeer("vienna");
    Files.writeString(state.resolve("admin.token"), token);
    cluster.startPeer("vienna");
    assertThat(cluster.getPeer("vienna").adminToken()).isEqualTo(token);
    cluster.killPeer("vienna");
    DemoNetwork.deleteTree(state);
    cluster.startPeer("vienna");
    assertThat(cluster.getPeer("vienna").adminToken()).isEqualTo(token);
    assertAnswerIsComplete();
  }

  @Test
  void coverageOfAReferenceAnswerIsServedByItsAskingPeer() throws IOException {
    PeerClient client = cluster.getClient("bonn");
    String query =
        "{\"sql\": \"SELECT title FROM document\", \"timeout_ms\": 60000, \"coverage\": \"reference\"}";
    new OpenApiChecker(client).checkCall("POST", "/v1/query", "", query, 200);
    JsonNode answer = client.requestJson("POST", "/v1/query", query);
    String path = "/v1/coverage/" + answer.path("coverage_id").asText();
    assertThat(answer.has("covered")).isFalse();
    assertThat(client.getJson(path).path("covered"))
        .isNotEmpty()
        .hasSize(answer.path("covered_count").asInt());
    assertThat(client.getJson(path + "?coverage=compact").has("path_tree")).isTrue();
    assertThat(client.sendRequest("GET", path + "?coverage=reference", "").statusCode())
        .isEqualTo(400);
    assertThat(cluster.getClient("jena").sendRequest("GET", path, "").statusCode()).isEqualTo(404);
  }

  @Test
  void responsesMatchOpenApiDescription() throws IOException {
    OpenApiChecker checker = new OpenApiChecker(cluster.getClient("bonn"));
    String query = "{\"sql\": \"SELECT title FROM document\", \"timeout_ms\": 60000}";
    checker.checkCall("POST", "/v1/query", "", query, 200);
    checker.checkCall(
        "POST", "/v1/query", "", "{\"sql\": \"SELECT SUM(year) FROM document\"}", 400);
    checker.checkCall("POST", "/v1/explain", "", query, 200);
    checker.checkCall(
        "POST",
        "/v1/explain",
        "",
        "{\"sql\": \"SELECT RECORD_ID(d) FROM document d LIMIT 10\"}",
        200);
    checker.checkCall("GET", "/v1/peers/{name}", "leipzig", "", 200);
    checker.checkCall("GET", "/v1/peers/{name}", "nobody", "", 404);
    checker.checkCall("GET", "/v1/mappings/{name}/history", "weimar_to_bonn", "", 200);
    checker.checkCall(
        "PUT",
        "/v1/mappings/{name}",
        "weimar_to_bonn",
        cluster.getNetwork().readMappings().get("weimar_to_bonn"),
        200);
    for (String path : List.of("/v1/network", "/v1/status", "/health", "/ready")) {
      checker.checkCall("GET", path, "", "", 200);
    }
  }

  @Test
  void metricsCountWork() throws Exception {
    assertAnswerIsComplete();
    String metrics = cluster.getClient("bonn").requestText("GET", "/metrics", "");
    assertThat(metrics.lines())
        .allMatch(
            line ->
                line.matches(
                    "# TYPE \\w+ (counter|gauge|histogram)|\\w+(\\{\\w+=\"[^\"]*\"(,\\w+=\"[^\"]*\")*})? [0-9.E-]+"));
    assertThat(metrics)
        .containsPattern("\nprocess_cpu_seconds_total [0-9]")
        .containsPattern("\npeerquery_sql_executions_total [1-9]")
        .containsPattern("\npeerquery_queries_asked_total [1-9]");
    assertThat(runAt("bonn", "status").out()).contains("ready", "voter");
    assertThat(Files.readString(Path.of(cluster.getPeer("bonn").stateDir(), "peer.log")))
        .doesNotContain(cluster.getPeer("bonn").adminToken());
  }

  private static JsonNode askForLetters() throws IOException {
    return cluster.runQuery(
        DemoNetwork.ASKING_PEER, DemoNetwork.QUERY, List.of(DemoNetwork.PERSON));
  }

  private static void assertAnswerIsComplete() throws Exception {
    waitUntil(
        "the answer is complete", () -> askForLetters().path("status").asText().equals("complete"));
    assertThat(askForLetters().path("rows")).hasSize(LETTER_COUNT);
  }

  private static CommandResult runAt(String name, Object... arguments) throws IOException {
    ClusterFile.Peer peer = cluster.getPeer(name);
    return runCommand(
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--url", peer.url(), "--token", peer.adminToken()))
            .toArray());
  }
}
