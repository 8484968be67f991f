package org.peerquery.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;
import org.peerquery.server.OpenApiChecker;

/** The letters of weimar reach bonn directly, and through jena with a wrong year. */
class TraceTest {
  private static final String SCHEMA =
      """
      CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, year INTEGER, sender TEXT, note TEXT);
      CREATE TABLE person (name TEXT, born DATE, height DECIMAL);
      """;
  private static final String LETTER_SQL = "SELECT title, year FROM letter";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    Map<String, CaseFile.Peer> peers =
        Map.of(
            "bonn", createPeer("INSERT INTO letter VALUES (1, 'Own', 1815, 'Arndt', NULL);"),
            "jena",
                createPeer(
                    "INSERT INTO person VALUES ('Goethe', '1749-08-28', 5), ('Kant', '1724-04-22', 4);"),
            "halle", createPeer("INSERT INTO person VALUES ('Wolff', '1679-01-24', NULL);"),
            "weimar",
                createPeer(
                    "INSERT INTO letter VALUES (7, 'Thanks', 1800, 'Goethe', 'unmapped'), (8, 'Other', NULL, 'Herder', NULL);"));
    Map<String, String> mappings =
        Map.of(
            "weimar_to_bonn",
            formatRule("weimar", "bonn", "year"),
            "weimar_to_jena",
            formatRule("weimar", "jena", "year + 100"),
            "jena_to_bonn",
            formatRule("jena", "bonn", "year")
                + "INSERT INTO bonn.person (name, born, height) SELECT name, born, height / 3 FROM jena.person;",
            "halle_to_weimar",
            "INSERT INTO weimar.person (name) SELECT name FROM halle.person;");
    CaseFile network =
        new CaseFile("trace", null, new TreeMap<>(peers), new TreeMap<>(mappings), List.of());
    cluster =
        TestCluster.startCluster(
            network.writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            RoleCounts.AUTOMATIC);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void separatesTheWrongPathFromTheRightOne() throws Exception {
    assertThat(listPaths(LETTER_SQL, "[\"Thanks\", 1800]"))
        .containsExactly("path from weimar: weimar_to_bonn");
    assertThat(listPaths(LETTER_SQL, "[\"Thanks\", 1900]"))
        .containsExactly("path from weimar: jena_to_bonn < weimar_to_jena");
    assertThat(listPaths(LETTER_SQL, "[\"Other\", null]"))
        .containsExactly("path from weimar: weimar_to_bonn");
    assertThat(listPaths(LETTER_SQL + " ORDER BY year LIMIT 1 OFFSET 1", "[\"Own\", 1815]"))
        .containsExactly("path from bonn: (stored rows)");
  }

  @Test
  void showsOnlyTheMappedValuesOfTheRecord() throws Exception {
    assertThat(runTrace("bonn", LETTER_SQL, "[\"Thanks\", 1900]").out())
        .contains("record: weimar/letter/7 https://example.org/7", "stored in weimar.letter")
        .containsPattern("7 +Thanks +1800 +Goethe")
        .doesNotContain("unmapped", "Other");
  }

  @Test
  void namesOnePathForEachPeerOfAJoin() throws Exception {
    String sql =
        "SELECT year, NULL, NULL FROM letter UNION SELECT l.year, p.born, p.height FROM letter l JOIN person p ON p.name = l.sender";
    String row = "[1900, \"1749-08-28\", 1.666666666666667]";
    assertThat(listPaths(sql, row))
        .containsExactly(
            "path from jena: jena_to_bonn", "path from weimar: jena_to_bonn < weimar_to_jena");
    assertThat(runTrace("bonn", sql, row).out())
        .containsPattern("Goethe +1749-08-28 +5")
        .doesNotContain("Kant");
  }

  @Test
  void refusesRowsThatAreNotInTheAnswer() throws Exception {
    OpenApiChecker api = new OpenApiChecker(cluster.getClient("bonn"));
    String prefix = "{\"timeout_ms\": 60000, \"sql\": \"" + LETTER_SQL + "\", \"row\": ";
    api.checkCall("POST", "/v1/trace", "", prefix + "[\"Thanks\", 1900]}", 200);
    api.checkCall("POST", "/v1/trace", "", prefix + "[\"Thanks\", null]}", 404);
    api.checkCall("POST", "/v1/trace", "", prefix + "[\"Thanks\"]}", 400);
    api.checkCall("POST", "/v1/trace", "", prefix + "[[], 1]}", 400);
    api.checkCall("POST", "/v1/query", "", prefix + "[\"Thanks\", 1900]}", 400);
  }

  @Test
  void refusesAnAggregatedRow() throws Exception {
    assertThat(runTrace("bonn", "SELECT COUNT(*) FROM letter", "[3]").err())
        .contains("no single path");
  }

  @Test
  void namesAnUnreachedSource() throws Exception {
    cluster.killPeer("halle");
    assertThat(runTrace("weimar", "SELECT name FROM person", "[\"Wolff\"]").err())
        .contains("peer 'halle' is unreached");
  }

  private static List<String> listPaths(String sql, String row) throws Exception {
    CommandResult result = runTrace("bonn", sql, row);
    assertThat(result.err()).isEmpty();
    return result.out().lines().filter(line -> line.startsWith("path")).toList();
  }

  private static CommandResult runTrace(String peerName, String sql, String row) throws Exception {
    ClusterFile.Peer peer = cluster.getPeer(peerName);
    return CommandResult.runCommand(
        "trace",
        "--url",
        peer.url(),
        "--token",
        peer.queryToken(),
        "--timeout-ms",
        60_000,
        "--row",
        row,
        sql);
  }

  private static CaseFile.Peer createPeer(String insertSql) {
    return new CaseFile.Peer(
        SCHEMA + insertSql, "tables: all\nlinks: {letter: \"https://example.org/{id}\"}\n");
  }

  private static String formatRule(String source, String target, String year) {
    return "INSERT INTO %s.letter (id, title, year, sender) SELECT MAKE_KEY('letter', id), title, %s, sender FROM %s.letter;"
        .formatted(target, year, source);
  }
}
