package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.Planner;

/**
 * Compares pages with the reference on random rows with many ties, for query forms that need more
 * rows than {@link RandomNetwork} has.
 */
final class RandomPageTest {
  private static final String SCHEMA =
      """
      CREATE TABLE letter (title TEXT, note TEXT, code TEXT, width DECIMAL);
      CREATE TABLE person (name TEXT, note TEXT, code TEXT);
      CREATE TABLE language (code TEXT, label TEXT);
      INSERT INTO language VALUES ('de', 'German'), ('fr', 'French'), ('la', 'Latin');
      CREATE TABLE region (code TEXT, name TEXT);
      INSERT INTO region VALUES ('de', 'Saxony'), ('de', 'Tyrol');
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT width, title FROM letter",
        "SELECT width, title FROM letter WHERE code = 'de'",
        "SELECT title, note FROM letter WHERE code IN ('de', 'fr')",
        "SELECT note, title FROM letter WHERE code = 'fr'",
        "SELECT NULLIF(l.note || p.note, ''), l.title FROM letter l JOIN person p ON p.code = l.code",
        "SELECT c.label, l.title, p.name FROM language c LEFT JOIN letter l ON l.code = c.code LEFT JOIN person p ON p.code = c.code",
        "SELECT c.label, r.name, p.name FROM language c LEFT JOIN region r ON r.code = c.code LEFT JOIN person p ON p.code = c.code"
      })
  void pagesAgreeWithTheReference(String select) {
    CaseRunner runner = new CaseRunner(directory, () -> new Planner()::planQuery);
    for (int seed = 0; seed < 12; seed++) {
      assertThat(runner.runCase(generateCase(new Choices(seed), select)))
          .as("seed %d", seed)
          .isNull();
    }
    assertThat(runner.getCount(CaseRunner.Counter.COMPLETE))
        .isGreaterThan(runner.getCount(CaseRunner.Counter.QUERY) / 2);
  }

  /** The last row's quotient repeats, and is shown as the 1 that the others have exactly. */
  @Test
  void fractionThatRoundsToATerminatingQuotientIsSortedByTheNextColumn() {
    String rows =
        """
        CREATE TABLE letter (title TEXT, width INTEGER);
        WITH RECURSIVE number(n) AS (SELECT 100 UNION ALL SELECT n + 1 FROM number WHERE n < 400)
        INSERT INTO letter SELECT 'b' || n, 300000000000000000 FROM number;
        INSERT INTO letter VALUES ('a', 300000000000000001);
        """;
    CaseFile caseFile =
        new CaseFile(
            "pages",
            null,
            new TreeMap<>(
                Map.of(
                    "a", new CaseFile.Peer(SCHEMA, "tables: all"),
                    "b", new CaseFile.Peer(rows, "tables: all"))),
            new TreeMap<>(
                Map.of(
                    "b",
                    "INSERT INTO a.letter (title, width) SELECT title, width / 300000000000000000.0 FROM b.letter")),
            List.of(
                new CaseFile.CaseQuery(
                    "a",
                    "SELECT width, title FROM letter ORDER BY 1 LIMIT 2",
                    List.of(),
                    List.of(),
                    null,
                    null)));
    assertThat(new CaseRunner(directory, () -> new Planner()::planQuery).runCase(caseFile))
        .isNull();
  }

  /** The rows of a, b and c fill the page's bound, but are one row of the answer. */
  @Test
  void pageThatWasCutShortIsContinued() {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    for (String peer : List.of("a", "b", "c", "d")) {
      String rows =
          """
          WITH RECURSIVE number(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM number WHERE n < 8)
          INSERT INTO letter (title, code) SELECT 'first', '%1$s' || n FROM number WHERE '%1$s' < 'd';
          INSERT INTO letter (title, code) VALUES ('second %1$s', 'x'), (NULL, 'x');
          """
              .formatted(peer);
      peers.put(peer, new CaseFile.Peer(SCHEMA + rows, "tables: all"));
      mappings.put(
          peer,
          "INSERT INTO a.letter SELECT title, note, code, width FROM %s.letter".formatted(peer));
    }
    mappings.remove("a");
    String sql = "SELECT title FROM letter WHERE code >= 'a' ORDER BY 1 LIMIT 5";
    CaseFile caseFile =
        new CaseFile(
            "pages",
            null,
            peers,
            mappings,
            List.of(new CaseFile.CaseQuery("a", sql, List.of(), List.of(), null, null)));
    assertThat(new CaseRunner(directory, () -> new Planner()::planQuery).runCase(caseFile))
        .isNull();
  }

  private static CaseFile generateCase(Choices choices, String select) {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    String divisor = choices.drawOne("25.4", "3.0", "0.3", "0.6", "1.5");
    peers.put("a", generatePeer(choices));
    for (String peer : List.of("b", "c")) {
      peers.put(peer, generatePeer(choices));
      mappings.put(
          peer,
          """
          %2$s
          INSERT INTO a.letter SELECT title, note, code, width / %3$s FROM %1$s.letter;
          INSERT INTO a.person SELECT name, note, %4$s FROM %1$s.person;
          """
              .formatted(
                  peer,
                  choices.drawOne("", "", "SET JOIN SCOPE NETWORK;"),
                  divisor,
                  choices.drawOne("code", "'de'")));
    }
    List<CaseFile.CaseQuery> queries = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      String sql =
          "%s ORDER BY 1 %s LIMIT %d OFFSET %d"
              .formatted(
                  select,
                  choices.drawOne("ASC", "DESC"),
                  choices.drawBetween(1, 30),
                  choices.drawBetween(0, 60));
      queries.add(new CaseFile.CaseQuery("a", sql, List.of(), List.of(), null, null));
    }
    return new CaseFile("pages", null, peers, mappings, queries);
  }

  private static CaseFile.Peer generatePeer(Choices choices) {
    StringBuilder sql = new StringBuilder(SCHEMA);
    // Runs of consecutive titles put most rows of a page at one peer.
    int firstTitle = choices.drawBetween(100, 900);

    for (int index = choices.drawBetween(0, 80); index > 0; index--) {
      sql.append(
          "INSERT INTO letter VALUES ('%d', %s, '%s', 1);"
              .formatted(
                  firstTitle + index,
                  choices.drawOne("''", "''", "NULL", "'x'"),
                  choices.drawOne("de", "fr")));
    }
    sql.append(
        "INSERT INTO person VALUES ('%d', '', '%s');"
            .formatted(firstTitle, choices.drawOne("de", "fr")));
    return new CaseFile.Peer(sql.toString(), "tables: all\ncode_tables: [language, region]");
  }
}
