package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;

/**
 * Plans the query mix of a generated network to which one recursive cycle was added. {@code
 * -DpeerCount=} sets its size.
 */
final class RecursiveCycleCostTest {
  private static final int QUERY_COUNT = Integer.getInteger("queryCount", 12);

  /** Exceeds the version lag up to which the planner keeps a plan for repair. */
  private static final long VERSION_STEP = 1_000;

  private final GeneratedNetwork network =
      new GeneratedNetwork(NetworkSpec.createDefault(1, Integer.getInteger("peerCount", 24)));

  private long copyCount;

  private record Totals(
      long rewritingCount, long subqueryCount, Set<String> warnings, long memoBytes) {}

  @Test
  void aRecursionIsUnfoldedOnceAndNamedInTheWarning() {
    MappingGraph plainGraph = network.createGraph();
    Planner plainPlanner = new Planner();
    planQueries(plainPlanner, plainGraph);
    Totals plain = planQueries(plainPlanner, plainGraph);
    MappingGraph graph = addRecursion(plainGraph);
    Planner planner = new Planner();
    Totals first = planQueries(planner, graph);
    Totals second = planQueries(planner, graph);

    assertThat(plain.warnings()).isEmpty();
    assertThat(first.warnings())
        .isNotEmpty()
        .allSatisfy(
            warning -> assertThat(warning).contains("from_extra", "to_extra", "recursive_cycle"));
    assertThat(second).as("the same searches again, which unfold nothing").isEqualTo(first);
    assertThat(second.subqueryCount()).isGreaterThanOrEqualTo(plain.subqueryCount());
    assertThat(second.rewritingCount()).isLessThan(plain.rewritingCount() * 3 / 2);
  }

  /** Links a new peer to the widest table, whose rows it joins on two columns in turn. */
  private static MappingGraph addRecursion(MappingGraph graph) {
    String owner =
        Collections.max(
            graph.layouts().keySet(),
            Comparator.comparingInt(
                peer -> listSharedColumns(findWidestTable(graph, peer)).size()));
    Table table = findWidestTable(graph, owner);
    List<String> names = listSharedColumns(table).stream().map(Column::name).toList();
    List<String> texts =
        listSharedColumns(table).stream()
            .filter(column -> column.type() == ValueType.TEXT)
            .map(Column::name)
            .toList();
    String columns = String.join(", ", names);
    NavigableMap<String, Layout> layouts = new TreeMap<>(graph.layouts());
    layouts.put("extra", new Layout(List.of(new Table("sheet", listSharedColumns(table)))));
    String crossed =
        names.stream()
            .map(column -> (column.equals(texts.getFirst()) ? "p." : "r.") + column)
            .collect(Collectors.joining(", "));
    NavigableMap<String, Mapping> mappings = new TreeMap<>(graph.mappings());
    Map.of(
            "to_extra",
            "INSERT INTO extra.sheet (%1$s) SELECT %1$s FROM %2$s.%3$s"
                .formatted(columns, owner, table.name()),
            "from_extra",
            ("INSERT INTO %1$s.%2$s (%3$s) SELECT %4$s FROM extra.sheet p"
                    + " JOIN extra.sheet q ON q.%6$s = p.%6$s JOIN extra.sheet r ON r.%5$s = q.%5$s")
                .formatted(owner, table.name(), columns, crossed, texts.get(0), texts.get(1)))
        .forEach(
            (name, sql) -> mappings.put(name, MappingParser.parseMapping(name, sql, layouts::get)));
    return new MappingGraph(graph.version(), layouts, mappings, graph.brokenMappings());
  }

  private static Table findWidestTable(MappingGraph graph, String peer) {
    return Collections.max(
        graph.getLayout(peer).tables(),
        Comparator.comparingInt(table -> listSharedColumns(table).size()));
  }

  private static List<Column> listSharedColumns(Table table) {
    return table.columns().stream()
        .filter(column -> !column.local())
        .map(column -> new Column(column.name(), column.type(), false, false, false, null))
        .toList();
  }

  /** Plans on a copy of {@code original}, which has its memos but no cached plan. */
  private Totals planQueries(Planner planner, MappingGraph original) {
    MappingGraph graph =
        new MappingGraph(
            ++copyCount * VERSION_STEP,
            original.layouts(),
            original.mappings(),
            original.brokenMappings());
    planner.prepareGraph(graph);
    Workload workload = new Workload(network, 1);
    long rewritingCount = 0;
    long subqueryCount = 0;
    Set<String> warnings = new TreeSet<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < QUERY_COUNT; index++) {
      LetterQuery drawn = workload.drawQuery();
      String asker = network.getPeerNames().get(drawn.asker());
      LetterQuery.Statement statement = drawn.formatStatement(network);
      Query query =
          new QueryParser()
              .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
      for (GoalPlan plan :
          planner
              .planQuery(graph, asker, query, Deadline.afterMillis(120_000))
              .goalPlans()
              .values()) {
        rewritingCount += plan.statistics().rewritingCount();
        subqueryCount += plan.subqueries().size();
        warnings.addAll(plan.warnings());
      }
    }
    System.out.printf(
        "%d mappings: %d rewritings, %d subqueries, %d ms%n",
        graph.mappings().size(),
        rewritingCount,
        subqueryCount,
        (System.nanoTime() - startNanos) / 1_000_000);
    return new Totals(rewritingCount, subqueryCount, warnings, planner.measureMemoBytes(graph));
  }
}
