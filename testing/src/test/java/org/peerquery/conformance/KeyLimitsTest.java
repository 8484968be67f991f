package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.reference.CaseFile;

/** The known issues of keys, records and defaults. No mapping here is checked as by a save. */
final class KeyLimitsTest {
  private static final String DOCUMENTS =
      """
      CREATE TABLE unit (id INTEGER PRIMARY KEY, title TEXT);
      CREATE TABLE party (id INTEGER REFERENCES unit, name TEXT)""";
  private static final String SHELVED_UNITS =
      """
      CREATE TABLE unit (id TEXT PRIMARY KEY, title TEXT);
      CREATE TABLE party (id TEXT REFERENCES unit, name TEXT);""";
  private static final String TITLES_WITH_SENDERS =
      "SELECT u.title || ' ' || p.name FROM unit u JOIN party p ON p.id = u.id";

  @TempDir Path directory;

  private final SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
  private final SortedMap<String, String> mappings = new TreeMap<>();

  private void addPeer(String name, String sql, String settings) {
    peers.put(name, new CaseFile.Peer(sql, "tables: all\n" + settings));
  }

  private List<Object> queryValues(String peer, String sql) {
    try (LocalNetwork network =
        new LocalNetwork(
            new CaseFile("limits", null, peers, mappings, List.of()).writeNetwork(directory))) {
      return network
          .executeQuery(
              peer, network.parseQuery(peer, sql, List.of()), Map.of(), ExecutionLimits.DEFAULT)
          .rows()
          .stream()
          .map(row -> row.get(0))
          .toList();
    }
  }

  @Test
  void thirdSpellingUnderTrimUnitesNoLettersOfOneBox() {
    addPeer(
        "a",
        """
        CREATE TABLE sheet (box TEXT, title TEXT, name TEXT);
        INSERT INTO sheet VALUES ('Box 7', 'A', 'a'), ('Box 7', 'B', 'b'), ('Box 7 ', 'C', 'c')""",
        "");
    addPeer("b", SHELVED_UNITS, "peer_scoped: [unit.id]");
    addPeer("c", DOCUMENTS, "");
    mappings.put(
        "a_to_b",
        """
        SET KEYS BY ROW;
        INSERT INTO b.unit SELECT box, title FROM a.sheet;
        INSERT INTO b.party SELECT box, name FROM a.sheet""");
    mappings.put(
        "b_to_c",
        """
        INSERT INTO c.unit SELECT MAKE_KEY('l', id), title FROM b.unit;
        INSERT INTO c.party SELECT MAKE_KEY('l', TRIM(id)), name FROM b.party""");
    assertThat(queryValues("c", TITLES_WITH_SENDERS))
        .contains("A a", "B b")
        .doesNotContain("A b", "B a");
  }

  @Test
  @ExpectedToFail("text is read in NFC, so no join can tell the two keys apart")
  void keysInTwoNormalFormsKeepTheirChildRows() {
    addPeer(
        "a",
        SHELVED_UNITS
            + """
            INSERT INTO unit VALUES ('M\u00fcller', 'A'), ('Mu\u0308ller', 'B');
            INSERT INTO party VALUES ('M\u00fcller', 'a'), ('Mu\u0308ller', 'b')""",
        "peer_scoped: [unit.id]");
    assertThat(queryValues("a", TITLES_WITH_SENDERS)).containsExactlyInAnyOrder("A a", "B b");
  }

  @Test
  @ExpectedToFail("only the member names its records, and a mapping's key cannot unite them")
  void letterWithARowForEachSenderCountsOnceWithoutARecordsEntry() {
    addPeer(
        "a",
        """
        CREATE TABLE sheet (letter_id INTEGER, title TEXT, name TEXT);
        INSERT INTO sheet VALUES (1, 'A', 'Goethe'), (1, 'A', 'Voigt')""",
        "");
    addPeer("b", DOCUMENTS, "");
    mappings.put(
        "a_to_b", "INSERT INTO b.unit SELECT MAKE_KEY('l', letter_id), title FROM a.sheet");
    assertThat(queryValues("b", "SELECT COUNT(*) FROM unit")).containsExactly(1L);
  }

  @Test
  @ExpectedToFail("only a save, the first load and 'network check' look for wrong defaults")
  void cycleThatAnEarlierReleaseSavedReturnsNoSuppressedRow() {
    addPeer(
        "a",
        "CREATE TABLE letter (title TEXT, suppressed INTEGER); INSERT INTO letter VALUES ('A', 1)",
        "defaults: {letter.suppressed: 0}");
    addPeer("b", "CREATE TABLE letter (title TEXT)", "");
    mappings.put("a_to_b", "INSERT INTO b.letter SELECT title FROM a.letter");
    mappings.put("b_to_a", "INSERT INTO a.letter (title) SELECT title FROM b.letter");
    assertThat(queryValues("a", "SELECT title FROM letter WHERE suppressed = 0")).isEmpty();
  }
}
