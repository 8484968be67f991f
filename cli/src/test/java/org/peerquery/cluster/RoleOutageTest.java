package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.SqliteFixture;

/** a is the only voter, and the coordinators follow. e is live, asks, and mirrors the others. */
class RoleOutageTest {
  private static final String SQL = "SELECT title FROM item";

  @TempDir Path directory;

  @Test
  void staleAnswerOmitsTheRowsThatWereWithdrawnAfterItsVersion() throws Exception {
    try (TestCluster cluster = startCluster(1)) {
      assertThat(runQuery(cluster, 60_000).has("confirmed_at")).isFalse();
      assertThat(runQuery(cluster, 0).path("rows")).hasSize(5);
      ProcessHandle coordinator = ProcessHandle.of(cluster.getPeer("b").pid()).orElseThrow();

      PeerProcesses.sendSignal(coordinator, "STOP");
      SqliteFixture.executeSql(cluster.getNetwork().root().resolve("peers/d"), "DELETE FROM item");
      Instant withdrawalTime = Instant.now();
      cluster.getClient("d").postJson("/v1/publish", Map.of());
      cluster.killPeer("a");
      PeerProcesses.sendSignal(coordinator, "CONT");
      assertThatThrownBy(() -> runQuery(cluster, 0)).hasMessageContaining("voter");

      JsonNode answer = runQuery(cluster, 600_000);
      assertThat(Instant.parse(answer.path("confirmed_at").asText())).isBefore(withdrawalTime);
      assertThat(answer.path("rows").valueStream().map(row -> row.path(0).asText()))
          .containsExactlyInAnyOrder("b", "c", "e");
      assertThat(answer.path("unreached").findValuesAsText("peer")).containsExactly("a", "d");
      ClusterFile.Peer asker = cluster.getPeer("e");
      for (String command : List.of("query", "export")) {
        CommandResult result =
            CommandResult.runCommand(
                command,
                "--url=" + asker.url(),
                "--token=" + asker.queryToken(),
                "--max-staleness-ms=600000",
                SQL);
        assertThat(result.out() + result.err()).contains(answer.path("confirmed_at").asText());
      }
      assertThatThrownBy(() -> runQuery(cluster, 1)).hasMessageContaining("voter");
    }
  }

  @Test
  void restartOfOneCoordinatorAfterAnotherFailsNoQuery() throws Exception {
    try (TestCluster cluster = startCluster(2)) {
      AtomicBoolean isDone = new AtomicBoolean();
      FutureTask<Integer> load =
          new FutureTask<>(
              () -> {
                int queryCount = 0;
                for (; !isDone.get(); queryCount++) {
                  assertThat(runQuery(cluster, 0).path("rows")).hasSize(5);
                }
                return queryCount;
              });
      Thread.ofPlatform().daemon().start(load);
      try {
        for (String coordinator : List.of("b", "c")) {
          cluster.stopPeer(coordinator);
          cluster.startPeer(coordinator);
        }
      } finally {
        isDone.set(true);
      }
      assertThat(load.get()).isPositive();
    }
  }

  private TestCluster startCluster(int coordinatorCount) throws Exception {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    for (String name : List.of("a", "b", "c", "d", "e")) {
      boolean isAsker = name.equals("e");
      peers.put(
          name,
          new CaseFile.Peer(
              "CREATE TABLE item (title TEXT); INSERT INTO item VALUES ('" + name + "');",
              "tables: [item]\n"
                  + (isAsker ? "mirror_capacity: 1GB\n" : "publish: snapshot\nmirrors: [e]\n")));
      if (!isAsker) {
        mappings.put("from_" + name, "INSERT INTO e.item SELECT title FROM " + name + ".item");
      }
    }
    return TestCluster.startCluster(
        new CaseFile("outage", null, peers, mappings, List.of())
            .writeNetwork(directory.resolve("network")),
        directory.resolve("state"),
        new RoleCounts(1, 0, coordinatorCount));
  }

  private static JsonNode runQuery(TestCluster cluster, long maxStalenessMillis)
      throws IOException {
    return cluster
        .getClient("e")
        .postJson(
            "/v1/query",
            Map.of("sql", SQL, "timeout_ms", 20_000, "max_staleness_ms", maxStalenessMillis));
  }
}
