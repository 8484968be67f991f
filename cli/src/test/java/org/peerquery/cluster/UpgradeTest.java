package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.registry.state.RecordFile;

/** Starts a cluster on state of format version 1. Its log fixes the ports 19900 to 19907. */
final class UpgradeTest {
  private static final Path FIXTURE = Path.of("registry/src/test/resources/format-1");
  private static final long LAST_VERSION = 143;
  private static final String SQL = "SELECT title FROM document ORDER BY title";
  private static final List<String> CURRENT_TITLES =
      List.of(
          "On a new play",
          "On a visit to the Rhine",
          "On folk songs",
          "On the botanical garden",
          "On the theatre budget");

  @TempDir Path directory;

  @Test
  void keepsAllVersionsAndAnswersQueries() throws Exception {
    DemoNetwork.copyWithCatalogs(FIXTURE, directory);
    Path stateDirectory = directory.resolve("state");
    Path clusterFile = stateDirectory.resolve(ClusterFile.FILE_NAME);
    Files.writeString(
        clusterFile, Files.readString(clusterFile).replace("{directory}", directory.toString()));
    NetworkDirectory network = NetworkDirectory.scanDirectory(directory.resolve("network"));
    List<String> members = List.of("bonn", "jena", "weimar");

    try (TestCluster cluster = new TestCluster(network, stateDirectory)) {
      cluster.startAll();
      checkStoredState(cluster);
      for (String member : members) {
        Path log = stateDirectory.resolve("peers/" + member + "/registry/raft.log");
        waitUntil(
            log + " has the current format",
            () -> RecordFile.decodeFile(Files.readAllBytes(log), member).hasCurrentFormat());
      }
      long version =
          cluster
              .getClient("jena")
              .putMapping(
                  "added",
                  "INSERT INTO jena.brief (jahr) SELECT d.year FROM bonn.document d WHERE d.year < 0")
              .path("version")
              .asLong();
      assertThat(version).isGreaterThan(LAST_VERSION);

      for (String member : members) {
        cluster.killPeer(member);
      }
      cluster.startAll();
      checkStoredState(cluster);
      assertThat(
              cluster
                  .getClient("weimar")
                  .getJson("/v1/mappings/added/history")
                  .at("/revisions/0/version")
                  .asLong())
          .isEqualTo(version);
      checkCredentials(cluster, members);
    }
  }

  /**
   * The settings, keys and tokens are unchanged, and the earlier cluster.json still gives access.
   */
  private static void checkCredentials(TestCluster cluster, List<String> members)
      throws IOException {
    for (JsonNode peer :
        Json.MAPPER.readTree(FIXTURE.resolve("state/cluster.json").toFile()).path("peers")) {
      String name = peer.path("name").asText();
      if (!members.contains(name)) {
        continue;
      }
      for (String file : List.of("peer.properties", "identity.pem", "query.token", "admin.token")) {
        Path path = Path.of("peers", name, file);
        assertThat(cluster.getStateDirectory().resolve(path))
            .hasSameBinaryContentAs(FIXTURE.resolve("state").resolve(path));
      }
      for (String access : List.of("query", "admin")) {
        PeerClient client =
            cluster
                .getClient(name)
                .withPeer(peer.path("url").asText(), peer.path(access + "_token").asText());
        assertThat(client.getJson("/v1/status").path("access").asText()).isEqualTo(access);
      }
    }
  }

  private static void checkStoredState(TestCluster cluster) throws IOException {
    assertThat(listTitles(cluster.runQuery("bonn", SQL, List.of()))).isEqualTo(CURRENT_TITLES);
    PeerClient client = cluster.getClient("bonn");
    for (var response :
        Json.MAPPER.readTree(FIXTURE.resolve("responses.json").toFile()).properties()) {
      checkContains(response.getKey(), client.getJson(response.getKey()), response.getValue());
    }
    for (long version = 1; version <= LAST_VERSION; version++) {
      assertThat(client.getJson("/v1/network?version=" + version).path("version").asLong())
          .isEqualTo(version);
    }
    // The edit of version 142 excluded this letter.
    JsonNode oldAnswer =
        client.postJson(
            "/v1/query",
            Map.of("sql", SQL, "version", 141, "timeout_ms", TestCluster.TIMEOUT_MILLIS));
    assertThat(listTitles(oldAnswer))
        .containsAll(CURRENT_TITLES)
        .containsOnlyOnce("On a history lecture")
        .hasSize(CURRENT_TITLES.size() + 1);
  }

  private static List<String> listTitles(JsonNode answer) {
    assertThat(answer.path("status").asText()).as("%s", answer).isEqualTo("complete");
    return answer.path("rows").valueStream().map(row -> row.path(0).asText()).toList();
  }

  /** Later releases may add fields to a response. */
  private static void checkContains(String path, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> checkContains(path + " " + name, actual.path(name), value));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as("the length of %s", path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        checkContains(path + " " + index, actual.get(index), expected.get(index));
      }
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }
}
