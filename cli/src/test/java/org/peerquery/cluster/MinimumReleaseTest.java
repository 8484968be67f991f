package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Release;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;

/**
 * Upgrades the voters bonn and erfurt before the other members. gotha is the relay and mirrors
 * weimar, and halle and jena are the coordinators.
 */
@EnabledIfEnvironmentVariable(named = PreviousRelease.VARIABLE, matches = ".+")
final class MinimumReleaseTest {
  private static final List<String> NAMES =
      List.of("bonn", "erfurt", "gotha", "halle", "jena", "weimar");

  /** The quotients of all years agree in their first 16 digits. */
  private static final String COUNT_SQL =
      "SELECT COUNT(*), COUNT(DISTINCT (year + 900000000000000000) / 7.0) FROM letter WHERE year < ?";

  @TempDir Path directory;
  private TestCluster cluster;
  private int maxYear = 2000;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void membersBelowTheMinimumOnlySupplyTheirRows() throws Exception {
    startPreviousRelease();
    upgradePeer("bonn");
    assertThat(readWarnings()).doesNotContain("minimum release");
    assertThat(readMinimumRelease("bonn")).isEqualTo(Release.NUMBER - 1);

    upgradePeer("erfurt");
    waitUntilOutdated("gotha, halle, jena, weimar");
    assertThat(runCount("bonn").path("status").asText())
        .as("the answer through an outdated coordinator, while there is no other")
        .isEqualTo("complete");
    assertThatThrownBy(
            () -> cluster.getClient("bonn").requestJson("PUT", "/v1/peers/jena/roles/voter", ""))
        .hasMessageContaining("below the network's minimum");

    upgradePeer("halle");
    waitUntilOutdated("gotha, jena, weimar");
    for (String asker : List.of("bonn", "erfurt", "halle")) {
      assertExactCount(asker);
    }
    assertThat(runCount("jena").at("/rows/0/0").asInt()).isEqualTo(2 * NAMES.size());

    upgradePeer("weimar");
    waitUntilOutdated("gotha, jena");
    cluster.getClient("weimar").postJson("/v1/publish", Map.of());
    assertExactCount("bonn");
    cluster.killPeer("weimar");
    assertThat(runCount("bonn").path("unreached").findValuesAsText("peer"))
        .containsExactly("weimar");

    upgradePeer("gotha");
    waitUntilOutdated("jena");
    assertExactCount("bonn");
  }

  private void startPreviousRelease() throws Exception {
    Path root = directory.resolve("network");
    Path mappings = Files.createDirectories(root.resolve("mappings"));
    Map<String, String> settingsByName =
        Map.of("gotha", "mirror_capacity: 1GB", "weimar", "publish: snapshot\nmirrors: [gotha]");
    for (String name : NAMES) {
      int year = 1800 + 2 * NAMES.indexOf(name);
      SqliteFixture.createCatalog(
          root.resolve("peers/" + name),
          "CREATE TABLE letter (year INTEGER); INSERT INTO letter VALUES (%d), (%d)"
              .formatted(year, year + 1),
          "tables: all\n" + settingsByName.getOrDefault(name, ""));
      String target = NAMES.get((NAMES.indexOf(name) + 1) % NAMES.size());
      Files.writeString(
          mappings.resolve(name + "_to_" + target + ".sql"),
          "INSERT INTO %s.letter (year) SELECT year FROM %s.letter".formatted(target, name));
    }
    cluster = new TestCluster(NetworkDirectory.scanDirectory(root), directory.resolve("state"));
    PreviousRelease.startCluster(cluster, "--voters 2 --relays 1 --coordinators 2");
  }

  private void upgradePeer(String name) throws Exception {
    cluster.stopPeer(name);
    cluster.startPeer(name);
  }

  private void waitUntilOutdated(String names) throws IOException {
    waitUntil(
        "the status names " + names,
        () -> readWarnings().contains("which need an upgrade: " + names + "\""));
    assertThat(readMinimumRelease("bonn")).isEqualTo(Release.NUMBER);
  }

  /** Retries only while the answer is partial, as before the directory reaches a coordinator. */
  private void assertExactCount(String asker) throws IOException {
    waitUntil(
        asker + " gets a complete answer",
        () -> runCount(asker).path("status").asText().equals("complete"));
    assertThat(runCount(asker).path("rows").toString()).isEqualTo("[[12,12]]");
  }

  private String readWarnings() throws IOException {
    return cluster.getClient("bonn").getJson("/v1/network/status").path("warnings").toString();
  }

  private int readMinimumRelease(String name) throws IOException {
    return cluster.getClient(name).getJson("/v1/status").path("minimum_release_number").asInt(-1);
  }

  /** Each run has a new parameter, so that no cache answers it. */
  private JsonNode runCount(String asker) throws IOException {
    return cluster.runQuery(asker, COUNT_SQL, List.of(maxYear++));
  }
}
