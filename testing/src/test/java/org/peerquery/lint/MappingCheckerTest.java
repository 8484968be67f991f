package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Profile;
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
  private static final String NORMALIZED_TO_FLAT =
      """
      INSERT INTO a.letter (id, title, %s) SELECT MAKE_KEY('l', l.id), l.title, s.name, r.name
      FROM n.letter l LEFT JOIN n.person s ON s.id = l.sender_id LEFT JOIN n.person r ON r.id = l.recipient_id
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
  void acceptsAnEmptyRowForARoleThatWasNotSent() {
    graph.addPeers("r", "letter: id, title", "party: id, letter_id letter, role, name");
    graph.addPeers("s", "party: letter, role, name");
    graph.saveMapping(
        """
        INSERT INTO s.party (letter, role, name)
        SELECT title, CASE p.role WHEN 'aut' THEN 'from' WHEN 'rcp' THEN 'to' END, p.name
        FROM r.letter l JOIN r.party p ON p.letter_id = l.id
        """);
    String back =
        """
        INSERT INTO r.letter (id, title) SELECT MAKE_KEY('l', p.*), letter FROM s.party p;
        INSERT INTO r.party (letter_id, role, name)
        SELECT MAKE_KEY('l', p.*), CASE role WHEN 'from' THEN 'aut' WHEN 'to' THEN 'rcp' END, name FROM s.party p;
        INSERT INTO r.party (letter_id, role, name)
        SELECT MAKE_KEY('l', p.*), CASE role WHEN 'from' THEN 'rcp' END, %s FROM s.party p
        """;
    graph.saveMapping(back.formatted("NULL"));
    assertThat(graph.checkNetwork()).extracting(Finding::mapping).doesNotContain("r_to_s");
    graph.saveMapping(back.formatted("name"));
    assertThat(graph.checkNetwork())
        .filteredOn(finding -> finding.mapping().equals("r_to_s"))
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.ROUND_TRIP);
  }

  @Test
  void warnsOfSwappedColumns() {
    copyColumns("a", "b", "sender, recipient", "sender, recipient");
    assertThat(copyColumns("b", "a", "sender, recipient", "sender, recipient")).isEmpty();
    assertThat(copyColumns("b", "a", "sender, recipient", "recipient, sender"))
        .hasSize(2)
        .anySatisfy(
            warning ->
                assertThat(warning)
                    .contains(
                        "b_to_a, a_to_b",
                        "a value of b.letter.sender returns in b.letter.recipient"));
  }

  @Test
  void warnsOfSwappedRolesInOnePersonTable() {
    graph.saveMapping(FLAT_TO_NORMALIZED);
    assertThat(graph.saveMapping(NORMALIZED_TO_FLAT.formatted("sender, recipient"))).isEmpty();
    assertThat(graph.saveMapping(NORMALIZED_TO_FLAT.formatted("recipient, sender")))
        .anySatisfy(
            warning ->
                assertThat(warning)
                    .contains(
                        "n.person.name (via letter.sender_id) returns in n.person.name (via letter.recipient_id)"));
  }

  @Test
  void warnsOfASwapThatOnlyALongerCycleShows() {
    for (String link : List.of("ab", "ba", "bc", "cb")) {
      assertThat(
              copyColumns(
                  link.substring(0, 1),
                  link.substring(1),
                  "sender, recipient",
                  "sender, recipient"))
          .isEmpty();
    }
    copyColumns("a", "c", "sender, recipient", "recipient, sender");
    assertThat(copyColumns("c", "a", "sender, recipient", "recipient, sender"))
        .isNotEmpty()
        .allSatisfy(warning -> assertThat(warning).contains("c_to_a, a_to_b, b_to_c"));
  }

  @Test
  void warnsOfValuesThatReturnChanged() {
    copyColumns("a", "b", "kind", "CASE kind WHEN 'B' THEN 'letter' WHEN 'K' THEN 'letter' END");
    assertThat(copyColumns("b", "a", "kind", "CASE kind WHEN 'letter' THEN 'B' END"))
        .singleElement()
        .asString()
        .contains("a.letter.kind = 'K' returns as 'B'");
    copyColumns("c", "d", "code", "'https://' || PARSE_TEXT('http://{}', code, 1)");
    assertThat(copyColumns("d", "c", "code", "code"))
        .singleElement()
        .asString()
        .contains("'http://value1' returns as 'https://value1'");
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
    assertThat(MappingChecker.checkNetwork(generated, Deadline.afterMillis(60_000)))
        .extracting(Finding::kind)
        .doesNotContain(
            Finding.Kind.UNBOUNDED_CYCLE,
            Finding.Kind.AMBIGUOUS_KEY,
            Finding.Kind.RECORD_KEYS,
            Finding.Kind.ROUND_TRIP);
  }

  @Test
  void findsNoMistakeInAGeneratedNetworkAndDraftsItsLinks() {
    GeneratedNetwork network =
        new GeneratedNetwork(NetworkSpec.createForSize(1, 100, Profile.SIMPLE, 10_000, 0.3));
    MappingGraph generated = network.createGraph();
    assertThat(MappingChecker.checkNetwork(generated, Deadline.afterMillis(60_000)))
        .extracting(Finding::kind)
        // A lookup table stays unfilled if the only mapping into its peer loses that field.
        .isSubsetOf(Finding.Kind.UNFILLED_LOOKUP);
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
