package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.peerquery.keys.KeyCompiler;
import org.peerquery.keys.KeyLinks;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.sql.TestLayouts;

final class InheritedLinksTest {
  private static final int CHILD_COUNT = 9;

  private final NavigableMap<String, Layout> layouts = new TreeMap<>();
  private final NavigableMap<String, Mapping> mappings = new TreeMap<>();

  @Test
  void copiesThatOmitTablesShareTheirLinks() {
    MappingGraph graph = createCopies(_ -> "unit_code");
    assertThat(countNodes(graph)).isLessThan(10);
    assertThat(planTitles(graph).unplanned()).isEmpty();
  }

  @Test
  void mappingThatOmitsAKeyedTableAddsNoNode() {
    Layout layout = TestLayouts.parseKeyedLayout("unit: code key, title", "person: gnd key, name");
    List.of("a", "b", "c").forEach(peer -> layouts.put(peer, layout));
    addMapping("INSERT INTO b.unit SELECT * FROM a.unit;");
    addMapping(
        "INSERT INTO b.unit SELECT * FROM c.unit; INSERT INTO b.person SELECT * FROM c.person;");
    assertThat(countNodes(new MappingGraph(1, layouts, mappings, new TreeMap<>()))).isEqualTo(3);
  }

  @Test
  void tooManyCombinationsOfLinksGiveAPartialPlan() {
    MappingGraph graph = createCopies(index -> "code" + index);
    assertThat(countNodes(graph)).isLessThan(80);
    GoalPlan plan = planTitles(graph);
    assertThat(plan.subqueries()).extracting(PeerSubquery::peer).contains("a", "b", "flat");
    assertThat(plan.unplanned()).extracting(GoalPlan.UnplannedPeer::peer).contains("flat");
    assertThat(plan.warnings()).isNotEmpty().allMatch(text -> text.contains("'references'"));
  }

  @Test
  void unfilledColumnOfAnotherNameTakesNoLinkFromACopy() {
    Layout layout =
        TestLayouts.parseKeyedLayout(
            "unit: code scoped, title", "writer: code, name", "cowriter: mark, name");
    List.of("a", "b", "c").forEach(peer -> layouts.put(peer, layout));
    Mapping split =
        addMapping(
            "INSERT INTO b.unit SELECT * FROM a.unit; INSERT INTO b.writer SELECT * FROM a.unit;");
    Mapping copy =
        addMapping(
            """
        INSERT INTO c.unit SELECT * FROM b.unit;
        INSERT INTO c.writer SELECT * FROM b.writer;
        INSERT INTO c.writer SELECT * FROM b.cowriter;
        """);
    assertThat(
            KeyCompiler.computeTargetLinks(copy, layout, KeyLinks.of(split, layout), layout)
                .getColumns())
        .contains(new ColumnId(1, 0));
  }

  @Test
  void repairedPlanOfAnAskerWithTwoNodesHasTheExclusionsOfANewPlan() {
    Layout layout = TestLayouts.parseKeyedLayout("unit: code key, title", "part: unit_code, v");
    List.of("a", "b", "c", "d", "e", "f").forEach(peer -> layouts.put(peer, layout));
    addMapping("INSERT INTO b.unit SELECT * FROM a.unit;");
    addMapping("INSERT INTO b.unit SELECT * FROM c.unit; INSERT INTO b.part SELECT * FROM c.unit;");
    addMapping("INSERT INTO a.part SELECT * FROM d.part;");
    addMapping("INSERT INTO c.part SELECT * FROM e.part;");
    MappingGraph graph = new MappingGraph(1, layouts, new TreeMap<>(mappings), new TreeMap<>());
    addMapping("INSERT INTO b.unit SELECT * FROM f.unit;");
    MappingGraph edited = new MappingGraph(2, layouts, mappings, new TreeMap<>());
    assertThat(countNodes(graph)).isEqualTo(layouts.size() + 1);
    Planner planner = new Planner();
    List<Exclusion> earlier = planTitles(planner, graph).exclusions().get();

    List<Exclusion> repaired = planTitles(planner, edited).exclusions().get();

    assertThat(repaired)
        .isEqualTo(planTitles(new Planner(), edited).exclusions().get())
        .isSubsetOf(earlier)
        .flatExtracting(Exclusion::peers)
        .containsExactly("d", "e");
  }

  /** Returns a cycle of table-by-table copies, of which each omits another child table. */
  private MappingGraph createCopies(IntFunction<String> getColumnName) {
    List<String> tables = new ArrayList<>(List.of("unit: code key, title"));
    StringBuilder split = new StringBuilder("INSERT INTO a.unit SELECT * FROM flat.letter;");
    for (int index = 0; index < CHILD_COUNT; index++) {
      tables.add("part%d: %s, v".formatted(index, getColumnName.apply(index)));
      split.append("INSERT INTO a.part%d SELECT * FROM flat.letter;".formatted(index));
    }
    Layout layout = TestLayouts.parseKeyedLayout(tables.toArray(String[]::new));
    layouts.put("a", layout);
    layouts.put("b", layout);
    layouts.put("flat", TestLayouts.parseLayout("letter: shelfmark, title"));
    addMapping(split.toString());
    for (int omitted = 0; omitted < CHILD_COUNT; omitted++) {
      String rule =
          omitted % 2 == 0
              ? "INSERT INTO b.{} SELECT * FROM a.{};"
              : "INSERT INTO a.{} SELECT * FROM b.{};";
      StringBuilder copy = new StringBuilder(rule.replace("{}", "unit"));
      for (int index = 0; index < CHILD_COUNT; index++) {
        copy.append(index == omitted ? "" : rule.replace("{}", "part" + index));
      }
      addMapping(copy.toString());
    }
    return new MappingGraph(1, layouts, mappings, new TreeMap<>());
  }

  private Mapping addMapping(String sql) {
    Mapping mapping = MappingParser.parseMapping("m" + mappings.size(), sql, layouts::get);
    mappings.put(mapping.name(), mapping);
    return mapping;
  }

  private static int countNodes(MappingGraph graph) {
    return new CompiledGraphCache(_ -> {}).compileGraph(graph).getNodeCount();
  }

  private static GoalPlan planTitles(MappingGraph graph) {
    return planTitles(new Planner(), graph).goalPlans().values().iterator().next();
  }

  private static QueryPlan planTitles(Planner planner, MappingGraph graph) {
    Query query =
        new QueryParser()
            .parseQuery("SELECT title FROM unit", List.of(), "b", graph.getLayout("b"));
    return planner.planQuery(graph, "b", query, Deadline.afterMillis(120_000));
  }
}
