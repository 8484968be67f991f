package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.sql.TestLayouts;

final class KeyCheckTest {
  private static final String SPLIT_BY_SHELFMARK =
      """
      INSERT INTO n.item (id, title) SELECT MAKE_KEY('item', mark), title FROM a.letter %s;
      INSERT INTO n.writer (item_id, name) SELECT MAKE_KEY('item', mark), sender FROM a.letter
      """;
  private static final String AMBIGUOUS = SPLIT_BY_SHELFMARK.formatted("WHERE place = 'Jena'");
  private static final String BOX_RULE =
      "INSERT INTO q.box SELECT MAKE_KEY('box', l.box), l.box FROM p.letter l";

  private final TestGraph graph =
      new TestGraph()
          .addPeers("a b", "letter: id, mark, title, sender, place")
          .addPeers("n", "item: id, title", "writer: item_id item, name");

  @Test
  void refusesAnAmbiguousKeyUntilTheMappingDecides() {
    assertThatThrownBy(() -> graph.saveMapping(AMBIGUOUS))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageContainingAll(
            "line 1",
            "ambiguous_key",
            "key 'item'",
            "SET KEYS BY ROW;",
            "SET KEYS BY VALUE FOR 'item';")
        .hasMessageNotContaining("SET KEYS BY VALUE;");
    assertThat(graph.saveMapping("SET KEYS BY VALUE FOR 'item';" + AMBIGUOUS)).isEmpty();
    assertThat(graph.saveMapping("SET KEYS BY ROW;" + AMBIGUOUS)).isEmpty();
    assertThat(graph.saveMapping("SET KEYS BY VALUE;" + AMBIGUOUS)).isEmpty();
    assertThat(graph.checkNetwork()).isEmpty();
  }

  @Test
  void refusesAKeyFromJoinedTablesUntilTheMappingDecides() {
    String rules = addFondsPeer("f.code, l.box");
    assertThatThrownBy(() -> graph.saveMapping(rules)).hasMessageContaining("ambiguous_key");
    assertThat(graph.saveMapping("SET KEYS BY ROW;" + rules)).isEmpty();
    assertThat(graph.saveMapping("SET KEYS BY VALUE;" + rules)).isEmpty();
  }

  /** Returns a mapping from the new peer that makes its key from {@code keyArguments}. */
  private String addFondsPeer(String keyArguments) {
    graph.addPeers("p", "fonds: id, code", "letter: id, fonds_id fonds, box, title, sender");
    return """
        INSERT INTO n.item (id, title) SELECT MAKE_KEY('item', %1$s), l.title FROM %2$s;
        INSERT INTO n.writer (item_id, name) SELECT MAKE_KEY('item', %1$s), l.sender FROM %2$s
        """
        .formatted(keyArguments, "p.letter l JOIN p.fonds f ON f.id = l.fonds_id");
  }

  @Test
  void refusesAKeyThatAloneLinksColumnsOfJoinedRows() {
    String rules = addBoxPeers();
    assertThatThrownBy(() -> graph.saveMapping(rules)).hasMessageContaining("ambiguous_key");
    assertThat(graph.saveMapping("SET KEYS BY ROW;" + rules)).isEmpty();
    assertThat(graph.saveMapping("SET KEYS BY VALUE;" + rules)).isEmpty();
  }

  @Test
  void refusesAKeyThatAloneLinksAColumnOfItsRowToAJoinedOne() {
    graph.addPeers("p", "letter: id, box, title", "sender: letter_id letter, name");
    String rules =
        """
        INSERT INTO n.writer SELECT MAKE_KEY('item', l.box), l.title FROM p.letter l;
        INSERT INTO n.writer SELECT MAKE_KEY('item', l.box), s.name
        FROM p.letter l JOIN p.sender s ON s.letter_id = l.id;
        """;
    assertThatThrownBy(() -> graph.saveMapping(rules)).hasMessageContaining("ambiguous_key");
    assertThat(graph.saveMapping("SET KEYS BY ROW;" + rules)).isEmpty();
  }

  @Test
  void acceptsAKeyWhoseValueHasARowOfItsOwnOnceTheMappingDecides() {
    String rules = addBoxPeers() + BOX_RULE;
    assertThatThrownBy(() -> graph.saveMapping(rules)).hasMessageContaining("ambiguous_key");
    assertThat(graph.saveMapping("SET KEYS BY VALUE FOR 'box';" + rules)).isEmpty();
    assertThat(graph.saveMapping("SET KEYS BY ROW;" + rules)).isEmpty();
  }

  @Test
  void refusesAKeyThatLinksJoinedRowsToALetterWithOnlyItsBox() {
    String rules = addBoxPeers() + BOX_RULE.replace("q.box", "q.letter");
    graph.addPeers(
        "q", "letter: id, box", "sender: letter_id letter, name", "note: letter_id letter, body");
    assertThatThrownBy(() -> graph.saveMapping(rules)).hasMessageContaining("ambiguous_key");
  }

  /** Returns a mapping between the new peers whose two rules write columns of joined tables. */
  private String addBoxPeers() {
    graph.addPeers(
        "p", "letter: id, box", "sender: letter_id letter, name", "note: letter_id letter, body");
    graph.addPeers("q", "box: id, code", "sender: box_id box, name", "note: box_id box, body");
    return """
        INSERT INTO q.sender SELECT MAKE_KEY('box', l.box), s.name
        FROM p.letter l JOIN p.sender s ON s.letter_id = l.id;
        INSERT INTO q.note SELECT MAKE_KEY('box', l.box), n.body
        FROM p.letter l JOIN p.note n ON n.letter_id = l.id;
        """;
  }

  @Test
  void acceptsAKeyFromJoinedTablesThatHasAPrimaryKey() {
    assertThat(graph.saveMapping(addFondsPeer("f.code, l.id"))).isEmpty();
  }

  @Test
  void acceptsALoadedAmbiguousKeyOnlyInUnchangedRules() {
    // The refused mapping stays in the test graph, as one that was loaded without this check.
    assertThatThrownBy(() -> graph.saveMapping(AMBIGUOUS)).hasMessageContaining("ambiguous_key");
    assertThat(graph.saveMapping(AMBIGUOUS)).isEmpty();
    assertThat(graph.checkNetwork())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.AMBIGUOUS_KEY);
    assertThatThrownBy(() -> graph.saveMapping(AMBIGUOUS.replace("Jena", "Gotha")))
        .hasMessageContaining("key 'item'");
  }

  @Test
  void namesMappingsWhoseSharedKeysStandForRows() {
    assertThat(graph.saveMapping(SPLIT_BY_SHELFMARK.formatted(""))).isEmpty();
    assertThat(graph.checkNetwork()).isEmpty();
    assertThat(graph.checkUpgradedNetwork())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.RECORD_KEYS);
    graph.saveMapping("SET KEYS BY ROW;" + SPLIT_BY_SHELFMARK.formatted(""));
    assertThat(graph.checkUpgradedNetwork()).isEmpty();
  }

  @Test
  void namesAKeyFromAPrimaryKeyOnlyIfDerivedRowsCanShareIt() {
    graph.saveMapping(SPLIT_BY_SHELFMARK.formatted("").replace("mark", "id"));
    String titles =
        "INSERT INTO a.letter (id, title) SELECT MAKE_KEY('l', id), title FROM b.letter;";
    graph.saveMapping(titles);
    assertThat(graph.checkUpgradedNetwork()).isEmpty();
    graph.saveMapping(titles + titles.replace("title", "sender"));
    assertThat(graph.checkUpgradedNetwork()).extracting(Finding::mapping).containsExactly("a_to_n");
  }

  @Test
  void refusesAnIneffectiveByRowAlthoughThePreviousVersionWasAmbiguous() {
    String rules =
        SPLIT_BY_SHELFMARK.formatted("")
            + "; INSERT INTO n.writer (item_id) SELECT MAKE_KEY('item', place) FROM a.letter";
    graph.loadMapping(rules);
    assertThatThrownBy(() -> graph.saveMapping("SET KEYS BY ROW;" + rules))
        .hasMessageContaining("SET KEYS BY ROW cannot apply");
    assertThat(graph.checkNetwork())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.AMBIGUOUS_KEY);
  }

  @Test
  void warnsOfARuleThatGivesLettersTheRecordOfTheirSender() {
    graph.addPeers("p", "person: id, name", "letter: id, title, sender_id person");
    graph.addPeers("f", "letters: id, title, sender");
    String rule =
        "INSERT INTO f.letters (title, sender) SELECT l.title, s.name FROM %s ON l.sender_id = s.id";
    assertThat(graph.saveMapping(rule.formatted("p.person s JOIN p.letter l")))
        .singleElement()
        .asString()
        .contains("shared_record", "p.person", "p.letter");
    assertThat(graph.saveMapping(rule.formatted("p.letter l JOIN p.person s"))).isEmpty();
    assertThat(
            graph.saveMapping(
                "INSERT INTO a.letter (title, sender) SELECT i.title, w.name FROM n.item i JOIN n.writer w ON w.item_id = i.id"))
        .isEmpty();
  }

  @Test
  void warnsOfALinkTableBetweenTheFirstTableAndTheLetters() {
    graph
        .addPeers("p", "person: id, name", "author: l letter, p person", "letter: id, title")
        .addPeers("f", "letters: id, title, sender");
    assertThat(
            graph.saveMapping(
                """
                INSERT INTO f.letters (title, sender) SELECT l.title, s.name
                FROM p.person s, p.author a, p.letter l WHERE a.l = l.id AND a.p = s.id"""))
        .singleElement()
        .asString()
        .contains("shared_record", "p.person", "p.letter");
  }

  @Test
  void warnsOfAKeyWhoseFirstArgumentGivesLettersTheRecordOfTheirFonds() {
    graph.addPeers("p", "fonds: id, code", "letter: id, fonds_id fonds, title");
    String rule =
        "INSERT INTO n.item SELECT MAKE_KEY('l', %s), l.title FROM p.letter l JOIN p.fonds f ON f.id = l.fonds_id";
    assertThat(graph.saveMapping(rule.formatted("f.id, l.id")))
        .singleElement()
        .asString()
        .contains("shared_record", "p.fonds");
    assertThat(graph.saveMapping(rule.formatted("l.fonds_id, l.id"))).isEmpty();
  }

  @Test
  void remedyForARepeatedKeyNamesOnlyThatKeyAndThenTheCountGetsAWarning() {
    graph
        .storeRow("a", 0, 1L, "L1", "First", "Goethe", "Jena")
        .storeRow("a", 0, 2L, "L1", "First", "Voigt", "Jena")
        .addPeers("w", "item: id, title, place, mark, copy", "writer: item_id item, name");
    String rules =
        """
        INSERT INTO w.item SELECT MAKE_KEY('item', mark), title, place, mark, sender FROM a.letter;
        INSERT INTO w.writer SELECT MAKE_KEY('item', mark), sender FROM a.letter
        """;
    assertThatThrownBy(() -> graph.saveMapping(rules))
        .hasMessageContainingAll("ambiguous_key", "SET KEYS BY VALUE FOR 'item';")
        .hasMessageNotContaining("SET KEYS BY VALUE;");
    assertThat(graph.saveMapping("SET KEYS BY VALUE FOR 'item';" + rules))
        .singleElement()
        .asString()
        .contains("split_record", "records: {letter: [mark]}");
  }

  @Test
  void warnsOfAKeyFromAColumnThatAnIncomingMappingLeavesNull() {
    graph.saveMapping("INSERT INTO a.letter (title, sender) SELECT title, sender FROM b.letter");
    assertThat(graph.saveMapping(SPLIT_BY_SHELFMARK.formatted("")))
        .singleElement()
        .asString()
        .contains("blocked_relay", "key 'item'", "a.letter.mark", "b_to_a");
    assertThat(graph.saveMapping(SPLIT_BY_SHELFMARK.formatted("").replace("mark", "id"))).isEmpty();
  }

  @Test
  void warnsOfACompositeKeyThatGivesLettersTheRecordOfTheirFonds() {
    var columns = TestLayouts.parseLayout("unit: fonds, num, title").tables().getFirst().columns();
    graph
        .addPeers("p", "fonds: code key, name", "letter: id, fonds fonds.code, num, title")
        .addPeer("u", new Table("unit", columns, List.of(0, 1), List.of(), null, null));
    String rule =
        "INSERT INTO u.unit SELECT %s, l.num, l.title FROM p.letter l JOIN p.fonds f ON f.code = l.fonds";
    assertThat(graph.saveMapping(rule.formatted("f.code")))
        .singleElement()
        .asString()
        .contains("shared_record", "p.fonds");
    assertThat(graph.saveMapping(rule.formatted("l.fonds"))).isEmpty();
  }
}
