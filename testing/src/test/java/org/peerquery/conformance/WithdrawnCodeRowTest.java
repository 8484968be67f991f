package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.SqliteFixture;

final class WithdrawnCodeRowTest {
  private static final String ALL_ROLES = "SELECT name, role FROM party";
  private static final Map<String, CaseFile.Peer> PEERS =
      Map.of(
          "portal",
          new CaseFile.Peer("CREATE TABLE party (name TEXT, role TEXT);", "tables: all\n"),
          "hub",
          new CaseFile.Peer(
              """
              CREATE TABLE kind (code TEXT, label TEXT); CREATE TABLE party (name TEXT, code TEXT);
              INSERT INTO kind VALUES ('s', 'sender'), ('i', 'informer');
              """,
              "tables: all\ncode_tables: [kind]\n"),
          "leaf",
          new CaseFile.Peer(
              "CREATE TABLE party (name TEXT, code TEXT); INSERT INTO party VALUES ('Forster', 's'), ('Huber', 'i');",
              "tables: all\n"));
  private static final Map<String, String> MAPPINGS =
      Map.of(
          "leaf_to_hub",
          "INSERT INTO hub.party (name, code) SELECT name, code FROM leaf.party",
          "hub_to_portal",
          "INSERT INTO portal.party (name, role) SELECT p.name, k.label FROM hub.party p JOIN hub.kind k ON k.code = p.code");

  @TempDir Path directory;

  @Test
  void queryForAnEarlierVersionUsesOnlyTheRemainingCodeRows() throws Exception {
    CaseFile network =
        new CaseFile("codes", null, new TreeMap<>(PEERS), new TreeMap<>(MAPPINGS), List.of());
    try (TestCluster cluster =
        TestCluster.startCluster(
            network.writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(1, 1, 1))) {
      long version = readVersion(cluster);
      editCodeRows(cluster, "INSERT INTO kind VALUES ('c', 'copyist')");
      assertThat(runQuery(cluster, "portal", ALL_ROLES, version).path("rows")).hasSize(2);

      editCodeRows(cluster, "DELETE FROM kind WHERE code <> 's'");

      JsonNode all = runQuery(cluster, "portal", ALL_ROLES, version);
      assertThat(all.path("rows")).hasToString("[[\"Forster\",\"sender\"]]");
      JsonNode filtered =
          runQuery(cluster, "portal", ALL_ROLES + " WHERE role = 'informer'", version);
      assertThat(filtered.path("rows")).isEmpty();
      for (JsonNode answer : List.of(all, filtered)) {
        assertThat(answer.path("unreached").findValuesAsText("peer"))
            .containsExactlyInAnyOrder("hub", "leaf");
      }
      JsonNode labels = runQuery(cluster, "hub", "SELECT label FROM kind", version);
      assertThat(labels.path("rows")).hasToString("[[\"sender\"]]");
      assertThat(labels.path("status").asText()).isEqualTo("partial");
    }
  }

  private void editCodeRows(TestCluster cluster, String sql) throws Exception {
    long version = readVersion(cluster);
    SqliteFixture.executeSql(
        directory.resolve("network/peers/hub"), "PRAGMA busy_timeout = 60000; " + sql);
    waitUntil("the code rows are saved", () -> readVersion(cluster) > version);
  }

  private static long readVersion(TestCluster cluster) throws IOException {
    return cluster.runQuery("portal", ALL_ROLES, List.of()).path("version").asLong();
  }

  private static JsonNode runQuery(TestCluster cluster, String peer, String sql, long version)
      throws IOException {
    return cluster
        .getClient(peer)
        .postJson("/v1/query", Map.of("sql", sql, "version", version, "timeout_ms", 30_000));
  }
}
