package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;

final class TracedRowsTest {
  @Test
  void traceShowsTheLetterAlthoughTheQueryNamesItsSenderFirst(@TempDir Path directory)
      throws Exception {
    String sql =
        """
        CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, sender_id INTEGER REFERENCES person);
        INSERT INTO person VALUES (1, 'Goethe');
        INSERT INTO letter VALUES (1, 'Other', 1), (2, 'Traced', 1);
        """;
    String mappingSql =
        """
        INSERT INTO bonn.letter SELECT MAKE_KEY('letter', l.id), l.title, MAKE_KEY('person', p.id)
        FROM weimar.letter l JOIN weimar.person p ON p.id = l.sender_id;
        INSERT INTO bonn.person SELECT MAKE_KEY('person', p.id), p.name FROM weimar.person p;
        """;
    CaseFile network =
        new CaseFile(
            "trace",
            null,
            new TreeMap<>(
                Map.of(
                    "weimar",
                    new CaseFile.Peer(sql, "tables: all"),
                    "bonn",
                    new CaseFile.Peer(
                        sql + "DELETE FROM letter; DELETE FROM person;", "tables: all"))),
            new TreeMap<>(Map.of("copy", mappingSql)),
            List.of());
    try (TestCluster cluster =
        TestCluster.startCluster(
            network.writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            RoleCounts.AUTOMATIC)) {
      JsonNode trace =
          cluster
              .getClient("bonn")
              .postJson(
                  "/v1/trace",
                  Map.of(
                      "sql",
                      "SELECT p.name, l.title FROM person p JOIN letter l ON l.sender_id = p.id",
                      "row",
                      List.of("Goethe", "Traced"),
                      "timeout_ms",
                      60_000));
      assertThat(trace.path("stored_rows").toString())
          .contains("Goethe", "Traced")
          .doesNotContain("Other");
    }
  }
}
