package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.execute.Answer;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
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

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("networkCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void projectedPlansGiveTheAnswersOfSearchedPlans(int seed) throws Exception {
    GeneratedNetwork generated = new GeneratedNetwork(NetworkSpec.createDefault(seed, PEER_COUNT));
    Workload workload = new Workload(generated, seed);
    Random random = new Random(seed);
    Planner searchingPlanner = new Planner();
    Planner sharingPlanner = Planner.createAlwaysSharing();
    int projectedCount = 0;
    try (var network = new GeneratedLocalNetwork(generated, directory)) {
      for (int index = 1; index <= QUERY_COUNT; index++) {
        if (index % QUERIES_PER_EDIT == 0) {
          MappingSpec mapping = generated.drawEdit(random);
          network.saveMapping(mapping.name(), generated.formatMapping(mapping));
        }
        LetterQuery query = workload.redirectQuery(workload.drawQuery(), index % ASKER_COUNT);

        Answer expected = network.runQuery(searchingPlanner, query);
        List<String> expectedExcludedPeers = listExcludedPeers(network.getLastPlan());
        Answer actual = network.runQuery(sharingPlanner, query);

        assertThat(actual.isComplete()).isTrue();
        assertThat(actual.rows())
            .as(query.formatStatement(generated).sql())
            .containsExactlyInAnyOrderElementsOf(expected.rows());
        assertThat(actual.listCoveredPeers()).isEqualTo(expected.listCoveredPeers());
        assertThat(listExcludedPeers(network.getLastPlan())).isEqualTo(expectedExcludedPeers);
        projectedCount += hasProjectedPlan(network.getLastPlan()) ? 1 : 0;
      }
    }
    assertThat(projectedCount).isGreaterThan(QUERY_COUNT / 2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void projectedPlansListTheSameMembersBehindBrokenRules(int seed) throws Exception {
    GeneratedNetwork generated = new GeneratedNetwork(NetworkSpec.createDefault(seed, PEER_COUNT));
    Workload workload = new Workload(generated, seed);
    Random random = new Random(seed);
    Planner searchingPlanner = new Planner();
    Planner sharingPlanner = Planner.createAlwaysSharing();
    Set<Boolean> projectedStatuses = new HashSet<>();
    try (var network = new GeneratedLocalNetwork(generated, directory)) {
      MappingGraph intact = network.getGraph();
      for (int index = 0; index < 2 * QUERY_COUNT; index++) {
        if (index % QUERIES_PER_EDIT == 0) {
          network.setGraph(breakRules(intact, intact.version() + index + 1, random));
        }
        LetterQuery query = workload.redirectQuery(workload.drawQuery(), index % ASKER_COUNT);

        Answer expected = network.runQuery(searchingPlanner, query);
        Answer actual = network.runQuery(sharingPlanner, query);

        String sql = query.formatStatement(generated).sql();
        assertThat(actual.rows()).as(sql).containsExactlyInAnyOrderElementsOf(expected.rows());
        assertThat(actual.unreached()).as(sql).isEqualTo(expected.unreached());
        if (hasProjectedPlan(network.getLastPlan())) {
          projectedStatuses.add(actual.isComplete());
        }
      }
    }
    assertThat(projectedStatuses).containsOnly(true, false);
  }

  /** Breaks those rules of a random mapping that fill the table of its last rule. */
  private static MappingGraph breakRules(MappingGraph graph, long version, Random random) {
    List<Mapping> candidates = List.copyOf(graph.mappings().values());
    Mapping mapping = candidates.get(random.nextInt(candidates.size()));
    int table = mapping.rules().getLast().targetTableIndex();
    List<Rule> rules =
        mapping.rules().stream().filter(rule -> rule.targetTableIndex() != table).toList();
    String name = mapping.name();
    SortedMap<String, Mapping> mappings = new TreeMap<>(graph.mappings());
    mappings.remove(name);
    if (!rules.isEmpty()) {
      mappings.put(
          name,
          new Mapping(
              name, mapping.source(), mapping.target(), false, mapping.keyMode(), rules, Set.of()));
    }
    BrokenMapping broken =
        new BrokenMapping(name, mapping.source(), mapping.target(), "renamed", Set.of(table));
    return new MappingGraph(
        version, graph.layouts(), mappings, new TreeMap<>(Map.of(name, broken)));
  }

  private static List<String> listExcludedPeers(QueryPlan queryPlan) {
    return queryPlan.exclusions().get().stream()
        .flatMap(exclusion -> exclusion.peers().stream())
        .sorted()
        .toList();
  }

  private static boolean hasProjectedPlan(QueryPlan queryPlan) {
    return queryPlan.goalPlans().values().stream()
        .anyMatch(plan -> plan.statistics().rewritingCount() == 0);
  }
}
