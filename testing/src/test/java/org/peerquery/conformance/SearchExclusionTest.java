package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;

/** Checks the rule of docs/search.md against sets of words, which share no code with a peer. */
final class SearchExclusionTest {
  /** Ordered by length. */
  private static final List<String> WORDS = List.of("ab", "cde", "fghi", "jklmn");

  private static final String SCHEMA =
      """
      CREATE TABLE letter (id INTEGER PRIMARY KEY, number INTEGER, title TEXT, note TEXT, year INTEGER);
      CREATE TABLE agent (letter_id INTEGER REFERENCES letter (id), name TEXT);
      """;
  private static final List<String> COLUMNS = List.of("title", "note", "year", "name");
  private static final String JOIN = "letter l LEFT JOIN agent a ON a.letter_id = l.id";

  private record Letter(long number, String title, String note, int year, List<String> names) {
    /** Returns the words that a path with {@code keptColumns} carries. */
    Set<String> collectWords(Set<String> keptColumns, boolean includesNames) {
      List<String> cells = new ArrayList<>();
      cells.add(keptColumns.contains("title") ? title : "");
      cells.add(keptColumns.contains("note") ? note : "");
      cells.addAll(includesNames && keptColumns.contains("name") ? names : List.of());
      return new HashSet<>(List.of(String.join(" ", cells).split(" ", -1)));
    }
  }

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neitherAFilterNorALossyPathBringsBackAnExcludedRow(int seed) {
    Random random = new Random(seed);
    List<Letter> letters = new ArrayList<>();
    StringBuilder inserts = new StringBuilder();
    for (int number = 0; number < 20; number++) {
      List<String> names = List.of(drawWord(random), drawWord(random));
      Letter letter =
          new Letter(number, drawWord(random), drawWord(random), random.nextInt(2), names);
      letters.add(letter);
      inserts.append(
          "INSERT INTO letter VALUES (%1$d, %1$d, '%2$s', '%3$s', %4$d); INSERT INTO agent VALUES (%1$d, '%5$s'), (%1$d, '%6$s');"
              .formatted(
                  number, letter.title, letter.note, letter.year, names.get(0), names.get(1)));
    }
    Map<String, String> schemas = new TreeMap<>(Map.of("asker", SCHEMA, "owner", SCHEMA + inserts));
    Map<String, String> mappings = new TreeMap<>();
    List<Set<String>> paths = new ArrayList<>();
    for (int index = random.nextInt(3); index >= 0; index--) {
      String relay = "relay" + index;
      paths.add(COLUMNS.stream().filter(_ -> random.nextInt(3) > 0).collect(Collectors.toSet()));
      schemas.put(relay, SCHEMA);
      mappings.put("to_" + relay, formatMapping("owner", relay, paths.getLast()));
      mappings.put("from_" + relay, formatMapping(relay, "asker", Set.copyOf(COLUMNS)));
    }
    try (LocalNetwork network = createNetwork(schemas, mappings)) {
      for (int index = 0; index < 12; index++) {
        List<String> required = List.of(drawWord(random), drawWord(random));
        String excluded = drawWord(random);
        boolean isRecordScoped = index >= 6;
        boolean isNarrowed = index % 2 == 0;
        Set<Long> expected = new HashSet<>();
        for (Letter letter : letters) {
          Set<String> words = new HashSet<>();
          paths.forEach(path -> words.addAll(letter.collectWords(path, isRecordScoped)));
          // A record is listed through the paths that carry its longest required word.
          List<String> pathWords =
              isRecordScoped
                  ? List.of(WORDS.stream().filter(required::contains).toList().getLast())
                  : required;
          if (words.containsAll(required)
              && !words.contains(excluded)
              && paths.stream()
                  .filter(path -> !isNarrowed || (path.contains("year") && letter.year == 1))
                  .anyMatch(
                      path -> letter.collectWords(path, isRecordScoped).containsAll(pathWords))) {
            expected.add(letter.number);
          }
        }
        String text = String.join(" ", required) + " -" + excluded;
        String body =
            (isRecordScoped
                        ? JOIN + " WHERE SEARCH((l.title, l.note, a.name), '%s', l)"
                        : "letter l WHERE SEARCH((l.title, l.note), '%s')")
                    .formatted(text)
                + (isNarrowed ? " AND l.year = 1" : "");
        assertThat(runQuery(network, "SELECT l.number FROM " + body))
            .as("%s over %s", body, paths)
            .map(List::getFirst)
            .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(runQuery(network, "SELECT COUNT(l.*) FROM " + body))
            .containsExactly(List.of((long) expected.size()));
      }
    }
  }

  @Test
  void copyThroughALayoutWithoutPersonsIsExcluded() {
    String schema =
        """
        CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT, gnd TEXT);
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, sender_id INTEGER REFERENCES person (id));
        """;
    try (LocalNetwork network =
        createNetwork(
            Map.of(
                "asker",
                schema
                    + """
                    INSERT INTO person VALUES (1, 'Georg', 'g'), (2, 'Therese', 't');
                    INSERT INTO letter VALUES (1, 'Reise I', 1), (2, 'Reise II', 2), (3, NULL, 1);
                    """,
                "flat",
                "CREATE TABLE sheet (id INTEGER PRIMARY KEY, title TEXT, gnd TEXT);"),
            Map.of(
                "to_flat",
                "INSERT INTO flat.sheet (id, title, gnd) SELECT MAKE_KEY('letter', l.id), l.title, p.gnd FROM ONLY asker.letter l JOIN asker.person p ON p.id = l.sender_id;",
                "from_flat",
                """
                INSERT INTO asker.person (id, gnd) SELECT MAKE_KEY('person', s.id), s.gnd FROM flat.sheet s;
                INSERT INTO asker.letter (id, title, sender_id) SELECT MAKE_KEY('letter', s.id), s.title, MAKE_KEY('person', s.id) FROM flat.sheet s;
                """))) {
      String sql =
          "SELECT RECORD_ID(l) FROM person p, letter l WHERE p.id = l.sender_id AND SEARCH((l.title, p.name), '%s')";
      assertThat(runQuery(network, sql.formatted("reise -georg")))
          .containsExactly(List.of("asker/letter/2"));
      assertThat(runQuery(network, sql.formatted("georg -reise")))
          .containsExactly(List.of("asker/letter/3"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", PRIMARY KEY (letter_id, role)"})
  void senderIsNotExcludedForTheNameOfTheAddressee(String primaryKey) {
    checkSenderIsFound(primaryKey);
  }

  @Test
  @ExpectedToFail("in a table with its own key, a differing cell is taken for a converted one")
  void senderWithASurrogateKeyIsNotExcludedForTheNameOfTheAddressee() {
    checkSenderIsFound(", id INTEGER PRIMARY KEY");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(s.name, a.name), 'forster -huber')",
        "(s.name, a.name), 'forster -huber') AND l.year > 1790",
        "(l.title, s.name), 'forster -reise')",
        "(s.name, l.title), 'forster -reise')"
      })
  void recordIsNotExcludedForAnotherRecordOfTheSamePerson(String search) {
    String table =
        "CREATE TABLE %s (id INTEGER PRIMARY KEY, title TEXT, year INTEGER, sender_id INTEGER REFERENCES person (id), addressee_id INTEGER REFERENCES person (id));";
    String schema =
        "CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);" + table.formatted("letter");
    String rule =
        "INSERT INTO asker.letter SELECT MAKE_KEY('%1$s', l.id), l.title, l.year, MAKE_KEY('person', l.sender_id), MAKE_KEY('person', l.addressee_id) FROM owner.%1$s l;";
    String rows =
        """
        INSERT INTO person VALUES (1, 'Forster'), (2, 'Huber');
        INSERT INTO letter VALUES (1, 'Reise', 1790, 1, 2), (2, NULL, 1791, 1, NULL);
        INSERT INTO draft VALUES (1, NULL, 1792, 1, NULL);
        """;
    try (LocalNetwork network =
        createNetwork(
            Map.of("asker", schema, "owner", schema + table.formatted("draft") + rows),
            Map.of(
                "to_asker",
                "INSERT INTO asker.person SELECT MAKE_KEY('person', p.id), p.name FROM owner.person p;"
                    + rule.formatted("letter")
                    + rule.formatted("draft")))) {
      assertThat(
              runQuery(
                  network,
                  "SELECT l.year FROM letter l JOIN person s ON s.id = l.sender_id LEFT JOIN person a ON a.id = l.addressee_id WHERE SEARCH("
                      + search))
          .containsExactly(List.of(1791L), List.of(1792L));
    }
  }

  @Test
  void copyOfAChildRowWithoutTheExcludedWordIsExcluded() {
    checkCopyIsExcluded("a.role, a.surname");
  }

  @Test
  @ExpectedToFail("a rewritten searched cell is taken for that of another row of the record")
  void copyWithARewrittenSearchedCellIsExcluded() {
    checkCopyIsExcluded("a.role, 'Mr ' || a.surname");
  }

  @Test
  @ExpectedToFail("in a table of parts, each differing cell is taken for that of another part")
  void copyOfAChildRowWithARewrittenRoleIsExcluded() {
    checkCopyIsExcluded("'correspondent', a.surname");
  }

  private void checkCopyIsExcluded(String copiedCells) {
    String schema =
        "CREATE TABLE agent (number INTEGER, role TEXT, surname TEXT, forename TEXT, PRIMARY KEY (number, role));";
    String rule = "INSERT INTO %s.agent SELECT a.number, %s FROM %s.agent a;";
    String allCells = "a.role, a.surname, a.forename";
    try (LocalNetwork network =
        createNetwork(
            Map.of(
                "asker",
                schema,
                "relay",
                schema,
                "owner",
                schema + "INSERT INTO agent VALUES (1, 'sender', 'Forster', 'Georg');"),
            Map.of(
                "direct", rule.formatted("asker", allCells, "owner"),
                "to_relay", rule.formatted("relay", copiedCells + ", NULL", "owner"),
                "from_relay", rule.formatted("asker", allCells, "relay")))) {
      assertThat(
              runQuery(
                  network,
                  "SELECT role FROM agent WHERE SEARCH((surname, forename), 'forster -georg')"))
          .isEmpty();
    }
  }

  private void checkSenderIsFound(String primaryKey) {
    String rule =
        "INSERT INTO asker.party (letter_id, role, surname, forename) SELECT MAKE_KEY('letter', l.id), '%1$s', l.surname, l.%1$s FROM owner.letter l;";
    try (LocalNetwork network =
        createNetwork(
            Map.of(
                "asker",
                "CREATE TABLE party (letter_id INTEGER, role TEXT, surname TEXT, forename TEXT%s);"
                    .formatted(primaryKey),
                "owner",
                "CREATE TABLE letter (id INTEGER PRIMARY KEY, surname TEXT, sender TEXT, addressee TEXT); INSERT INTO letter VALUES (1, 'Forster', NULL, 'Georg');"),
            Map.of("to_asker", rule.formatted("sender") + rule.formatted("addressee")))) {
      assertThat(
              runQuery(
                  network,
                  "SELECT role FROM party WHERE SEARCH((surname, forename), 'forster -georg')"))
          .containsExactly(List.of("sender"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", l"})
  void partialAnswerWithholdsOnlyTheRowsThatAnUnreachedMemberCouldExclude(String recordAlias) {
    String schema =
        "CREATE TABLE letter (title TEXT, note TEXT, gnd TEXT); CREATE TABLE biography (gnd TEXT, body TEXT);";
    try (LocalNetwork network =
        createNetwork(
            Map.of(
                "asker",
                schema
                    + "INSERT INTO letter VALUES ('Letter I', NULL, 'a'), ('Letter II', NULL, 'b');",
                "lexicon",
                schema + "INSERT INTO biography VALUES ('a', 'poet'), ('b', 'doctor');",
                "archive",
                schema + "INSERT INTO letter VALUES ('Letter III', 'poet', 'b');"),
            Map.of(
                "from_lexicon",
                "INSERT INTO asker.biography SELECT b.gnd, b.body FROM lexicon.biography b;",
                "from_archive",
                "INSERT INTO asker.letter SELECT l.title, l.note, l.gnd FROM archive.letter l;"))) {
      String sql =
          "SELECT l.title FROM letter l LEFT JOIN biography b ON b.gnd = l.gnd WHERE SEARCH((l.title, l.note, b.body), 'letter -poet'%s)"
              .formatted(recordAlias);
      assertThat(runQuery(network, sql)).containsExactly(List.of("Letter II"));
      assertThat(executeQuery(network, sql, Map.of("lexicon", 0)).rows()).isEmpty();
      assertThat(executeQuery(network, sql, Map.of("archive", 0)).rows())
          .map(Row::toList)
          .containsExactly(List.of("Letter II"));
    }
  }

  @Test
  void rowsOfARecordAreCompleteAndRankedTogether() {
    String rows =
        """
        INSERT INTO letter (id, title) VALUES (1, 'x'), (2, 'y');
        INSERT INTO agent VALUES (1, 'Forster of Mainz'), (1, 'Huber'), (2, 'Forster'), (2, 'Heyne');
        """;
    try (LocalNetwork network = createNetwork(Map.of("asker", SCHEMA + rows), Map.of())) {
      assertThat(
              runQuery(
                  network,
                  "SELECT a.name, RECORD_ID(l) FROM %s WHERE SEARCH(a.name, 'forster', l) ORDER BY RELEVANCE, 2 LIMIT 3"
                      .formatted(JOIN)))
          .map(List::getFirst)
          .containsExactly("Forster", "Heyne", "Forster of Mainz");
    }
  }

  @Test
  void shortWordHasTheRequestedEditCount() {
    String rows = "INSERT INTO agent VALUES (1, 'Buck'), (1, 'Lu'), (1, 'Kant');";
    try (LocalNetwork network = createNetwork(Map.of("asker", SCHEMA + rows), Map.of())) {
      String sql = "SELECT name FROM agent WHERE SEARCH(name, '%s')";
      assertThat(runQuery(network, sql.formatted("Bach~2"))).containsExactly(List.of("Buck"));
      assertThat(runQuery(network, sql.formatted("Li~"))).containsExactly(List.of("Lu"));
    }
  }

  private static String drawWord(Random random) {
    return WORDS.get(random.nextInt(WORDS.size()));
  }

  private static String formatMapping(String source, String target, Set<String> keptColumns) {
    String cells =
        COLUMNS.subList(0, 3).stream()
            .map(column -> keptColumns.contains(column) ? "l." + column : "NULL")
            .collect(Collectors.joining(", "));
    return "INSERT INTO %2$s.letter SELECT MAKE_KEY('letter', l.id), l.number, %3$s FROM %1$s.letter l;"
        .concat(
            keptColumns.contains("name")
                ? "INSERT INTO %2$s.agent SELECT MAKE_KEY('letter', a.letter_id), a.name FROM %1$s.agent a;"
                : "")
        .formatted(source, target, cells);
  }

  private LocalNetwork createNetwork(Map<String, String> schemas, Map<String, String> mappings) {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    schemas.forEach((name, sql) -> peers.put(name, new CaseFile.Peer(sql, "tables: all\n")));
    return new LocalNetwork(
        new CaseFile("search", null, peers, new TreeMap<>(mappings), List.of())
            .writeNetwork(directory));
  }

  private static Answer executeQuery(
      LocalNetwork network, String sql, Map<String, Integer> failures) {
    return network.executeQuery(
        "asker", network.parseQuery("asker", sql, List.of()), failures, ExecutionLimits.DEFAULT);
  }

  /** Also requires a complete answer that equals the reference evaluator's. */
  private static List<List<Object>> runQuery(LocalNetwork network, String sql) {
    Answer answer = executeQuery(network, sql, Map.of());
    Query query = network.parseQuery("asker", sql, List.of());
    assertThat(answer.unreached()).isEmpty();
    assertThat(network.getData().chaseStoredRows().evaluateQuery("asker", query).rows())
        .as("reference rows of %s", sql)
        .isEqualTo(answer.rows());
    return answer.rows().stream().map(row -> List.<Object>of(row.toList().toArray())).toList();
  }
}
