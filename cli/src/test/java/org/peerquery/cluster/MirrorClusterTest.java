package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.mirror.MirrorNetwork;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.config.Publishing;

/** The demo network on snapshots with two mirrors each. bonn asks, and is the only voter. */
final class MirrorClusterTest {
  /** Each run has a new parameter, so that no cache can answer for a peer that is down. */
  private static final String SQL = "SELECT title FROM document WHERE year < ?";

  @TempDir Path directory;
  private TestCluster cluster;
  private int queryCount;

  @Test
  void snapshotOutlivesKillsAndErasedDisksAndWithdrawnRowsDoNot() throws Exception {
    NetworkDirectory network = DemoNetwork.createNetwork(directory.resolve("network"));
    Files.writeString(
        network.getPeerConfigFile("weimar"),
        "mirrors: [jena, leipzig]\n",
        StandardOpenOption.APPEND);
    Path stateDirectory = directory.resolve("state");
    new ClusterInitializer(
            network,
            stateDirectory,
            new RoleCounts(1, 0, 0),
            new PublishDefaults(Publishing.Mode.SNAPSHOT, 2))
        .initializeLoopback(TestPorts.allocatePorts(2 * network.peerConfigFiles().size()));
    try (TestCluster started = new TestCluster(network, stateDirectory)) {
      cluster = started;
      cluster.startAll();
      JsonNode snapshots = cluster.getClient("bonn").getJson("/v1/snapshots").path("snapshots");
      assertThat(snapshots)
          .hasSize(8)
          .allSatisfy(snapshot -> assertThat(snapshot.path("mirrors")).hasSize(2));
      assertThat(
              runCommand(
                      "status",
                      "--url",
                      cluster.getPeer("jena").url(),
                      "--token",
                      cluster.getPeer("jena").queryToken())
                  .out())
          .containsPattern(
              "mirror_of +weimar: 0:\\d\\d:\\d\\d old, \\d+ bytes; copies at weimar, jena, leipzig");
      assertThat(storesText("leipzig", "On folk songs")).isTrue();

      cluster.killPeer("leipzig");
      changeDatabase("UPDATE letter SET subject = 'On ballads' WHERE subject = 'On folk songs'");
      JsonNode receipt = cluster.getClient("weimar").postJson("/v1/publish", Map.of());
      assertThat(receipt.path("mirrors").toString()).isEqualTo("[\"jena\"]");
      eraseDisk("weimar");
      assertNewTitleIsAnswered(receipt);

      cluster.startPeer("leipzig");
      waitUntil("leipzig catches up", () -> readSnapshot().path("mirrors").size() == 2);
      eraseDisk("jena");
      assertNewTitleIsAnswered(receipt);
      waitUntil("leipzig erases the withdrawn row", () -> !storesText("leipzig", "On folk songs"));

      // The restored owner must serve the acknowledged snapshot, not its database.
      changeDatabase("DELETE FROM letter");
      cluster.startPeer("weimar");
      waitUntil(
          "weimar has its snapshot",
          () ->
              Files.exists(
                  resolveState("weimar")
                      .resolve("snapshots/" + readSnapshot().path("id").asText() + ".db")));
      cluster.killPeer("leipzig");
      assertNewTitleIsAnswered(receipt);

      cluster.startPeer("jena");
      waitUntil("jena has a copy again", () -> storesText("jena", "On ballads"));
      cluster.getClient("weimar").requestJson("DELETE", "/v1/peers/weimar?mappings=delete", "");
      assertThat(runQuery().path("rows").toString()).doesNotContain("On ballads");
      cluster.startPeer("leipzig");
      for (String mirror : List.of("jena", "leipzig")) {
        waitUntil(mirror + " erases the departed member", () -> !storesText(mirror, "On ballads"));
      }
    }
  }

  private void assertNewTitleIsAnswered(JsonNode receipt) throws IOException {
    JsonNode answer = runQuery();
    assertThat(answer.path("covered").findValuesAsText("peer")).contains("weimar");
    assertThat(answer.path("rows").toString())
        .contains("On ballads")
        .doesNotContain("On folk songs");
    assertThat(answer.path("data_version").asLong())
        .isGreaterThanOrEqualTo(receipt.path("data_version").asLong());
  }

  private JsonNode runQuery() throws IOException {
    return cluster.runQuery("bonn", SQL, List.of(2000 + queryCount++));
  }

  private JsonNode readSnapshot() throws IOException {
    return cluster.getClient("bonn").getJson("/v1/peers/weimar").path("snapshot");
  }

  private void changeDatabase(String sql) throws SQLException {
    SqliteFixture.executeSql(cluster.getNetwork().root().resolve("peers/weimar"), sql);
  }

  private void eraseDisk(String peer) throws Exception {
    cluster.killPeer(peer);
    DemoNetwork.deleteTree(resolveState(peer));
  }

  private Path resolveState(String peer) throws IOException {
    return Path.of(cluster.getPeer(peer).stateDir());
  }

  private boolean storesText(String peer, String text) throws IOException {
    return MirrorNetwork.storesText(resolveState(peer).resolve("mirrors"), text);
  }
}
