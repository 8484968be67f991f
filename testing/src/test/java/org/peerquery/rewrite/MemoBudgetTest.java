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

  /** The memos in use get three quarters of their share. */
  private static final long MAX_MEMO_BYTES = MemoryBudget.MEMOS.computeBytes(HEAP_BYTES) * 3 / 4;

  private static final int MAX_QUERY_COUNT = 2_000;

  private final GeneratedNetwork network = new GeneratedNetwork(NetworkSpec.createDefault(1, 30));
  private final MappingGraph graph = network.createGraph();
  private final Workload workload = new Workload(network, 1);
  private final Planner planner = new Planner(HEAP_BYTES);
  private final Planner unlimitedPlanner = new Planner();

  @Test
  void fullMemosStartEmptyWithoutABackgroundThread() {
    assertThat(planUntilReplacement(SearchScheduler.IMMEDIATE)).isLessThan(MAX_MEMO_BYTES / 100);
  }

  @Test
  void backgroundSearchWarmsUpTheMemosThatReplaceFullOnes() {
    SearchScheduler scheduler =
        new SearchScheduler() {
          @Override
          public void offerBackgroundSearch(Runnable search) {
            search.run();
          }
        };
    for (int round = 0; round < 2; round++) {
      assertThat(planUntilReplacement(scheduler))
          .isBetween(MAX_MEMO_BYTES / 3, MAX_MEMO_BYTES * 3 / 4);
    }
  }

  /** Compares each plan with that of a planner without a limit. Returns the remaining bytes. */
  private long planUntilReplacement(SearchScheduler scheduler) {
    long previousBytes = planner.measureMemoBytes(graph);
    for (int queryCount = 0; queryCount < MAX_QUERY_COUNT; queryCount++) {
      LetterQuery drawn = workload.drawQuery();
      assertThat(listPeers(planner, drawn, scheduler))
          .isEqualTo(listPeers(unlimitedPlanner, drawn, SearchScheduler.IMMEDIATE));
      long memoBytes = planner.measureMemoBytes(graph);
      if (memoBytes < previousBytes) {
        assertThat(previousBytes).isLessThan(2 * MAX_MEMO_BYTES);
        return memoBytes;
      }
      previousBytes = memoBytes;
    }
    throw new AssertionError("the memos stayed at " + previousBytes + " bytes");
  }

  private List<String> listPeers(Planner used, LetterQuery drawn, SearchScheduler scheduler) {
    String asker = network.getPeerNames().get(drawn.asker());
    LetterQuery.Statement statement = drawn.formatStatement(network);
    Query query =
        new QueryParser()
            .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
    return used
        .planQuery(graph, asker, query, Deadline.afterMillis(120_000), scheduler)
        .goalPlans()
        .values()
        .stream()
        .flatMap(plan -> plan.subqueries().stream())
        .map(PeerSubquery::peer)
        .toList();
  }
}
