package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.lint.LossRanker.MappingLoss;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;

class ColumnLossTest {
  private final TestGraph graph =
      new TestGraph().addPeers("a b c d", "letter: id, title, sender, kind");

  private static String formatCopy(String source, String target, String columns) {
    return "INSERT INTO %s.letter (id, %s) SELECT MAKE_KEY('l', l.id), %2$s FROM %s.letter l"
        .formatted(target, columns, source);
  }

  private ColumnReach.Entry followColumn(String peer, String column) {
    return ColumnReach.describeMember(graph.getGraph(), peer).columns().stream()
        .filter(entry -> entry.column().equals(column))
        .findAny()
        .orElseThrow();
  }

  private LossRanker.Report rankMappings() {
    return LossRanker.rankMappings(graph.getGraph(), Deadline.afterMillis(600_000));
  }

  @Test
  void namesTheMappingThatLosesAColumnOrItsRows() {
    graph.loadMapping(formatCopy("a", "b", "title, sender"));
    graph.loadMapping(formatCopy("b", "c", "title"));
    graph.loadMapping(formatCopy("b", "d", "title, sender") + " WHERE l.kind = 'letter'");
    assertThat(followColumn("a", "sender").reached())
        .isEqualTo(Map.of("b", List.of("letter.sender")));
    assertThat(followColumn("a", "sender").lostAt())
        .containsExactly(
            new ColumnReach.Loss("b_to_c", "c", "no rule copies b.letter.sender"),
            new ColumnReach.Loss(
                "b_to_d", "d", "the rule on line 1 needs a value in b.letter.kind"));
    assertThat(followColumn("a", "kind").reached()).isEmpty();
    assertThat(followColumn("b", "sender").reached()).containsOnlyKeys("d");
    graph.setDefault("b", new ColumnId(0, 3), "letter");
    assertThat(followColumn("a", "sender").reached()).containsOnlyKeys("b", "d");
    assertThatThrownBy(() -> followColumn("nobody", "title")).hasMessageContaining("'nobody'");
  }

  @Test
  void keyFromAPrimaryKeyLinksRowsThatArriveWithoutOne() {
    graph.addPeers("c", "letter: id, title", "party: letter_id letter, name");
    graph.loadMapping("INSERT INTO b.letter (title, sender) SELECT title, sender FROM a.letter");
    graph.loadMapping(
        formatCopy("b", "c", "title")
            + ";INSERT INTO c.party (letter_id, name) SELECT MAKE_KEY('l', id), sender FROM b.letter");
    graph.loadMapping(
        "INSERT INTO d.letter (title) SELECT l.title FROM c.letter l JOIN c.party p ON p.letter_id = l.id");
    assertThat(followColumn("a", "title").reached()).containsOnlyKeys("b", "c", "d");
  }

  @Test
  void keepsTheAttributesOfAnAttributeValueTableApart() {
    graph.addPeers("b", "field: id, attribute, content");
    graph.loadMapping(
        """
        INSERT INTO b.field (attribute, content) SELECT 'title', title FROM a.letter;
        INSERT INTO b.field (attribute, content) SELECT 'sender', sender FROM a.letter""");
    graph.loadMapping(
        "INSERT INTO c.letter (title) SELECT content FROM b.field WHERE attribute = 'title'");
    assertThat(followColumn("a", "title").reached()).containsEntry("c", List.of("letter.title"));
    assertThat(followColumn("a", "sender").reached()).containsOnlyKeys("b");
    graph.loadMapping(
        "INSERT INTO b.field (attribute, content) SELECT CASE kind WHEN 'x' THEN 'sender' END, sender FROM d.letter");
    assertThat(followColumn("d", "sender").reached()).containsOnlyKeys("b");
  }

  @Test
  @ExpectedToFail("the model compares no keys, so all rows of b.person count as senders")
  void addresseeDoesNotArriveWithTheSendersOfItsTable() {
    graph.addPeers("a", "letter: id, sender, addressee");
    graph.addPeers("b", "letter: id, sender_id person, addressee_id person", "person: id, name");
    graph.loadMapping(
        """
        INSERT INTO b.letter (sender_id, addressee_id) SELECT MAKE_KEY('s', id), MAKE_KEY('a', id) FROM a.letter;
        INSERT INTO b.person (id, name) SELECT MAKE_KEY('s', id), sender FROM a.letter;
        INSERT INTO b.person (id, name) SELECT MAKE_KEY('a', id), addressee FROM a.letter""");
    graph.loadMapping(
        "INSERT INTO c.letter (sender) SELECT p.name FROM b.letter l JOIN b.person p ON p.id = l.sender_id");
    assertThat(followColumn("a", "addressee").reached()).containsOnlyKeys("b");
  }

  @Test
  void warnsIfTheNextMappingDropsAllRowsOfThisOne() {
    graph.loadMapping(formatCopy("d", "b", "title, kind"));
    graph.loadMapping(formatCopy("b", "c", "title") + " WHERE l.kind = 'letter'");
    assertThat(graph.saveMapping(formatCopy("a", "b", "title")))
        .singleElement()
        .asString()
        .contains("mapping 'a_to_b'", "reach c.letter", "'b_to_c'", "a value in b.letter.kind");
    String withKind = "INSERT INTO b.letter (title, kind) SELECT title, '%s' FROM a.letter";
    assertThat(graph.saveMapping(withKind.formatted("photograph")))
        .singleElement()
        .asString()
        .contains("filters out the codes in b.letter");
    assertThat(graph.saveMapping(withKind.formatted("letter"))).isEmpty();
    assertThat(graph.saveMapping("-- accept: blocked_relay\n" + formatCopy("a", "b", "title")))
        .isEmpty();
  }

  @Test
  void warnsIfOnlyOneOfTwoMappingsMovesToAnotherColumn() {
    graph.addPeers("d e f", "item: old_name, new_name");
    String incoming = "INSERT INTO e.item (%s) SELECT old_name FROM d.item";
    String outgoing = "INSERT INTO f.item (old_name) SELECT %s FROM e.item";
    String both = "INSERT INTO e.item (old_name, new_name) SELECT old_name, old_name FROM d.item";
    graph.loadMapping(incoming.formatted("old_name"));
    graph.loadMapping(outgoing.formatted("old_name"));
    assertThat(graph.saveMapping(outgoing.formatted("new_name")))
        .singleElement()
        .asString()
        .contains("lose f.item.old_name", "fills e.item.new_name");
    assertThat(graph.saveMapping(both)).isEmpty();
    assertThat(graph.saveMapping(outgoing.formatted("old_name"))).isEmpty();
    assertThat(graph.saveMapping(incoming.formatted("new_name")))
        .singleElement()
        .asString()
        .contains("lose f.item.old_name", "fills e.item.old_name");
  }

  @Test
  void eachKindOfRepairAddsTheStatedGain() {
    String columns = "title, sender";
    graph.addPeers("e f", "letter: id, title, sender").addPeers("a d", "letter: id, title, sender");
    graph.loadMapping(formatCopy("a", "b", columns));
    graph.loadMapping(formatCopy("b", "c", columns) + " WHERE l.kind <> 'private'");
    graph.loadMapping(formatCopy("c", "d", "title"));
    graph.loadMapping(formatCopy("d", "c", columns));
    graph.loadMapping(formatCopy("d", "e", columns).replace("FROM", "FROM ONLY"));
    graph.loadMapping(formatCopy("e", "f", columns));
    Map<String, String> repairs =
        Map.of(
            "b_to_c", formatCopy("b", "c", columns + ", kind"),
            "c_to_d", formatCopy("c", "d", columns),
            "d_to_e", formatCopy("d", "e", columns));
    assertThat(rankMappings().mappings().stream().flatMap(loss -> loss.repairs().stream()))
        .containsExactly(
            "pass on the rows that are dropped because the rule on line 1 needs a value in b.letter.kind",
            "copy b.letter.kind to c.letter.kind (a guess from their names)",
            "add a copy of the rule on line 1 without ONLY",
            "copy c.letter.sender to d.letter.sender (mapping 'd_to_c' pairs them)");
    for (int round = 0; round < repairs.size(); round++) {
      LossRanker.Report before = rankMappings();
      MappingLoss best = before.mappings().getFirst();
      graph.loadMapping(repairs.getOrDefault(best.mapping(), ""));
      assertThat(rankMappings().arrivalCount()).isEqualTo(before.arrivalCount() + best.gain());
    }
    assertThat(rankMappings().mappings()).isEmpty();
  }

  @Test
  void countsExactlyBeyondOneGroupOfMembersAndOneLaneOfColumns() {
    int memberCount = 70;
    String columns =
        IntStream.range(0, 40).mapToObj(index -> "c" + index).collect(Collectors.joining(", "));
    IntStream.range(0, memberCount)
        .forEach(index -> graph.addPeers("p" + index, "letter: id, " + columns));
    for (int index = 1; index < memberCount; index++) {
      String copied = index == 30 ? columns.replace(", c39", "") : columns;
      graph.loadMapping(formatCopy("p" + (index - 1), "p" + index, copied));
    }
    LossRanker.Report report = rankMappings();
    assertThat(report.arrivalCount()).isEqualTo(40 * memberCount * (memberCount - 1) / 2 - 30 * 40);
    assertThat(report.mappings())
        .extracting(
            loss -> List.of(loss.mapping(), loss.gain(), loss.sourceCount(), loss.askerCount()))
        .containsExactly(List.of("p29_to_p30", 30L * 40, 30, 40));
    assertThatThrownBy(() -> LossRanker.rankMappings(graph.getGraph(), Deadline.afterMillis(0)))
        .hasMessageContaining("deadline");
  }

  @Test
  @ExpectedToFail("ColumnReach ignores the inputs of MAKE_KEY")
  void namesTheMappingWhoseNullKeyUnlinksAColumn() {
    graph.addPeers("a b", "letter: title, sender, letter_id integer");
    graph.addPeers("c", "document: id, title", "creator: document_id document, name");
    graph.loadMapping("INSERT INTO b.letter (title, sender) SELECT title, sender FROM a.letter");
    graph.loadMapping(
        """
        INSERT INTO c.document (id, title) SELECT MAKE_KEY('l', letter_id), title FROM b.letter;
        INSERT INTO c.creator (document_id, name) SELECT MAKE_KEY('l', letter_id), sender FROM b.letter""");
    assertThat(followColumn("a", "sender").lostAt())
        .extracting(ColumnReach.Loss::mapping)
        .contains("b_to_c");
  }

  @Test
  @ExpectedToFail("ColumnRepair reports a lost column only if it can guess the target column")
  void ranksALostColumnWithoutAGuessedTarget() {
    graph.addPeers("a", "letter: id, title, subject");
    graph.addPeers("b", "letter: id, title, field_7");
    graph.loadMapping("INSERT INTO b.letter (title, field_7) SELECT title, NULL FROM a.letter");
    graph.loadMapping(formatCopy("c", "d", "title, kind"));
    assertThat(rankMappings().mappings()).extracting(MappingLoss::mapping).contains("a_to_b");
  }

  @Test
  @ExpectedToFail("ColumnReach reads only the mappings that are in force")
  void namesTheBrokenMappingThatLosesAColumn() {
    BrokenMapping broken = new BrokenMapping("a_to_b", "a", "b", "letter.heading does not exist");
    MappingGraph version =
        new MappingGraph(
            1,
            graph.getGraph().layouts(),
            new TreeMap<>(),
            new TreeMap<>(Map.of(broken.name(), broken)));
    assertThat(ColumnReach.describeMember(version, "a").columns().getFirst().lostAt())
        .extracting(ColumnReach.Loss::mapping)
        .containsExactly("a_to_b");
  }

  /** 30 repairs gain 101 arrivals each, and that of wide_source_to_wide_target gains 120. */
  @Test
  @ExpectedToFail("above 256 members, only the 30 mappings with the best estimates are counted")
  void ranksTheBestRepairFirstAbove256Members() {
    graph.addPeers("p0", "letter: id, title, sender");
    for (int index = 1; index <= 100; index++) {
      graph.addPeers("p" + index, "letter: id, title, sender");
      graph.loadMapping(formatCopy("p" + (index - 1), "p" + index, "title, sender"));
    }
    for (int index = 0; index < 30; index++) {
      graph.addPeers("source" + index, "letter: id, title, sender");
      graph.loadMapping(formatCopy("source" + index, "p0", "title"));
    }
    String columns =
        IntStream.range(0, 120).mapToObj(index -> "c" + index).collect(Collectors.joining(", "));
    graph.addPeers("wide_source wide_target", "letter: id, title, " + columns);
    graph.loadMapping(formatCopy("wide_source", "wide_target", "title"));
    for (int index = graph.getGraph().layouts().size(); index < 257; index++) {
      graph.addPeers("unmapped" + index, "letter: id, title");
    }
    assertThat(rankMappings().mappings().getFirst().mapping())
        .isEqualTo("wide_source_to_wide_target");
  }
}
