package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkData;

/** Saves drafts, and follows the remedies of checks literally. The rows must then be right. */
final class AdviceTest {
  private static final String TITLES = "CREATE TABLE letter (title TEXT);";
  private static final String FLAGGED = "CREATE TABLE letter (title TEXT, suppressed INTEGER);";
  private static final String FLAG_DEFAULT = "defaults: {letter.suppressed: 0}";
  private static final String PUBLIC_TITLES = "SELECT title FROM letter WHERE suppressed = 0";

  @TempDir Path directory;

  private final SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
  private final SortedMap<String, String> mappings = new TreeMap<>();
  private int versionCount;

  private void addPeer(String name, String sql, String settings) {
    peers.put(name, new CaseFile.Peer(sql, "tables: all\n" + settings));
  }

  private NetworkData loadNetwork() {
    return NetworkData.loadNetwork(
        new CaseFile("advice", null, peers, mappings, List.of())
            .writeNetwork(directory.resolve("version" + versionCount++)));
  }

  /** Checks {@code sql} as a new mapping on members without rows. It stays even if refused. */
  private Verdict saveMapping(String name, String sql) {
    mappings.put(name, sql);
    return MappingChecker.checkEdit(loadNetwork().graph(), name, null, RowSource.ofRows(Map.of()));
  }

  private void assertAccepted(String name, String sql) {
    assertThat(saveMapping(name, sql).requireAccepted()).as(sql).isEmpty();
  }

  private String draftMapping(String source, String target) {
    Map<String, Layout> layouts = loadNetwork().graph().layouts();
    return MappingDrafter.draftMapping(source, layouts.get(source), target, layouts.get(target));
  }

  private void saveDraft(String source, String target) {
    String draft = draftMapping(source, target);
    assertThat(draft).doesNotContain(MappingDrafter.GUESS_MARK);
    assertAccepted(source + "_to_" + target, draft);
  }

  private List<Object> queryValues(String peer, String sql) {
    NetworkData network = loadNetwork();
    return network
        .chaseStoredRows()
        .evaluateQuery(peer, network.parseQuery(peer, sql, List.of()))
        .rows()
        .stream()
        .map(row -> row.get(0))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ONLY "})
  void refusesACycleThatDropsAFlagWithADefault(String only) {
    addPeer("a", FLAGGED + "INSERT INTO letter VALUES ('Open', 0), ('Private', 1)", FLAG_DEFAULT);
    addPeer("b", TITLES, "");
    addPeer("c", TITLES, "");
    String outward = "INSERT INTO b.letter SELECT title FROM " + only + "a.letter";
    String back = "INSERT INTO a.letter (title) SELECT title FROM c.letter";
    assertAccepted("a_to_b", outward);
    assertAccepted("c_to_a", back);
    assertThat(saveMapping("b_to_c", "INSERT INTO c.letter SELECT title FROM b.letter").errors())
        .singleElement()
        .extracting(Finding::message)
        .asString()
        .contains(
            "round_trip", "WHERE suppressed = 0 to the rules of a_to_b", "NULL for it in c_to_a");
    assertThat(
            MappingChecker.checkNetwork(
                loadNetwork().graph(), RowSource.ofRows(Map.of()), Deadline.afterMillis(60_000)))
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.ROUND_TRIP);
    assertAccepted("c_to_a", "INSERT INTO a.letter SELECT title, NULL FROM c.letter");
    assertThat(queryValues("a", PUBLIC_TITLES)).containsExactly("Open");
    assertThat(saveMapping("a_to_b", outward + " WHERE suppressed = 0").errors()).isEmpty();
    assertAccepted("c_to_a", back);
    assertThat(queryValues("a", PUBLIC_TITLES)).containsExactly("Open");
  }

  @Test
  void acceptsACycleThatCarriesAFlagOrFiltersOnItsCopy() {
    addPeer("a", FLAGGED, FLAG_DEFAULT);
    addPeer("b", "CREATE TABLE letter (title TEXT, hidden INTEGER)", "");
    assertAccepted("a_to_b", "INSERT INTO b.letter SELECT title, suppressed FROM a.letter");
    assertAccepted("b_to_a", "INSERT INTO a.letter SELECT title, hidden FROM b.letter");
    String back = "INSERT INTO a.letter (title) SELECT title FROM b.letter";
    assertAccepted("b_to_a", back + " WHERE hidden = 0");
    assertThat(saveMapping("b_to_a", back).errors()).hasSize(1);
  }

  @Test
  void refusesARelayRuleThatGivesStoredRowsTheDefault() {
    addPeer("a", TITLES + "INSERT INTO letter VALUES ('A Diderot')", "");
    addPeer(
        "b", "CREATE TABLE letter (title TEXT, language TEXT)", "defaults: {letter.language: de}");
    String stored = "INSERT INTO b.letter SELECT title, 'fr' FROM ONLY a.letter;";
    assertThat(
            saveMapping(
                    "a_to_b", stored + "INSERT INTO b.letter (title) SELECT title FROM a.letter")
                .errors())
        .singleElement()
        .extracting(Finding::message)
        .asString()
        .contains("wrong_default", "b.letter.language", "write NULL");
    assertAccepted("a_to_b", stored + "INSERT INTO b.letter SELECT title, NULL FROM a.letter");
    assertThat(queryValues("b", "SELECT title FROM letter WHERE language = 'de'")).isEmpty();
    assertThat(queryValues("b", "SELECT title FROM letter WHERE language = 'fr'")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "language <> 'und' | 1",
        "language = 'fr' | 1",
        "language IN ('de', 'fr') | 1",
        "language = 'de' OR title = 'A' | 1",
        "language = 'de' | 0",
        "language IN ('de') | 0"
      })
  void refusesARelayRuleUnlessTheOtherRuleAdmitsOnlyTheDefault(String condition, int errorCount) {
    String table = "CREATE TABLE letter (title TEXT, language TEXT)";
    addPeer("a", table, "");
    addPeer("b", table, "defaults: {letter.language: de}");
    String rules =
        """
        INSERT INTO b.letter SELECT title, language FROM ONLY a.letter WHERE %s;
        INSERT INTO b.letter (title) SELECT title FROM a.letter"""
            .formatted(condition);
    assertThat(saveMapping("a_to_b", rules).errors())
        .hasSize(errorCount)
        .allMatch(error -> error.kind() == Finding.Kind.WRONG_DEFAULT);
  }

  @Test
  void draftRelaysTheDefaultOfACopiedFlag() {
    addPeer("a", TITLES + "INSERT INTO letter VALUES ('Relayed')", "");
    addPeer("b", FLAGGED + "INSERT INTO letter VALUES ('Open', 0), ('Private', 1)", FLAG_DEFAULT);
    addPeer("c", FLAGGED, FLAG_DEFAULT);
    saveDraft("a", "b");
    assertThat(
            saveMapping("b_to_c", "INSERT INTO c.letter SELECT title, suppressed FROM b.letter")
                .warnings())
        .singleElement()
        .asString()
        .contains("blocked_relay", "WHERE suppressed = 0");
    saveDraft("b", "c");
    saveDraft("c", "b");
    assertThat(queryValues("c", PUBLIC_TITLES)).containsExactlyInAnyOrder("Relayed", "Open");
    assertThat(queryValues("c", "SELECT COUNT(*) FROM letter")).containsExactly(3L);
  }

  @Test
  void draftPassesOnTheNumberOfALetterWithSeveralRows() {
    for (String name : List.of("a", "b")) {
      addPeer(
          name,
          """
          CREATE TABLE letter (letter_id INTEGER, title TEXT, sender TEXT);
          INSERT INTO letter VALUES (1, '%1$s', 'Goethe'), (1, '%1$s', 'Voigt'), (2, 'Other', 'Lenz')"""
              .formatted(name),
          "records: {letter: letter_id}");
    }
    saveDraft("a", "b");
    assertThat(
            queryValues(
                "b",
                """
                SELECT x.title FROM letter x JOIN letter y ON y.letter_id = x.letter_id
                WHERE x.sender = 'Goethe' AND y.sender = 'Voigt'"""))
        .containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void draftMarksTheHolderAsAGuess() {
    addPeer("a", TITLES, "");
    addPeer(
        "b", "CREATE TABLE letter (title TEXT, holder TEXT)", "defaults: {letter.holder: Bonn}");
    String draft = draftMapping("a", "b");
    assertThat(draft).contains("'a' -- holder" + MappingDrafter.GUESS_MARK);
    assertAccepted("a_to_b", draft);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void draftCopiesAHierarchyWithANaturalKey(boolean isSourceNatural, boolean isTargetNatural) {
    addHierarchy(
        "a",
        isSourceNatural,
        isSourceNatural
            ? "INSERT INTO unit VALUES ('A', NULL, 'Top'), ('B', 'A', 'Leaf'), ('C', NULL, 'Other')"
            : "INSERT INTO unit VALUES (1, 'A', NULL, 'Top'), (2, 'B', 1, 'Leaf'), (3, 'C', NULL, 'Other')");
    addHierarchy("b", isTargetNatural, "");
    assertAccepted("a_to_b", draftMapping("a", "b"));
    assertThat(
            queryValues(
                "b", "SELECT u.title FROM unit u, unit f WHERE WITHIN(u, f) AND f.title = 'Top'"))
        .containsExactlyInAnyOrder("Top", "Leaf");
  }

  private void addHierarchy(String name, boolean isNatural, String rows) {
    addPeer(
        name,
        (isNatural
                ? "CREATE TABLE unit (code TEXT PRIMARY KEY, parent TEXT REFERENCES unit, title TEXT);"
                : "CREATE TABLE unit (id INTEGER PRIMARY KEY, code TEXT, parent INTEGER REFERENCES unit, title TEXT);")
            + rows,
        "hierarchies: {unit: parent}\n" + (isNatural ? "peer_scoped: [unit.code]" : ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO c.letter (title, repository_id) SELECT l.title, 2 FROM %sb.letter l",
        "INSERT INTO c.letter (title, holder) SELECT l.title, i.name FROM %sb.letter l CROSS JOIN b.institution i"
      })
  void warnsOfAHolderFromACodeTableOnRelayedRows(String rule) {
    addPeer("a", TITLES, "");
    addPeer(
        "b",
        TITLES
            + "CREATE TABLE institution (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO institution VALUES (1, 'B')",
        "code_tables: [institution]");
    addPeer(
        "c",
        """
        CREATE TABLE repository (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO repository VALUES (1, 'C'), (2, 'B');
        CREATE TABLE letter (title TEXT, holder TEXT, repository_id INTEGER REFERENCES repository)""",
        "code_tables: [repository]");
    saveDraft("a", "b");
    assertThat(saveMapping("b_to_c", rule.formatted("")).warnings())
        .singleElement()
        .asString()
        .contains("also for the rows of other peers");
    assertAccepted("b_to_c", rule.formatted("ONLY "));
  }
}
