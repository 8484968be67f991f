package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;
import org.peerquery.server.OpenApiChecker;

/** Runs the mapping tools against peer processes. */
class MappingToolsTest {
  private static final String YAML = "tables: all\n";
  private static final String TARGET_SQL =
      "CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, year INTEGER, sender TEXT, holder TEXT);";
  private static final String SOURCE_SQL =
      """
      CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);
      CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, year INTEGER, sender_id INTEGER REFERENCES person);
      INSERT INTO person VALUES (1, 'Bettina Arnim'), (2, 'Johann Wolfgang Goethe');
      INSERT INTO letter VALUES (1, 'Thanks', 1800, 1), (2, 'Thanks', 'c. 1790', 2), (3, 'Thanks', NULL, NULL), (4, 'Thanks', 1800, 1);
      """;
  private static final String MAPPING =
      """
      INSERT INTO bonn.letter (id, title, year, sender)
      SELECT MAKE_KEY('letter', l.id), l.title, l.year, PARSE_TEXT('{} {}', p.name, 2)
      FROM weimar.letter l LEFT JOIN weimar.person p ON p.id = l.sender_id;
      """;

  private static final String REACH =
      """
      table bonn.letter
        all columns: bonn
        without holder: weimar
        excluded: jena
          no_path: no sequence of mappings leads to the asking peer
      """;

  private static CommandResult runAtPeer(ClusterFile.Peer peer, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--url", peer.url(), "--token", peer.adminToken()))
            .toArray());
  }

  @Test
  void draftsChecksAndSavesAMapping(@TempDir Path directory) throws Exception {
    CaseFile network =
        new CaseFile(
            "tools",
            null,
            new TreeMap<>(
                Map.of(
                    "weimar",
                    new CaseFile.Peer(SOURCE_SQL, YAML),
                    "bonn",
                    new CaseFile.Peer(TARGET_SQL, YAML),
                    "jena",
                    new CaseFile.Peer(TARGET_SQL, YAML))),
            new TreeMap<>(),
            List.of());
    try (TestCluster cluster =
        TestCluster.startCluster(
            network.writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            RoleCounts.AUTOMATIC)) {
      ClusterFile.Peer bonn = cluster.getPeer("bonn");
      Path file = directory.resolve("weimar_to_bonn.sql");
      Files.writeString(file, runAtPeer(bonn, "mapping", "draft", "weimar", "bonn").out());
      assertThat(runAtPeer(bonn, "mapping", "check", file).out())
          .contains("4 rows", "Johann Wolfgang Goethe", "nothing was saved");
      assertThat(runAtPeer(bonn, "mapping", "draft", "nobody", "bonn").err()).contains("'nobody'");

      Files.writeString(file, MAPPING);
      CommandResult check = runAtPeer(bonn, "mapping", "check", file);
      assertThat(check.out())
          .contains(REACH)
          .containsPattern("year +2 +1 +0\n")
          .containsPattern("sender +2 +0 +1 +'Johann Wolfgang Goethe'");
      assertThat(check.err()).contains("the template '{} {}'");
      assertThat(runAtPeer(bonn, "mapping", "check", file, "--rows", 2).out())
          .contains("the first 2 rows");
      assertThat(runAtPeer(bonn, "network", "check").out())
          .contains("excluded: jena, weimar", "mappings: 0, warnings: 0");

      assertThat(runAtPeer(bonn, "mapping", "put", file).err()).isEqualTo(check.err());
      JsonNode findings = cluster.getClient("jena").getJson("/v1/network/check").path("findings");
      assertThat(findings.findValuesAsText("kind")).containsExactly("ambiguous_template");
      assertThat(runAtPeer(cluster.getPeer("jena"), "network", "check", "--peer", "bonn").out())
          .startsWith(REACH);
      assertThat(runAtPeer(bonn, "network", "check", "--peer", "nobody").err())
          .contains("'nobody'");
      assertThat(runAtPeer(bonn, "explain", "SELECT title, holder AS archive FROM letter").out())
          .contains("  all columns: bonn\n  without archive: weimar\n  excluded: jena\n");
      assertThat(
              runAtPeer(bonn, "query", "--coverage", "SELECT title FROM letter WHERE id = 1").out())
          .contains("excluded: 2", "excluded: weimar", "the local column letter.id");
      assertThat(runAtPeer(bonn, "network", "reach", "--peer", "weimar").out())
          .contains("person.name: 1 of 2 members\n  arrives at: bonn (letter.sender)\n");
      assertThat(runAtPeer(bonn, "network", "reach", "--peer", "nobody").err())
          .contains("'nobody'");
      Files.writeString(file, MAPPING.replace("l.title", "NULL"));
      runAtPeer(bonn, "mapping", "put", file);
      assertThat(runAtPeer(cluster.getPeer("weimar"), "network", "reach").out())
          .contains("  lost at weimar_to_bonn: no rule copies weimar.letter.title\n");
      assertThat(runAtPeer(bonn, "network", "losses").out())
          .startsWith(
              "weimar_to_bonn: gain 1, from 1 to 1 members\n"
                  + "  copy weimar.letter.title to bonn.letter.title");
      OpenApiChecker api = new OpenApiChecker(cluster.getClient("bonn"));
      api.checkCall("GET", "/v1/network/losses", "", "", 200);
      new OpenApiChecker(cluster.getClient("weimar"))
          .checkCall("GET", "/v1/network/reach", "", "", 200);
      Files.writeString(file, MAPPING);
      runAtPeer(bonn, "mapping", "put", file);
      assertThat(runAtPeer(bonn, "network", "losses").out()).contains("mappings with a gain: 0");
      api.checkCall("POST", "/v1/explain", "", "{\"sql\": \"SELECT * FROM letter\"}", 200);
      api.checkCall("GET", "/v1/network/check", "", "", 200);
      api.checkCall("POST", "/v1/mappings/{name}/check", "weimar_to_bonn", MAPPING, 200);
      api.checkCall(
          "POST",
          "/v1/mappings/{name}/check",
          "weimar_to_bonn",
          MAPPING.replace("l.title", "l.titel"),
          400);
      api.checkCall("POST", "/v1/mappings/{name}/check", "Not-a-name", MAPPING, 400);

      cluster.killPeer("weimar");
      CommandResult unsampled = runAtPeer(bonn, "mapping", "check", file);
      assertThat(unsampled.out()).as(unsampled.err()).contains("no sample, weimar is unreached");
      assertThat(unsampled.exitStatus()).isEqualTo(3);
    }
  }
}
