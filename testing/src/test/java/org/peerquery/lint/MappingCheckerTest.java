package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Profile;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.MappingParser;

class MappingCheckerTest {
  private static final String FLAT_TO_NORMALIZED =
      """
      INSERT INTO n.letter (id, title, sender_id, recipient_id) SELECT MAKE_KEY('l', id), title, MAKE_KEY('s', id), MAKE_KEY('r', id) FROM a.letter;
      INSERT INTO n.person (id, name) SELECT MAKE_KEY('s', id), sender FROM a.letter UNION SELECT MAKE_KEY('r', id), recipient FROM a.letter
      """;
  private final TestGraph graph =
      new TestGraph()
          .addPeers("a b c d", "letter: id, title, sender, recipient, kind, holder, code")
          .addPeers(
              "n",
              "letter: id, title, sender_id person, recipient_id person, form_id form, code",
              "person: id, name",
              "form: id, label",
              "repository: id, code, name");

  private List<String> copyColumns(
      String source, String target, String targetColumns, String values) {
    return graph.saveMapping(
        "INSERT INTO "
            + target
            + ".letter ("
            + targetColumns
            + ") SELECT "
            + values
            + " FROM "
            + source
            + ".letter");
  }

  @Test
  void warnsOfAStampedLiteralWhicheverMappingIsSavedLast() {
    assertThat(copyColumns("b", "a", "title, holder, kind", "title, 'Archive B', 'letter'"))
        .isEmpty();
    List<String> warnings = copyColumns("c", "b", "title", "title");
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains(
            "mapping 'b_to_a', line 1", "'Archive B'", "a.letter.holder", "FROM ONLY b.letter");
    assertThat(copyColumns("b", "a", "title, holder", "title, 'Archive B'")).isEqualTo(warnings);
    assertThat(copyColumns("d", "b", "title", "title")).isEmpty();
    assertThat(
            graph.saveMapping(
                "INSERT INTO a.letter (title, holder) SELECT title, 'Archive B' FROM ONLY b.letter"))
        .isEmpty();
  }

  @Test
  void warnsOfConditionsThatShutOutOtherPeers() {
    graph.saveMapping(FLAT_TO_NORMALIZED);
    String rule = "INSERT INTO b.letter (title) SELECT l.title FROM ";
    String localFilter = "n.letter l WHERE l.form_id = 3";
    String lookupJoin = "n.letter l JOIN n.form f ON f.id = l.form_id";
    String sharedJoin = "n.letter l JOIN n.repository r ON r.code = l.code";
    assertThat(graph.saveMapping(rule + localFilter))
        .singleElement()
        .asString()
        .contains("local column n.letter.form_id");
    assertThat(graph.saveMapping(rule + lookupJoin))
        .singleElement()
        .asString()
        .contains("no incoming mapping fills n.form");
    assertThat(graph.saveMapping(rule + sharedJoin))
        .singleElement()
        .asString()
        .contains("SET JOIN SCOPE NETWORK");
    assertThat(graph.saveMapping("SET JOIN SCOPE NETWORK;" + rule + sharedJoin)).isEmpty();
    assertThat(graph.saveMapping(rule + "ONLY " + lookupJoin + " WHERE l.form_id = 3")).isEmpty();
    assertThat(graph.saveMapping(rule + lookupJoin.replace("JOIN", "LEFT JOIN"))).isEmpty();
  }

  @Test
  void warnsOfAFilterOnAColumnThatNoIncomingMappingFills() {
    String rule =
        "INSERT INTO b.letter (title) SELECT title FROM %s a.letter WHERE kind = 'letter'";
    assertThat(graph.saveMapping(rule.formatted(""))).isEmpty();
    assertThat(copyColumns("c", "a", "title", "title"))
        .singleElement()
        .asString()
        .contains("mapping 'a_to_b'", "blocked_relay", "a.letter.kind");
    assertThat(graph.saveMapping(rule.formatted("ONLY"))).isEmpty();
    copyColumns("c", "a", "title, kind", "title, kind");
    assertThat(graph.saveMapping(rule.formatted(""))).isEmpty();
  }

  @Test
  void warnsOfAmbiguousTemplates() {
    assertThat(
            copyColumns(
                "a",
                "b",
                "sender, recipient",
                "PARSE_TEXT('{} {}', sender, 1), PARSE_TEXT('{} {}', sender, 2)"))
        .singleElement()
        .asString()
        .contains("the template '{} {}'");
    assertThat(copyColumns("a", "b", "sender", "FORMAT_TEXT(' {}, {}', sender, title)")).isEmpty();
  }

  /** Its rules select attributes by the terms of code tables, and convert names on cycles. */
  @Test
  void refusesNoMappingOfAHardGeneratedNetwork() {
    MappingGraph generated = new GeneratedNetwork(NetworkSpec.createDefault(1, 40)).createGraph();
    assertThat(
            MappingChecker.checkNetwork(
                generated, RowSource.ofRows(Map.of()), Deadline.afterMillis(60_000)))
        .extracting(Finding::kind)
        .doesNotContain(
            Finding.Kind.UNBOUNDED_CYCLE, Finding.Kind.AMBIGUOUS_KEY, Finding.Kind.RECORD_KEYS);
  }

  @Test
  void findsNoMistakeInAGeneratedNetworkAndDraftsItsLinks() {
    GeneratedNetwork network =
        new GeneratedNetwork(NetworkSpec.createForSize(1, 100, Profile.SIMPLE, 10_000, 0.3));
    MappingGraph generated = network.createGraph();
    assertThat(
            MappingChecker.checkNetwork(
                generated, RowSource.ofRows(Map.of()), Deadline.afterMillis(60_000)))
        .extracting(Finding::kind)
        // A lookup table stays unfilled if the only mapping into its peer loses that field.
        .isSubsetOf(Finding.Kind.UNFILLED_LOOKUP, Finding.Kind.BLOCKED_RELAY);
    Map<String, Mapping> mappings = generated.mappings();
    for (Mapping mapping : mappings.values().stream().limit(40).toList()) {
      String draft =
          MappingDrafter.draftMapping(
              mapping.source(),
              generated.getLayout(mapping.source()),
              mapping.target(),
              generated.getLayout(mapping.target()));
      assertThat(MappingParser.parseMapping("draft", draft, generated::getLayout).rules())
          .isNotEmpty();
    }
  }
}
