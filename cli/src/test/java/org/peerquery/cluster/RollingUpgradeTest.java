package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;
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
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;

/**
 * Starts the demo network with the previous release, and restarts one peer after another with this
 * build. See docs/wire-format.md.
 */
@EnabledIfEnvironmentVariable(named = PreviousRelease.VARIABLE, matches = ".+")
final class RollingUpgradeTest {
  private static final String SQL = "SELECT title FROM document WHERE year < ? ORDER BY title";

  @TempDir Path directory;
  private int queryCount;

  @Test
  void answersStayCompleteAndChangesAreSavedInEveryMix() throws Exception {
    NetworkDirectory network = PreviousRelease.createDemoNetwork(directory.resolve("network"));
    Files.writeString(
        network.getPeerConfigFile("prague"), "publish: live\n", StandardOpenOption.APPEND);
    Path stateDirectory = directory.resolve("state");
    List<String> names = List.copyOf(network.peerConfigFiles().keySet());
    try (TestCluster cluster = new TestCluster(network, stateDirectory)) {
      PreviousRelease.startCluster(cluster, "--publish snapshot --mirrors 2");
      JsonNode expectedRows = requestRows(cluster);
      assertThat(expectedRows).isNotEmpty();
      String personalToken =
          cluster
              .getClient("bonn")
              .postJson("/v1/tokens", Map.of("name", "reader"))
              .path("token")
              .asText();
      Path liveMember = network.root().resolve("peers/prague");
      String table =
          cluster.getClient("prague").getJson("/v1/peers/prague").at("/tables/0/name").asText();
      SqliteFixture.executeSql(liveMember, "ALTER TABLE " + table + " ADD accepted_note TEXT");
      cluster.getClient("prague").requestJson("POST", "/v1/layout/accept", "");
      SqliteFixture.executeSql(liveMember, "ALTER TABLE " + table + " ADD private_note TEXT");

      for (String name : names) {
        // Only other members keep this revocation of the previous release.
        String revokedToken = revokeTokenAndRestore(cluster, name);
        if (!List.of("bonn", "prague").contains(name)) {
          assertThat(requestRows(cluster))
              .as("the rows while %s is down", name)
              .isEqualTo(expectedRows);
        }
        cluster.startPeer(name);
        PeerClient reader =
            cluster.getClient(name).withPeer(cluster.getPeer(name).url(), revokedToken);
        waitUntil(
            name + " refuses the revoked token",
            () ->
                assertThrows(PeerQueryException.class, () -> reader.getJson("/v1/members"))
                        .getCode()
                    == ErrorCode.UNAUTHENTICATED);
        assertThat(requestRows(cluster))
            .as("the rows after the upgrade of %s", name)
            .isEqualTo(expectedRows);
        // The first member is upgraded before the coordinators.
        JsonNode answer =
            cluster
                .getClient("bonn")
                .postJson(
                    "/v1/query",
                    Map.of("sql", SQL, "params", List.of(2000), "coverage", "reference"));
        assertThat(answer.path("rows")).isEqualTo(expectedRows);
        assertThat(
                cluster
                    .getClient("bonn")
                    .getJson("/v1/coverage/" + answer.path("coverage_id").asText())
                    .path("covered"))
            .hasSize(answer.path("covered_count").asInt());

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
      assertThat(
              cluster
                  .getClient("bonn")
                  .withPeer(cluster.getPeer("bonn").url(), personalToken)
                  .getJson("/v1/peers/prague")
                  .toString())
          .contains("accepted_note")
          .doesNotContain("private_note");
    }
  }

  /** Stops {@code name}, and leaves its files as they were before the revocation. */
  private static String revokeTokenAndRestore(TestCluster cluster, String name) throws Exception {
    PeerClient client = cluster.getClient(name);
    String token = client.postJson("/v1/tokens", Map.of("name", "former")).path("token").asText();
    Path tokenFile = Path.of(cluster.getPeer(name).stateDir(), "personal-tokens.tsv");
    byte[] backup = Files.readAllBytes(tokenFile);
    assertThat(client.requestJson("DELETE", "/v1/tokens/former", "").path("warnings")).isEmpty();
    cluster.stopPeer(name);
    Files.write(tokenFile, backup);
    Files.delete(tokenFile.resolveSibling("revoked-tokens"));
    return token;
  }

  /** Each run has a new parameter, so that no cache answers it. */
  private JsonNode requestRows(TestCluster cluster) throws IOException {
    JsonNode answer = cluster.runQuery("bonn", SQL, List.of(2000 + queryCount++));
    assertThat(answer.path("unreached")).isEmpty();
    return answer.path("rows");
  }
}
