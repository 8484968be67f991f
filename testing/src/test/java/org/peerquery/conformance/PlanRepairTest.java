package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.execute.Answer;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;

/**
 * Compares plans that have been repaired after each of many edits with plans from a new planner.
 * {@code -DnetworkCount=} sets the number of generated networks.
 */
final class PlanRepairTest {
  private static final int PEER_COUNT = 20;
  private static final int QUERY_COUNT = 3;
  private static final int ROUND_COUNT = 4;
  private static final int EDITS_PER_ROUND = 8;

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("networkCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairedPlansGiveTheAnswersOfNewPlansWithFewerRewritings(int seed) throws Exception {
    GeneratedNetwork generated = new GeneratedNetwork(NetworkSpec.createDefault(seed, PEER_COUNT));
    List<LetterQuery> queries =
        Stream.generate(new Workload(generated, seed)::drawQuery).limit(QUERY_COUNT).toList();
    Random random = new Random(seed);
    Planner repairingPlanner = new Planner();
    List<Integer> repairCounts = new ArrayList<>();
    List<Integer> searchCounts = new ArrayList<>();
    try (var network = new GeneratedLocalNetwork(generated, directory)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int edit = 0; edit < EDITS_PER_ROUND; edit++) {
          MappingSpec mapping = generated.drawEdit(random);
          network.saveMapping(
              mapping.name(), random.nextInt(3) == 0 ? "" : generated.formatMapping(mapping));
          network.runQuery(repairingPlanner, queries.get(random.nextInt(QUERY_COUNT)));
          repairCounts.add(countRewritings(network.getLastPlan()));
        }
        Planner newPlanner = new Planner();
        for (LetterQuery query : queries) {
          Answer expected = network.runQuery(newPlanner, query);
          searchCounts.add(countRewritings(network.getLastPlan()));
          Answer actual = network.runQuery(repairingPlanner, query);
          assertThat(actual.isComplete()).isTrue();
          assertThat(actual.rows()).containsExactlyInAnyOrderElementsOf(expected.rows());
          assertThat(actual.listCoveredPeers()).isEqualTo(expected.listCoveredPeers());
          assertThat(network.getGraph().mappings().keySet())
              .containsAll(listPathMappings(network.getLastPlan()));
        }
      }
    }
    assertThat(computeMedian(repairCounts)).isLessThan(computeMedian(searchCounts));
  }

  @Test
  void repairFindsNoGoalAgainThatAnEditedMappingStillGives() {
    GeneratedNetwork generated = new GeneratedNetwork(NetworkSpec.createDefault(0, PEER_COUNT));
    MappingGraph graph = generated.createGraph();
    LetterQuery.Statement statement =
        new Workload(generated, 0).createFullQuery(0, 0).formatStatement(generated);
    String asker = generated.getPeerNames().getFirst();
    Query query =
        new QueryParser()
            .parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
    SortedMap<String, Mapping> mappings = new TreeMap<>();
    for (MappingSpec mapping : generated.getMappings()) {
      // Other line numbers make it another mapping.
      String sql = "\n" + generated.formatMapping(mapping);
      mappings.put(
          mapping.name(), MappingParser.parseMapping(mapping.name(), sql, graph::getLayout));
    }
    MappingGraph edited =
        new MappingGraph(graph.version() + 1, graph.layouts(), mappings, graph.brokenMappings());
    Planner planner = new Planner();

    QueryPlan searched = planner.planQuery(graph, asker, query, Deadline.afterMillis(60_000));
    QueryPlan repaired = planner.planQuery(edited, asker, query, Deadline.afterMillis(60_000));

    assertThat(countRewritings(repaired)).isGreaterThan(PEER_COUNT);
    assertThat(countKeptGoals(repaired)).isLessThan(countKeptGoals(searched) / 10);
  }

  private static int countKeptGoals(QueryPlan queryPlan) {
    return countRewritings(queryPlan)
        - queryPlan.goalPlans().values().stream()
            .mapToInt(plan -> plan.statistics().prunedCount())
            .sum();
  }

  private static int countRewritings(QueryPlan queryPlan) {
    return queryPlan.goalPlans().values().stream()
        .mapToInt(plan -> plan.statistics().rewritingCount())
        .sum();
  }

  private static List<String> listPathMappings(QueryPlan queryPlan) {
    return queryPlan.goalPlans().values().stream()
        .flatMap(plan -> plan.subqueries().stream())
        .map(PeerSubquery::paths)
        .flatMap(List::stream)
        .flatMap(path -> path.listSteps().stream())
        .map(MappingPath.Step::mapping)
        .distinct()
        .toList();
  }

  private static int computeMedian(List<Integer> counts) {
    return counts.stream().sorted().toList().get(counts.size() / 2);
  }
}
