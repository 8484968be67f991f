package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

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
  private final MappingGraph graph = network.createGraph();
  private final Workload workload = new Workload(network, 1);
  private final Planner planner = new Planner();

  @Test
  void mostNewShapesAreProjectedOnceABackgroundSearchCanRun() {
    // This scheduler drops each background search.
    assertThat(countProjectedPlans(SearchScheduler.IMMEDIATE)).isZero();
    assertThat(countProjectedPlans(SearchScheduler.SYNCHRONOUS)).isGreaterThan(QUERY_COUNT / 2);
  }

  private long countProjectedPlans(SearchScheduler scheduler) {
    return IntStream.range(0, QUERY_COUNT)
        .mapToObj(
            person -> planQuery(workload.drawQuery(QueryKind.NEW_SHAPE, ASKER, person), scheduler))
        .filter(
            plan ->
                plan.goalPlans().values().stream()
                    .anyMatch(each -> each.statistics().rewritingCount() == 0))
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
