package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Json;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.SqliteFixture;

/** Renames a column at the hub of a two-way star, and repairs its mappings one by one. */
class RenamedColumnTest {
  private static final String QUERY = "SELECT title FROM item ORDER BY title";

  private static String formatMapping(String source, String target, String hubColumn) {
    return "INSERT INTO %s.item (%s) SELECT i.%s FROM %s.item i"
        .formatted(
            target,
            target.equals("hub") ? hubColumn : "title",
            source.equals("hub") ? hubColumn : "title",
            source);
  }

  @Test
  void renamedColumnCostsOnlyTheRowsOfItsMember(@TempDir Path directory) throws Exception {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    for (String name : List.of("bonn", "hub", "jena")) {
      peers.put(
          name,
          new CaseFile.Peer(
              "CREATE TABLE item (title TEXT); INSERT INTO item VALUES ('" + name + "');",
              "tables: [item]\n"));
      if (!name.equals("hub")) {
        mappings.put(name + "_to_hub", formatMapping(name, "hub", "title"));
        mappings.put("hub_to_" + name, formatMapping("hub", name, "title"));
      }
    }
    try (TestCluster cluster =
        TestCluster.startCluster(
            new CaseFile("star", null, peers, mappings, List.of())
                .writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(1, 0, 0))) {
      Path hubDirectory = directory.resolve("network/peers/hub");
      SqliteFixture.executeSql(hubDirectory, "ALTER TABLE item RENAME title TO caption");
      waitUntil(
          "the mappings are broken",
          () -> !cluster.runQuery("bonn", QUERY, List.of()).path("warnings").isEmpty());
      long version = assertRelayedRows(cluster).path("version").asLong();
      assertThat(sendRequest(cluster, "/v1/explain", Map.of("sql", QUERY)).toString())
          .contains("[[\"hub_to_bonn\",\"jena_to_hub\"]]", "\"unplanned\":[\"hub\"]")
          .doesNotContain("retained");
      assertThat(
              sendRequest(cluster, "/v1/trace", Map.of("sql", QUERY, "row", List.of("jena")))
                  .path("paths"))
          .hasToString("[{\"peer\":\"jena\",\"mappings\":[\"hub_to_bonn\",\"jena_to_hub\"]}]");

      cluster.getClient("hub").requestText("POST", "/v1/layout/accept", "");
      waitUntil(
          "the hub publishes the new name",
          () -> cluster.getClient("hub").getJson("/v1/peers/hub").toString().contains("caption"));
      saveMapping(cluster, "bonn", "hub");
      saveMapping(cluster, "jena", "hub");
      cluster.killPeer("bonn");
      cluster.startPeer("bonn");
      assertRelayedRows(cluster);

      saveMapping(cluster, "hub", "bonn");
      JsonNode repaired = cluster.runQuery("bonn", QUERY, List.of());
      assertThat(repaired.path("rows")).hasToString("[[\"bonn\"],[\"hub\"],[\"jena\"]]");
      saveMapping(cluster, "hub", "jena");
      assertThat(cluster.runQuery("bonn", QUERY, List.of()).path("unreached")).isEmpty();
      assertThat(
              sendRequest(cluster, "/v1/query", Map.of("sql", QUERY, "version", version))
                  .path("rows"))
          .hasToString("[[\"bonn\"],[\"jena\"]]");
    }
  }

  private static JsonNode assertRelayedRows(TestCluster cluster) throws IOException {
    JsonNode answer = cluster.runQuery("bonn", QUERY, List.of());
    assertThat(answer.path("rows")).hasToString("[[\"bonn\"],[\"jena\"]]");
    assertThat(answer.path("covered").findValuesAsText("peer")).containsExactly("bonn", "jena");
    assertThat(answer.path("unreached").findValuesAsText("peer")).containsExactly("hub");
    assertThat(answer.toString())
        .contains("[[\"hub_to_bonn\",\"jena_to_hub\"]]", "layout_changed")
        .doesNotContain("retained");
    return answer;
  }

  private static void saveMapping(TestCluster cluster, String source, String target)
      throws IOException {
    cluster
        .getClient(target)
        .requestText(
            "PUT",
            "/v1/mappings/" + source + "_to_" + target,
            formatMapping(source, target, "caption"));
  }

  private static JsonNode sendRequest(TestCluster cluster, String path, Map<String, ?> body)
      throws IOException {
    return Json.MAPPER.readTree(
        cluster.getClient("bonn").requestText("POST", path, Json.MAPPER.writeValueAsString(body)));
  }
}
