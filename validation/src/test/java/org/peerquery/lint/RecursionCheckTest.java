package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.peerquery.model.PeerQueryException;

final class RecursionCheckTest {
  /** Writes the statements about a person under the key that the parameter makes. */
  private static final String TO_STATEMENTS =
      """
      SET KEYS BY VALUE FOR 'person';
      INSERT INTO %1$s.statement (subject_id, property, body)
      SELECT MAKE_KEY('person', %2$s), 'name', p.name FROM a.person p;
      INSERT INTO %1$s.statement (subject_id, property, body)
      SELECT MAKE_KEY('person', %2$s), 'gnd', p.gnd FROM a.person p;
      INSERT INTO %1$s.statement (subject_id, property, body)
      SELECT MAKE_KEY('person', %2$s), 'wrote', l.title FROM a.letter l JOIN a.person p ON p.gnd = l.gnd;
      """;

  private static final String FROM_STATEMENTS =
      """
      INSERT INTO a.person (name, gnd) SELECT s.body, g.body
      FROM %1$s s JOIN %2$s g ON g.subject_id = s.subject_id WHERE s.property = 'name' AND g.property = 'gnd';
      INSERT INTO a.letter (title, gnd) SELECT s.body, g.body
      FROM %1$s s JOIN %2$s g ON g.subject_id = s.subject_id WHERE s.property = 'wrote' AND g.property = 'gnd';
      """;

  private final TestGraph graph =
      new TestGraph()
          .addPeers("a", "person: gnd, name", "letter: title, gnd")
          .addPeers("b c", "statement: subject_id statement, property, body");

  private static String formatReverseMapping(String peer) {
    return FROM_STATEMENTS.formatted(peer + ".statement", peer + ".statement");
  }

  private void loadRecursion() {
    graph.loadMapping(TO_STATEMENTS.formatted("b", "p.name"));
    graph.loadMapping(formatReverseMapping("b"));
  }

  @Test
  void reportsALoadedCycleWithRowsThatNeedEachRound() {
    loadRecursion();
    assertThat(graph.checkNetwork())
        .filteredOn(finding -> finding.kind() == Finding.Kind.RECURSIVE_CYCLE)
        .singleElement()
        .extracting(Finding::message)
        .asString()
        .contains(
            "mapping 'a_to_b': recursive_cycle",
            "a_to_b, b_to_a",
            "if peer 'a' stores person (gnd, name) = (",
            "round 4",
            "FROM ONLY");
  }

  @Test
  void refusesTheMappingThatClosesTheCycle() {
    graph.saveMapping(TO_STATEMENTS.formatted("b", "p.name"));
    assertThatThrownBy(() -> graph.saveMapping(formatReverseMapping("b")))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageContainingAll("mapping 'b_to_a': recursive_cycle", "b_to_a, a_to_b", "Example");
  }

  @Test
  void refusesAnEditThatMakesACycleRecursive() {
    graph.saveMapping(TO_STATEMENTS.formatted("b", "p.*"));
    graph.saveMapping(formatReverseMapping("b"));
    assertThatThrownBy(() -> graph.saveMapping(TO_STATEMENTS.formatted("b", "p.name")))
        .hasMessageContaining("mapping 'a_to_b': recursive_cycle");
  }

  @Test
  void acceptsTheRemedy() {
    graph.saveMapping(TO_STATEMENTS.formatted("b", "p.name"));
    graph.saveMapping(FROM_STATEMENTS.formatted("ONLY b.statement", "b.statement"));
    assertThat(graph.checkNetwork())
        .extracting(Finding::kind)
        .doesNotContain(Finding.Kind.RECURSIVE_CYCLE);
  }

  @Test
  void refusesNothingForACycleThatThePreviousVersionHad() {
    loadRecursion();
    graph.saveMapping(formatReverseMapping("b").replace("'wrote'", "'wrote' AND s.body <> ''"));
    graph.saveMapping(TO_STATEMENTS.formatted("c", "p.*"));
    graph.saveMapping(formatReverseMapping("c"));
    assertThatThrownBy(() -> graph.saveMapping(TO_STATEMENTS.formatted("c", "p.name")))
        .hasMessageContaining("mapping 'a_to_c': recursive_cycle");
  }
}
