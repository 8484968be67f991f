package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Query;
import org.peerquery.sql.QueryParser;

final class MemoBudgetTest {
  private static final long HEAP_BYTES = 14 << 20;

  private static final long MAX_MEMO_BYTES = MemoryBudget.MEMOS.computeBytes(HEAP_BYTES);
  private static final int MAX_QUERY_COUNT = 2_000;

  private final GeneratedNetwork network = new GeneratedNetwork(NetworkSpec.createDefault(1, 30));
  private final MappingGraph graph = network.createGraph();
  private final Workload workload = new Workload(network, 1);
  private final Planner planner = new Planner(HEAP_BYTES);
  private final Planner unlimitedPlanner = new Planner();

  @Test
  void fullMemosAreEvictedInPartsUntilTheFactorsFillThem() {
    int evictionCount = 0;
    for (int queryCount = 0; queryCount < MAX_QUERY_COUNT; queryCount++) {
      long previousBytes = planner.measureMemoBytes(graph);
      LetterQuery drawn = workload.drawQuery();

      assertThat(listPeers(planner, drawn)).isEqualTo(listPeers(unlimitedPlanner, drawn));

      long memoBytes = planner.measureMemoBytes(graph);
      assertThat(memoBytes).isLessThanOrEqualTo(MAX_MEMO_BYTES);
      if (memoBytes < previousBytes / 2) {
        assertThat(memoBytes).isLessThan(MAX_MEMO_BYTES / 100);
        assertThat(evictionCount).isPositive();
        return;
      }
      evictionCount += memoBytes < previousBytes ? 1 : 0;
    }
    throw new AssertionError("the factors did not fill " + MAX_MEMO_BYTES + " bytes");
  }

  private List<String> listPeers(Planner used, LetterQuery drawn) {
    String asker = network.getPeerNames().get(drawn.asker());
    LetterQuery.Statement statement = drawn.formatStatement(network);
    Query query =
        new QueryParser()
            .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
    return used
        .planQuery(graph, asker, query, Deadline.afterMillis(120_000))
        .goalPlans()
        .values()
        .stream()
        .flatMap(plan -> plan.subqueries().stream())
        .map(PeerSubquery::peer)
        .toList();
  }
}
