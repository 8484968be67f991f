package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.client.PeerClient;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkDirectory;

/** Checks edits with the rows of running members. */
final class RefusalClusterTest {
  private static final String SCHEMA =
      "CREATE TABLE letter (title TEXT, sender TEXT, recipient TEXT);";

  @TempDir Path directory;

  private static String formatCopy(String source, String target, String values) {
    return "INSERT INTO %s.letter (title, sender, recipient) SELECT title, %s FROM %s.letter"
        .formatted(target, values, source);
  }

  @Test
  void checkAndSaveRefuseASwapAlikeAndAMemberThatIsDownBlocksNoSave() throws Exception {
    String correct = formatCopy("b", "a", "sender, recipient");
    String swapped = formatCopy("b", "a", "recipient, sender");
    CaseFile.Peer empty = new CaseFile.Peer(SCHEMA, "tables: all");
    CaseFile.Peer holder =
        new CaseFile.Peer(
            SCHEMA + "INSERT INTO letter VALUES ('On Faust', 'Goethe', 'Zelter');", "tables: all");
    NetworkDirectory network =
        new CaseFile(
                "swap",
                null,
                new TreeMap<>(Map.of("a", empty, "b", holder, "c", empty)),
                new TreeMap<>(Map.of("a_to_b", formatCopy("a", "b", "sender, recipient"))),
                List.of())
            .writeNetwork(directory.resolve("network"));
    try (TestCluster cluster =
        TestCluster.startCluster(network, directory.resolve("state"), RoleCounts.AUTOMATIC)) {
      PeerClient client = cluster.getClient("a");
      HttpResponse<String> saved = client.sendRequest("PUT", "/v1/mappings/b_to_a", swapped);
      assertThat(saved.statusCode()).as(saved.body()).isEqualTo(400);
      assertThat(saved.body()).contains("round_trip", "returns with sender = 'Zelter'");
      assertThat(client.sendRequest("POST", "/v1/mappings/b_to_a/check", swapped).body())
          .isEqualTo(saved.body());
      assertThat(client.putMapping("b_to_a", correct).path("warnings")).isEmpty();

      cluster.killPeer("b");
      assertThat(
              client.putMapping("b_to_a", correct + " WHERE title <> ''").path("version").asLong())
          .isPositive();
    }
  }
}
