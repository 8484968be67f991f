package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.model.MappingGraph;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkData;

/**
 * The boundary cases and known issues of keys, records and defaults. No mapping here is checked as
 * by a save.
 */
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
  private static final String BOX_SHEET =
      """
      CREATE TABLE sheet (box TEXT, title TEXT, name TEXT);
      INSERT INTO sheet VALUES ('Box 7', 'A', 'a'), ('Box 7', 'B', 'b')""";

  /** Writes the rows of {@code b.party}, which refer to those of {@link #formatSplitRules}. */
  private static final String REFERRING_RULE =
      "INSERT INTO c.party SELECT MAKE_KEY('l', id), name FROM b.party;";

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

  private static String formatSplitRules(String table) {
    return """
        INSERT INTO c.unit SELECT MAKE_KEY('l', id), title FROM b.%1$s;
        INSERT INTO c.party SELECT MAKE_KEY('l', id), name FROM b.%1$s;
        """
        .formatted(table);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "item SELECT l.box, l.title, l.place, x.room FROM a.letter l JOIN a.box x ON x.code = l.box",
        "item SELECT x.code, l.title, NULL, x.room FROM a.letter l JOIN a.shelf x ON x.code = l.shelf",
        "item SELECT x.mark, l.title, l.place, x.kind FROM a.letter l JOIN a.mark x ON x.letter_id = l.id",
        "unit SELECT l.title, l.place, x.name FROM a.letter l JOIN a.unit x ON x.id = l.unit_id"
      })
  void joinedTableDoesNotTakeTheRecordOfTheLetters(String rule) {
    addPeer(
        "a",
        """
        CREATE TABLE box (code TEXT PRIMARY KEY, room TEXT);
        CREATE TABLE shelf (id INTEGER PRIMARY KEY, code TEXT UNIQUE, room TEXT);
        CREATE TABLE unit (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE letter (id INTEGER PRIMARY KEY, box TEXT REFERENCES box,
          shelf TEXT REFERENCES shelf (code), unit_id INTEGER REFERENCES unit, title TEXT, place TEXT);
        CREATE TABLE mark (letter_id INTEGER REFERENCES letter, mark TEXT, kind TEXT);
        INSERT INTO box VALUES ('7', 'Attic');
        INSERT INTO shelf VALUES (1, '7', 'Attic');
        INSERT INTO unit VALUES (1, 'Manuscripts');
        INSERT INTO letter VALUES (1, '7', '7', 1, 'A', 'Jena'), (2, '7', '7', 1, 'B', 'Jena');
        INSERT INTO mark VALUES (1, 'M1', 'new'), (1, 'O1', 'old'), (2, 'M2', 'new')""",
        "shared: [box.code, shelf.code]");
    addPeer(
        "b",
        """
        CREATE TABLE item (code TEXT PRIMARY KEY, title TEXT, place TEXT, remark TEXT);
        CREATE TABLE unit (title TEXT, place TEXT, holder TEXT)""",
        "peer_scoped: [item.code]");
    mappings.put("a_to_b", "SET KEYS BY ROW; INSERT INTO b." + rule);
    assertThat(queryValues("b", "SELECT RECORD_ID(t) FROM " + rule.split(" ", 2)[0] + " t"))
        .containsExactlyInAnyOrder("a/letter/1", "a/letter/2");
  }

  @Test
  @ExpectedToFail(
      value = "the rule has the shape of one that starts from a fonds",
      withExceptions = AssertionError.class)
  void identifierWithAsManyValuesDoesNotTakeTheRecordOfItsLetter() {
    addPeer(
        "a",
        """
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE mark (letter_id INTEGER REFERENCES letter, mark TEXT, kind TEXT);
        INSERT INTO letter VALUES (1, 'A');
        INSERT INTO mark VALUES (1, 'M1', 'new')""",
        "");
    addPeer(
        "b",
        "CREATE TABLE item (code TEXT PRIMARY KEY, title TEXT, remark TEXT)",
        "peer_scoped: [item.code]");
    mappings.put(
        "a_to_b",
        "INSERT INTO b.item SELECT x.mark, l.title, x.kind FROM a.letter l JOIN a.mark x ON x.letter_id = l.id");
    assertThat(queryValues("b", "SELECT RECORD_ID(t) FROM item t")).containsExactly("a/letter/1");
  }

  @Test
  void partOfACompositeKeyJoinsByValueBesideAForeignKeyRule() {
    addPeer(
        "b",
        """
        CREATE TABLE unit (id TEXT, language TEXT, title TEXT, name TEXT, PRIMARY KEY (id, language));
        CREATE TABLE party (id TEXT, language TEXT, name TEXT,
          FOREIGN KEY (id, language) REFERENCES unit (id, language));
        INSERT INTO unit VALUES ('1', 'de', 'A', NULL), ('1', 'en', NULL, 'a')""",
        "shared: [unit.id, unit.language]");
    addPeer("c", DOCUMENTS, "");
    mappings.put("b_to_c", formatSplitRules("unit") + REFERRING_RULE);
    assertThat(queryValues("c", TITLES_WITH_SENDERS)).containsExactly("A a");
  }

  @Test
  void substringOfAKeyJoinsByValueBesideAForeignKeyRule() {
    addPeer(
        "b",
        """
        CREATE TABLE unit (id TEXT PRIMARY KEY, title TEXT, name TEXT);
        CREATE TABLE party (id TEXT REFERENCES unit, name TEXT);
        INSERT INTO unit VALUES ('1/1', 'A', NULL), ('1/2', NULL, 'a')""",
        "shared: [unit.id]");
    addPeer("c", DOCUMENTS, "");
    mappings.put(
        "b_to_c", (formatSplitRules("unit") + REFERRING_RULE).replace("id)", "SUBSTR(id, 1, 1))"));
    assertThat(queryValues("c", TITLES_WITH_SENDERS)).containsExactly("A a");
  }

  /** Relays two letters of one box into {@code b.relayedTable}, and splits both tables. */
  private void addTwoSplitTables(String relayedTable, String rows) {
    addPeer("a", BOX_SHEET, "");
    addPeer(
        "b",
        """
        CREATE TABLE book (id TEXT PRIMARY KEY, title TEXT, name TEXT);
        CREATE TABLE unit (id TEXT PRIMARY KEY, title TEXT, name TEXT);
        CREATE TABLE party (id TEXT REFERENCES unit, name TEXT);"""
            + rows,
        "shared: [book.id, unit.id]");
    addPeer("c", DOCUMENTS, "");
    mappings.put(
        "a_to_b",
        "SET KEYS BY ROW; INSERT INTO b." + relayedTable + " SELECT box, title, name FROM a.sheet");
    mappings.put("b_to_c", formatSplitRules("book") + formatSplitRules("unit") + REFERRING_RULE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"book", "unit"})
  void labelThatSplitsTwoTablesKeepsTheRowsOfEachTogether(String relayedTable) {
    addTwoSplitTables(
        relayedTable,
        """
        INSERT INTO book VALUES ('1', 'C', 'c'), ('3', 'E', 'e');
        INSERT INTO unit VALUES ('2', 'D', 'd'), ('3', 'F', 'f');
        INSERT INTO party VALUES ('1', 'x'), ('2', 'y'), ('3', 'z')""");
    assertThat(queryValues("c", TITLES_WITH_SENDERS))
        .containsExactlyInAnyOrder(
            "A a", "B b", "C c", "C x", "D d", "D y", "E e", "E f", "E z", "F e", "F f", "F z");
  }

  @Test
  @ExpectedToFail(
      value = "a records entry declares that the rows with one value are one record",
      withExceptions = AssertionError.class)
  void lettersWithOneValueInARecordsEntryKeepTheirSenders() {
    addPeer("a", BOX_SHEET, "");
    addPeer(
        "b",
        """
        CREATE TABLE unit (id TEXT, title TEXT, name TEXT);
        CREATE TABLE party (id TEXT REFERENCES unit (id), name TEXT)""",
        "records: {unit: id}");
    addPeer("c", DOCUMENTS, "");
    mappings.put("a_to_b", "INSERT INTO b.unit SELECT box, title, name FROM a.sheet");
    mappings.put("b_to_c", formatSplitRules("unit") + REFERRING_RULE);
    assertThat(queryValues("c", TITLES_WITH_SENDERS)).containsExactlyInAnyOrder("A a", "B b");
  }

  @Test
  @ExpectedToFail(
      value = "a mapping cannot tell two parts of one letter from two letters with one id",
      withExceptions = AssertionError.class)
  void partialRowsWithOneIdAreReunitedBesideAForeignKeyRule() {
    addPeer(
        "a",
        """
        CREATE TABLE triple (item_id INTEGER, property TEXT, content TEXT);
        INSERT INTO triple VALUES (1, 'title', 'A'), (1, 'sender', 'a')""",
        "");
    addPeer("b", DOCUMENTS.replace("title TEXT", "title TEXT, name TEXT"), "");
    addPeer("c", DOCUMENTS, "");
    String rule =
        "INSERT INTO b.unit (id, %s) SELECT MAKE_KEY('l', item_id), content FROM a.triple WHERE property = '%s';";
    mappings.put("a_to_b", rule.formatted("title", "title") + rule.formatted("name", "sender"));
    mappings.put("b_to_c", formatSplitRules("unit") + REFERRING_RULE);
    assertThat(queryValues("c", TITLES_WITH_SENDERS)).containsExactly("A a");
  }

  @Test
  @ExpectedToFail(
      value = "the same rules link a person's letters and books by the person's name",
      withExceptions = AssertionError.class)
  void keyFromABoxIsAmbiguousIfItsChildRowsHaveIds() {
    String schema =
        """
        CREATE TABLE unit (id INTEGER PRIMARY KEY, box TEXT);
        CREATE TABLE title (id INTEGER PRIMARY KEY, unit_id INTEGER REFERENCES unit, content TEXT);
        CREATE TABLE party (id INTEGER PRIMARY KEY, unit_id INTEGER REFERENCES unit, content TEXT)""";
    addPeer("a", schema, "");
    addPeer("b", schema, "");
    String childRule =
        """
        INSERT INTO b.%1$s SELECT MAKE_KEY('%1$s', x.id), MAKE_KEY('l', u.box), x.content
        FROM a.unit u JOIN a.%1$s x ON x.unit_id = u.id;""";
    mappings.put(
        "a_to_b",
        "INSERT INTO b.unit SELECT MAKE_KEY('l', box), box FROM a.unit;"
            + childRule.formatted("title")
            + childRule.formatted("party"));
    MappingGraph graph =
        NetworkData.loadNetwork(
                new CaseFile("limits", null, peers, mappings, List.of()).writeNetwork(directory))
            .graph();
    assertThat(
            KeyClassifier.listAmbiguousKeys(
                graph.mappings().get("a_to_b"), graph.getLayout("a"), graph.getLayout("b")))
        .hasSize(1);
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
