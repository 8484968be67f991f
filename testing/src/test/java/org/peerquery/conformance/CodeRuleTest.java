package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.reference.CaseFile;

/** The rows of a rule over code tables need neither a running peer nor a member. */
final class CodeRuleTest {
  private static final String SCHEMA =
      "CREATE TABLE language (code TEXT, name TEXT); CREATE TABLE letter (title TEXT, code TEXT);";

  @TempDir Path directory;

  @Test
  void rowsRemainWhileTheSourceIsDown() {
    try (LocalNetwork network = createNetwork(formatRules("weimar", "bonn"))) {
      assertThat(askForLetters(network, Map.of("weimar", 0)).rows()).hasToString("[[Ode, German]]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET JOIN SCOPE NETWORK;"})
  void rowsOfALinkRemainWhileAMemberReachesIt(String setting) {
    try (LocalNetwork network = createNetwork(setting + formatRules("weimar", "bonn"))) {
      setDepartedPeers(network, "weimar");
      Answer answer = askForLetters(network, Map.of());
      assertThat(answer.rows()).hasToString("[[Ode, German]]");
      assertThat(answer.sources()).containsExactly(List.of("jena"));
      assertThat(answer.isComplete()).isTrue();
      assertThat(runQuery(network, "SELECT MAX(name) FROM language", Map.of()).rows())
          .hasToString("[[German]]");

      setDepartedPeers(network, "weimar", "jena");
      assertThat(runQuery(network, "SELECT name FROM language", Map.of()).rows()).isEmpty();
    }
  }

  @Test
  void onlyRuleOfALinkHasNoRows() {
    try (LocalNetwork network =
        createNetwork(
            formatRules("weimar", "bonn")
                .replace("FROM weimar.language", "FROM ONLY weimar.language"))) {
      assertThat(askForLetters(network, Map.of()).rows()).hasSize(1);
      setDepartedPeers(network, "weimar");
      assertThat(askForLetters(network, Map.of()).rows()).isEmpty();
    }
  }

  @Test
  void sourceOfABrokenRuleForACodeTableIsUnreached() {
    try (LocalNetwork network =
        createNetwork(
            "INSERT INTO bonn.letter (title) SELECT l.title FROM weimar.letter l JOIN weimar.language g ON g.code = l.code WHERE g.name = 'Latin'")) {
      MappingGraph graph = network.getGraph();
      SortedMap<String, Mapping> mappings = new TreeMap<>(graph.mappings());
      mappings.remove("first");
      network.setGraph(
          new MappingGraph(
              1,
              graph.layouts(),
              mappings,
              new TreeMap<>(
                  Map.of(
                      "first", new BrokenMapping("first", "jena", "weimar", "unknown column")))));
      assertThat(runQuery(network, "SELECT title FROM letter", Map.of()).unreached())
          .containsOnlyKeys("jena");
    }
  }

  @Test
  void peersCountMoreRecordsThanTheRowLimitBesideCodeRows() {
    try (LocalNetwork network =
        createNetwork(
            formatRules("weimar", "bonn")
                + "INSERT INTO bonn.letter (title) SELECT name FROM weimar.language",
            "INSERT INTO letter (title) VALUES ('A'), ('B'), ('C'), ('D'), ('E'), ('F')")) {
      Function<Map<String, Integer>, Answer> countLetters =
          failures ->
              network.executeQuery(
                  "bonn",
                  network.parseQuery("bonn", "SELECT COUNT(*), MAX(title) FROM letter", List.of()),
                  failures,
                  new ExecutionLimits(4, 2, 2, 2));
      Answer answer = countLetters.apply(Map.of());
      assertThat(answer.rows()).hasToString("[[7, German]]");
      assertThat(answer.isComplete()).isTrue();

      answer = countLetters.apply(Map.of("weimar", 0));
      assertThat(answer.rows()).hasToString("[[7, German]]");
      assertThat(answer.unreached()).containsOnlyKeys("weimar");

      setDepartedPeers(network, "weimar");
      answer = countLetters.apply(Map.of());
      assertThat(answer.rows()).hasToString("[[7, German]]");
      assertThat(answer.isComplete()).isTrue();
    }
  }

  @Test
  void recordThatAPeerHasCountedIsNotCountedAgainAsACodeRow() {
    Map<String, CaseFile.Peer> peers = new TreeMap<>();
    for (String name : List.of("bonn", "weimar", "jena")) {
      peers.put(
          name,
          new CaseFile.Peer(
              SCHEMA + "INSERT INTO language VALUES ('de', 'German')",
              "tables: all\ncode_tables: [language]"));
    }
    Map<String, String> mappings =
        Map.of(
            "first", "INSERT INTO weimar.letter (title, code) SELECT title, code FROM jena.letter",
            "second",
                "INSERT INTO bonn.letter (title, code) SELECT name, code FROM weimar.language");
    try (LocalNetwork network =
        new LocalNetwork(
            new CaseFile("codes", null, new TreeMap<>(peers), new TreeMap<>(mappings), List.of())
                .writeNetwork(directory))) {
      setDepartedPeers(network, "weimar");
      assertThat(
              runQuery(
                      network,
                      "SELECT COUNT(g.*), MAX(l.title) FROM language g LEFT JOIN letter l ON l.code = g.code",
                      Map.of())
                  .rows())
          .hasToString("[[1, German]]");
    }
  }

  private static String formatRules(String source, String target) {
    return """
      INSERT INTO %2$s.letter (title, code) SELECT title, code FROM %1$s.letter;
      INSERT INTO %2$s.language (code, name) SELECT code, name FROM %1$s.language;
      """
        .formatted(source, target);
  }

  private LocalNetwork createNetwork(String mappingSql) {
    return createNetwork(mappingSql, "INSERT INTO letter VALUES ('Ode', 'de')");
  }

  private LocalNetwork createNetwork(String mappingSql, String letterSql) {
    Map<String, CaseFile.Peer> peers =
        Map.of(
            "bonn", new CaseFile.Peer(SCHEMA, "tables: all"),
            "weimar",
                new CaseFile.Peer(
                    SCHEMA + "INSERT INTO language VALUES ('de', 'German')",
                    "tables: all\ncode_tables: [language]"),
            "jena", new CaseFile.Peer(SCHEMA + letterSql, "tables: all"));
    return new LocalNetwork(
        new CaseFile(
                "codes",
                null,
                new TreeMap<>(peers),
                new TreeMap<>(Map.of("first", formatRules("jena", "weimar"), "second", mappingSql)),
                List.of())
            .writeNetwork(directory));
  }

  private static void setDepartedPeers(LocalNetwork network, String... peers) {
    MappingGraph graph = network.getGraph();
    network.setGraph(
        new MappingGraph(
            graph.version() + 1,
            graph.layouts(),
            graph.mappings(),
            graph.brokenMappings(),
            Set.of(),
            Set.of(peers)));
  }

  private static Answer askForLetters(LocalNetwork network, Map<String, Integer> failures) {
    return runQuery(
        network,
        "SELECT l.title, g.name FROM letter l JOIN language g ON g.code = l.code",
        failures);
  }

  private static Answer runQuery(LocalNetwork network, String sql, Map<String, Integer> failures) {
    return network.executeQuery(
        "bonn", network.parseQuery("bonn", sql, List.of()), failures, ExecutionLimits.DEFAULT);
  }
}
