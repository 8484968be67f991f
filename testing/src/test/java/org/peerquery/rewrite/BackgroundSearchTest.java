package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.sql.QueryParser;

final class BackgroundSearchTest {
  private final GeneratedNetwork network = new GeneratedNetwork(NetworkSpec.createDefault(1, 20));
  private final MappingGraph graph = network.createGraph();
  private final LetterQuery drawn = new Workload(network, 1).drawQuery();
  private final Planner planner = new Planner();
  private final List<Runnable> offeredSearches = new ArrayList<>();
  private final SearchScheduler scheduler =
      new SearchScheduler() {
        @Override
        public void offerBackgroundSearch(Runnable search) {
          offeredSearches.add(search);
        }
      };

  @Test
  void retryWithTheSameTimeoutGetsTheWholePlan() {
    assertThat(countUnplannedPeers(Deadline.afterMillis(0))).isPositive();
    assertThat(countUnplannedPeers(Deadline.afterMillis(0))).isPositive();
    assertThat(offeredSearches).hasSize(2);
    offeredSearches.getLast().run();
    assertThat(countUnplannedPeers(Deadline.afterMillis(0))).isZero();
    assertThat(offeredSearches).hasSize(2);
  }

  @Test
  void cancelledQueryStartsNoBackgroundSearch() {
    Deadline deadline = Deadline.afterMillis(60_000);
    deadline.cancel();
    assertThat(countUnplannedPeers(deadline)).isPositive();
    assertThat(offeredSearches).isEmpty();
  }

  private int countUnplannedPeers(Deadline deadline) {
    String asker = network.getPeerNames().get(drawn.asker());
    LetterQuery.Statement statement = drawn.formatStatement(network);
    Query query =
        new QueryParser()
            .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
    return planner.planQuery(graph, asker, query, deadline, scheduler).goalPlans().values().stream()
        .mapToInt(plan -> plan.unplanned().size())
        .sum();
  }
}
