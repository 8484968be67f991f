package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.NetworkWriter;
import org.peerquery.generate.Workload;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/**
 * Compares plans that are projected from a wide one with plans from their own search, between
 * edits. {@code -DnetworkCount=} sets the number of generated networks.
 */
final class SharedPlanTest {
  private static final int PEER_COUNT = 16;
  private static final int ASKER_COUNT = 2;
  private static final int QUERY_COUNT = 40;
  private static final int QUERIES_PER_EDIT = 8;

  @TempDir Path directory;
  private Planner activePlanner;
  private QueryPlan lastPlan;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("networkCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void projectedPlansGiveTheAnswersOfSearchedPlans(int seed) throws Exception {
    GeneratedNetwork generated = new GeneratedNetwork(NetworkSpec.createDefault(seed, PEER_COUNT));
    NetworkWriter writer = new NetworkWriter(generated, directory);
    writer.writeDefinitions();
    writer.writeDatabases(IntStream.range(0, PEER_COUNT).boxed().toList(), 0, () -> {});
    Workload workload = new Workload(generated, seed);
    Random random = new Random(seed);
    Planner searchingPlanner = new Planner();
    Planner sharingPlanner = Planner.createAlwaysSharing();
    int projectedCount = 0;
    try (LocalNetwork network =
        new LocalNetwork(NetworkDirectory.scanDirectory(directory), this::planQuery)) {
      for (int index = 1; index <= QUERY_COUNT; index++) {
        if (index % QUERIES_PER_EDIT == 0) {
          MappingSpec mapping = generated.drawEdit(random);
          network.saveMapping(mapping.name(), generated.formatMapping(mapping));
        }
        LetterQuery query = workload.redirectQuery(workload.drawQuery(), index % ASKER_COUNT);
        String asker = generated.getPeerNames().get(query.asker());
        LetterQuery.Statement statement = query.formatStatement(generated);
        Query parsed = network.parseQuery(asker, statement.sql(), statement.params());

        activePlanner = searchingPlanner;
        Answer expected = network.executeQuery(asker, parsed, Map.of(), ExecutionLimits.DEFAULT);
        List<String> expectedExcludedPeers = listExcludedPeers();
        activePlanner = sharingPlanner;
        Answer actual = network.executeQuery(asker, parsed, Map.of(), ExecutionLimits.DEFAULT);

        assertThat(actual.isComplete()).isTrue();
        assertThat(actual.rows())
            .as(statement.sql())
            .containsExactlyInAnyOrderElementsOf(expected.rows());
        assertThat(actual.listCoveredPeers()).isEqualTo(expected.listCoveredPeers());
        assertThat(listExcludedPeers()).isEqualTo(expectedExcludedPeers);
        projectedCount += hasProjectedPlan() ? 1 : 0;
      }
    }
    assertThat(projectedCount).isGreaterThan(QUERY_COUNT / 2);
  }

  private QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline) {
    lastPlan = activePlanner.planQuery(graph, peer, query, deadline);
    return lastPlan;
  }

  private List<String> listExcludedPeers() {
    return lastPlan.exclusions().get().stream()
        .flatMap(exclusion -> exclusion.peers().stream())
        .sorted()
        .toList();
  }

  private boolean hasProjectedPlan() {
    return lastPlan.goalPlans().values().stream()
        .anyMatch(plan -> plan.statistics().rewritingCount() == 0);
  }
}
