package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.client.PeerClient;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkDirectory;

/** Checks edits with the rows of running members. */
final class RefusalClusterTest {
  private static final String SCHEMA =
      "CREATE TABLE letter (title TEXT, sender TEXT, recipient TEXT);";

  private static final String SNAPSHOT_CONFIG = "tables: all\npublish: snapshot\nrefresh: manual\n";
  private static final RoleCounts ONE_VOTER = new RoleCounts(1, 0, 0);

  @TempDir Path directory;

  private static String formatCopy(String source, String target, String values) {
    return "INSERT INTO %s.letter (title, sender, recipient) SELECT title, %s FROM %s.letter"
        .formatted(target, values, source);
  }

  /** Starts a network in which b has one letter and {@code holderConfig}. */
  private TestCluster startCluster(String holderConfig, RoleCounts roleCounts) throws Exception {
    CaseFile.Peer empty = new CaseFile.Peer(SCHEMA, "tables: all");
    CaseFile.Peer holder =
        new CaseFile.Peer(
            SCHEMA + "INSERT INTO letter VALUES ('On Faust', 'Goethe', 'Zelter');", holderConfig);
    NetworkDirectory network =
        new CaseFile(
                "swap",
                null,
                new TreeMap<>(Map.of("a", empty, "b", holder, "c", empty)),
                new TreeMap<>(Map.of("a_to_b", formatCopy("a", "b", "sender, recipient"))),
                List.of())
            .writeNetwork(directory.resolve("network"));
    return TestCluster.startCluster(network, directory.resolve("state"), roleCounts);
  }

  @Test
  void checkAndSaveRefuseASwapAlikeAndAMemberThatIsDownBlocksNoSave() throws Exception {
    String correct = formatCopy("b", "a", "sender, recipient");
    String swapped = formatCopy("b", "a", "recipient, sender");
    try (TestCluster cluster = startCluster("tables: all", RoleCounts.AUTOMATIC)) {
      PeerClient client = cluster.getClient("a");
      HttpResponse<String> saved = client.sendRequest("PUT", "/v1/mappings/b_to_a", swapped);
      assertThat(saved.statusCode()).as(saved.body()).isEqualTo(400);
      assertThat(saved.body()).contains("round_trip", "returns with sender = 'Zelter'");
      assertThat(client.sendRequest("POST", "/v1/mappings/b_to_a/check", swapped).body())
          .isEqualTo(saved.body());
      assertThatThrownBy(() -> client.postJson("/v1/mappings", Map.of("b_to_a", swapped)))
          .hasMessageContaining("round_trip");
      assertThat(client.putMapping("b_to_a", correct).path("warnings")).isEmpty();

      cluster.killPeer("b");
      assertThat(
              client.putMapping("b_to_a", correct + " WHERE title <> ''").path("version").asLong())
          .isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalQuotesNoWithdrawnRowOfAMemberThatIsDown(boolean publishesSnapshots) throws Exception {
    try (TestCluster cluster =
        startCluster(publishesSnapshots ? SNAPSHOT_CONFIG : "tables: all", ONE_VOTER)) {
      PeerClient client = cluster.getClient("a");
      client.putMapping("b_to_a", formatCopy("b", "a", "sender, recipient"));
      if (publishesSnapshots) {
        Path database = cluster.getNetwork().getPeerConfigFile("b").resolveSibling("catalog.db");
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
            Statement statement = connection.createStatement()) {
          statement.execute("DELETE FROM letter");
        }
        cluster.getClient("b").postJson("/v1/publish", Map.of());
      }
      cluster.killPeer("b");
      assertThat(
              client
                  .sendRequest(
                      "PUT", "/v1/mappings/b_to_a", formatCopy("b", "a", "recipient, sender"))
                  .body())
          .doesNotContain("On Faust", "Zelter")
          .containsAnyOf("round_trip", "not checked with the records of");
    }
  }

  @Test
  void defaultOfASnapshotMemberIsCheckedWithItsNewSnapshot() throws Exception {
    try (TestCluster cluster = startCluster(SNAPSHOT_CONFIG, ONE_VOTER)) {
      cluster
          .getClient("a")
          .putMapping("b_to_a", "INSERT INTO a.letter (title) SELECT title FROM b.letter");
      cluster
          .getClient("b")
          .putMapping("a_to_b", "INSERT INTO b.letter (title) SELECT title FROM a.letter");
      cluster.stopPeer("b");
      Files.writeString(
          cluster.getNetwork().getPeerConfigFile("b"),
          SNAPSHOT_CONFIG + "defaults: {letter.sender: Anonymous}");
      cluster.startPeer("b");
      assertThatThrownBy(() -> cluster.getClient("b").postJson("/v1/publish", Map.of()))
          .hasMessageContainingAll("'defaults'", "round_trip");
    }
  }
}
