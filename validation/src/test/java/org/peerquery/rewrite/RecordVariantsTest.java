package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.TestLayouts;

final class RecordVariantsTest {
  private static final String LOOKUP =
      """
      INSERT INTO t.item (id, a, b) SELECT MAKE_KEY('k', mark), sender, place FROM s.letter;
      INSERT INTO t.part (item_id, a) SELECT MAKE_KEY('k', mark), title FROM s.letter
      """;

  private final NavigableMap<String, Layout> layouts =
      new TreeMap<>(
          Map.of(
              "s", TestLayouts.parseKeyedLayout("letter: id, mark, title, sender, place"),
              "t", TestLayouts.parseKeyedLayout("item: id, a, b", "part: item_id item, a")));

  /** Column 3 of item is its record. The lookup row has a variant for each subset of a and b. */
  @ParameterizedTest
  @CsvSource({"1, 4", "3, 8"})
  void onlyAGoalThatReadsARecordGetsTheVariantsWithIt(int column, int ruleCount) {
    Mapping mapping = MappingParser.parseMapping("m", LOOKUP, layouts::get);
    CompiledGraph graph =
        new CompiledGraphCache(_ -> {})
            .compileGraph(
                new MappingGraph(1, layouts, new TreeMap<>(Map.of("m", mapping)), new TreeMap<>()));
    Transition transition = Objects.requireNonNull(graph.getEdges().getFirst().transition());
    int[] variables = new int[column + 1];
    Arrays.setAll(variables, index -> index == column ? 0 : Atom.UNUSED);
    Atom item = new Atom(0, variables, false);
    Conjunction required =
        new Conjunction(List.of(item), List.of(), List.of(new Output(0, new Term.Variable(0))));

    assertThat(transition.selectRules(new Goal(1, 1, required, List.of())).findRules(item))
        .hasSize(ruleCount);
  }
}
