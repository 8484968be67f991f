package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;

/**
 * Starts the demo network with the release in the directory {@code PEERQUERY_PREVIOUS_RELEASE}, and
 * restarts one peer after another with this build. See docs/wire-format.md.
 */
@EnabledIfEnvironmentVariable(named = "PEERQUERY_PREVIOUS_RELEASE", matches = ".+")
final class RollingUpgradeTest {
  private static final String SQL = "SELECT title FROM document WHERE year < ? ORDER BY title";

  @TempDir Path directory;
  private int queryCount;

  @Test
  void answersStayCompleteAndChangesAreSavedInEveryMix() throws Exception {
    NetworkDirectory network = DemoNetwork.createNetwork(directory.resolve("network"));
    Files.writeString(
        network.getPeerConfigFile("prague"), "publish: live\n", StandardOpenOption.APPEND);
    Path stateDirectory = directory.resolve("state");
    List<String> names = List.copyOf(network.peerConfigFiles().keySet());
    try (TestCluster cluster = new TestCluster(network, stateDirectory)) {
      Path log = directory.resolve("cluster-up.log");
      Process start =
          new ProcessBuilder(
                  System.getenv("PEERQUERY_PREVIOUS_RELEASE") + "/bin/peerquery",
                  "cluster",
                  "up",
                  network.root().toString(),
                  "--state",
                  stateDirectory.toString(),
                  "--base-port",
                  String.valueOf(TestPorts.allocatePorts(2 * names.size())),
                  "--publish",
                  "snapshot",
                  "--mirrors",
                  "2")
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      assertThat(start.waitFor()).as(Files.readString(log)).isZero();
      JsonNode expectedRows = requestRows(cluster);
      assertThat(expectedRows).isNotEmpty();

      for (String name : names) {
        cluster.stopPeer(name);
        if (!List.of("bonn", "prague").contains(name)) {
          assertThat(requestRows(cluster))
              .as("the rows while %s is down", name)
              .isEqualTo(expectedRows);
        }
        cluster.startPeer(name);
        assertThat(requestRows(cluster))
            .as("the rows after the upgrade of %s", name)
            .isEqualTo(expectedRows);

        SqliteFixture.executeSql(
            network.root().resolve("peers/weimar"),
            "INSERT INTO person (name) VALUES ('" + name + "')");
        cluster.getClient("weimar").postJson("/v1/publish", Map.of());
        waitUntil(
            "both mirrors have the diff",
            () ->
                cluster.getClient(name).getJson("/v1/peers/weimar").at("/snapshot/mirrors").size()
                    == 2);
        cluster
            .getClient("bonn")
            .putMapping(
                "weimar_to_bonn",
                Files.readString(network.root().resolve("mappings/weimar_to_bonn.sql"))
                    + "-- "
                    + name);
      }
      assertThat(requestRows(cluster)).isEqualTo(expectedRows);
    }
  }

  /** Each run has a new parameter, so that no cache answers it. */
  private JsonNode requestRows(TestCluster cluster) throws IOException {
    JsonNode answer = cluster.runQuery("bonn", SQL, List.of(2000 + queryCount++));
    assertThat(answer.path("unreached")).isEmpty();
    return answer.path("rows");
  }
}
