package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.QueryKind;
import org.peerquery.generate.Workload;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.sql.QueryParser;

/** When the default planner replaces the searches of one asker by a wide one. */
final class WideSearchTest {
  private static final int ASKER = 1;
  private static final int QUERY_COUNT = 60;

  private final GeneratedNetwork network = new GeneratedNetwork(NetworkSpec.createDefault(1, 80));
  private MappingGraph graph = network.createGraph();
  private final Workload workload = new Workload(network, 1);
  private Planner planner = new Planner();

  @Test
  void mostNewShapesAreProjectedOnceABackgroundSearchCanRun() {
    // This scheduler drops each background search.
    assertThat(countProjectedPlans(SearchScheduler.IMMEDIATE)).isZero();
    assertThat(countProjectedPlans(SearchScheduler.SYNCHRONOUS)).isGreaterThan(QUERY_COUNT / 2);
  }

  @Test
  void mostShapesOfAPreparedAskerAreProjectedFromItsFirstQueryOn() {
    planner.prepareAsker(graph, network.getPeerNames().get(ASKER));

    assertThat(countProjectedPlans(SearchScheduler.IMMEDIATE)).isGreaterThan(QUERY_COUNT * 9 / 10);
  }

  @Test
  void preparedPlanServesBesideABrokenMappingAndAfterItsRepair() {
    planner.prepareAsker(graph, network.getPeerNames().get(ASKER));
    MappingGraph intact = graph;
    MappingGraph broken = intact.breakMapping(intact.mappings().lastKey(), "unknown column");

    for (MappingGraph next : List.of(broken, intact)) {
      graph =
          new MappingGraph(
              graph.version() + 1, next.layouts(), next.mappings(), next.brokenMappings());

      assertThat(countProjectedPlans(SearchScheduler.IMMEDIATE))
          .isGreaterThan(QUERY_COUNT * 9 / 10);
    }
  }

  @Test
  void askerIsNotPreparedWithoutMemoryForItsPlan() {
    planner = new Planner(/* heapBytes= */ 0);
    planner.prepareAsker(graph, network.getPeerNames().get(ASKER));

    assertThat(planner.measureMemoBytes(graph)).isLessThan(100_000);
  }

  @Test
  void frequentShapeGetsItsOwnPlanInTheBackground() {
    planner.prepareAsker(graph, network.getPeerNames().get(ASKER));
    LetterQuery query = workload.createFullQuery(ASKER, 0);

    List<Boolean> projections =
        IntStream.range(0, 12)
            .mapToObj(_ -> isProjected(planQuery(query, SearchScheduler.SYNCHRONOUS)))
            .toList();

    assertThat(projections).startsWith(true, true, true).endsWith(false, false, false);
  }

  private static boolean isProjected(QueryPlan plan) {
    return plan.goalPlans().values().stream()
        .anyMatch(each -> each.statistics().rewritingCount() == 0);
  }

  private long countProjectedPlans(SearchScheduler scheduler) {
    return IntStream.range(0, QUERY_COUNT)
        .mapToObj(
            person -> planQuery(workload.drawQuery(QueryKind.NEW_SHAPE, ASKER, person), scheduler))
        .filter(WideSearchTest::isProjected)
        .count();
  }

  private QueryPlan planQuery(LetterQuery drawn, SearchScheduler scheduler) {
    String asker = network.getPeerNames().get(ASKER);
    LetterQuery.Statement statement = drawn.formatStatement(network);
    Query query =
        new QueryParser()
            .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
    return planner.planQuery(graph, asker, query, Deadline.afterMillis(600_000), scheduler);
  }
}
