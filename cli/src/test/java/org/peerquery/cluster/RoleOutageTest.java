package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.SqliteFixture;

/** a is the only voter, and the coordinators follow. e is live, asks, and mirrors the others. */
class RoleOutageTest {
  private static final String SQL = "SELECT title FROM item";

  private static final int QUERIES_PER_POLL = 20;
  private static final int MAX_QUERY_COUNT = 2_000;
  private static final int EDITOR_COUNT = 8;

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
      assertThat(
              CommandResult.runCommand(
                      "query",
                      "--url=" + asker.url(),
                      "--token=" + asker.queryToken(),
                      "--max-staleness-ms=600000",
                      "--format=csv",
                      "--provenance",
                      SQL)
                  .out())
          .contains("\"(confirmed at)\"\r\n", answer.path("confirmed_at") + "\r\n");
      assertThatThrownBy(() -> runQuery(cluster, 1)).hasMessageContaining("voter");
    }
  }

  @Test
  void rollingRestartFailsNoQueryAndTheLossOfAllCoordinatorsHeals() throws Exception {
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
        for (String name : List.of("b", "c", "d")) {
          cluster.stopPeer(name);
          cluster.startPeer(name);
        }
      } finally {
        isDone.set(true);
      }
      assertThat(load.get()).isPositive();

      cluster.killPeer("b");
      cluster.killPeer("c");
      assertThat(runQuery(cluster, 0).path("rows")).hasSize(5);
    }
  }

  @Test
  void floodsOfQueriesAndEditsBlockNobodyElse() throws Exception {
    try (TestCluster cluster = startCluster(2, Set.of("d", "e"));
        ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      assertExcessQueriesAreRefused(cluster, senders);
      assertInvitationOvertakesEdits(cluster, senders);
    }
  }

  /** The queries wait for the paused live member, so they pile up until one is refused. */
  private static void assertExcessQueriesAreRefused(TestCluster cluster, ExecutorService senders)
      throws Exception {
    PeerClient asker = cluster.getClient("e");
    String body = Json.MAPPER.writeValueAsString(Map.of("sql", SQL, "timeout_ms", 600_000));
    ProcessHandle member = ProcessHandle.of(cluster.getPeer("d").pid()).orElseThrow();
    List<Future<HttpResponse<String>>> responses = new ArrayList<>();
    CompletableFuture<HttpResponse<String>> refusal = new CompletableFuture<>();
    assertThat(runQuery(cluster, 0).path("rows")).hasSize(5);
    PeerProcesses.sendSignal(member, "STOP");
    try {
      waitUntil(
          "a query is refused",
          () -> {
            for (int index = 0;
                index < QUERIES_PER_POLL && responses.size() < MAX_QUERY_COUNT;
                index++) {
              responses.add(
                  senders.submit(
                      () -> {
                        HttpResponse<String> response =
                            asker.sendRequest("POST", "/v1/query", body);
                        if (response.statusCode() == 429) {
                          refusal.complete(response);
                        }
                        return response;
                      }));
            }
            return refusal.isDone();
          });
    } finally {
      PeerProcesses.sendSignal(member, "CONT");
    }
    assertThat(refusal.get().headers().firstValue("Retry-After")).isPresent();
    for (Future<HttpResponse<String>> response : responses) {
      assertThat(response.get().statusCode()).as(response.get().body()).isIn(200, 429);
    }
    waitUntil(
        "the refusals end",
        () -> asker.sendRequest("POST", "/v1/query", body).body().contains("\"complete\""));
  }

  /** Each edit's check waits for the locked database, so the edits of all editors queue up. */
  private static void assertInvitationOvertakesEdits(TestCluster cluster, ExecutorService senders)
      throws Exception {
    PeerClient editor = cluster.getClient("e");
    AtomicInteger editCount = new AtomicInteger();
    AtomicBoolean isDone = new AtomicBoolean();
    try (Connection database =
            SqliteFixture.openWriter(cluster.getNetwork().root().resolve("peers/d"));
        Statement statement = database.createStatement()) {
      statement.execute("PRAGMA locking_mode = EXCLUSIVE");
      statement.execute("BEGIN EXCLUSIVE");
      for (int index = 0; index < EDITOR_COUNT; index++) {
        String name = "edit_" + index;
        var _ =
            senders.submit(
                () -> {
                  while (!isDone.get()) {
                    editor.sendRequest(
                        "PUT",
                        "/v1/mappings/" + name,
                        "INSERT INTO e.item SELECT title FROM d.item WHERE title <> '"
                            + editCount
                            + "'");
                    editCount.incrementAndGet();
                  }
                  return name;
                });
      }
      waitUntil("the edits queue up", () -> editCount.get() >= 2);
      waitUntil(
          "an invitation overtakes half of the waiting edits",
          () -> {
            int startCount = editCount.get();
            cluster
                .getClient("a")
                .postJson("/v1/invitations", Map.of("name", "guest_" + startCount));
            return editCount.get() - startCount < EDITOR_COUNT / 2;
          });
    } finally {
      isDone.set(true);
    }
  }

  private TestCluster startCluster(int coordinatorCount) throws Exception {
    return startCluster(coordinatorCount, Set.of("e"));
  }

  private TestCluster startCluster(int coordinatorCount, Set<String> liveNames) throws Exception {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    for (String name : List.of("a", "b", "c", "d", "e")) {
      boolean isAsker = name.equals("e");
      peers.put(
          name,
          new CaseFile.Peer(
              "CREATE TABLE item (title TEXT); INSERT INTO item VALUES ('" + name + "');",
              "tables: [item]\n"
                  + (liveNames.contains(name)
                      ? "mirror_capacity: 1GB\n"
                      : "publish: snapshot\nmirrors: [e]\n")));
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
