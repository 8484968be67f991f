package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.reference.CaseFile;

/** Three sites have four members each. By their names alone, the first would hold four voters. */
class SiteSpreadTest {
  private static final String ASKER = "l";

  @Test
  void lossOfOneSiteCostsNoRowAndNoChange(@TempDir Path directory) throws Exception {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    for (int index = 0; index < 12; index++) {
      String name = String.valueOf((char) ('a' + index));
      peers.put(
          name,
          new CaseFile.Peer(
              "CREATE TABLE item (title TEXT); INSERT INTO item VALUES ('" + name + "');",
              "tables: [item]\npublish: snapshot\nmirrors: 1\nmirror_capacity: 1GB\nsite: site"
                  + index / 4
                  + "\n"));
      if (!name.equals(ASKER)) {
        mappings.put("from_" + name, formatMapping(name));
      }
    }
    try (TestCluster cluster =
        TestCluster.startCluster(
            new CaseFile("sites", null, peers, mappings, List.of())
                .writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(5, 0, 2))) {
      waitUntil(
          "each member has a mirror",
          () ->
              cluster
                      .getClient(ASKER)
                      .getJson("/v1/snapshots")
                      .path("snapshots")
                      .valueStream()
                      .filter(snapshot -> snapshot.path("mirrors").size() == 1)
                      .count()
                  == 12);
      assertThat(cluster.getClient(ASKER).getJson("/v1/network/status").path("warnings").toString())
          .doesNotContain("site");

      for (String name : List.of("a", "b", "c", "d")) {
        cluster.killPeer(name);
      }

      cluster.getClient(ASKER).putMapping("from_e", formatMapping("e") + " WHERE title <> ''");
      JsonNode answer = cluster.runQuery(ASKER, "SELECT title FROM item", List.of());
      assertThat(answer.path("status").asText()).isEqualTo("complete");
      assertThat(answer.path("rows")).hasSize(12);
    }
  }

  private static String formatMapping(String source) {
    return "INSERT INTO %s.item SELECT title FROM %s.item".formatted(ASKER, source);
  }
}
