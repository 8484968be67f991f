package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.NetworkWriter;
import org.peerquery.generate.Profile;
import org.peerquery.generate.QueryKind;
import org.peerquery.generate.Workload;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/** Compares projected wide plans with a search for each query, on networks of the benchmark. */
final class WidePlanTest {
  private static final int PEER_COUNT = 24;
  private static final int ASKER_COUNT = 10;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0.3"})
  void projectedPlansGiveTheSameAnswersWithFewerSearches(long seed, double functionShare)
      throws IOException {
    GeneratedNetwork network =
        new GeneratedNetwork(
            new NetworkSpec(seed, PEER_COUNT, Profile.SIMPLE, 4, 6, functionShare));
    NetworkWriter writer = new NetworkWriter(network, directory);
    writer.writeDefinitions();
    writer.writeDatabases(IntStream.range(0, PEER_COUNT).boxed().toList(), 0, () -> {});
    Workload workload = new Workload(network, seed);
    Random random = new Random(seed);
    Set<GoalPlan.Statistics> wideSearches = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<GoalPlan.Statistics> directSearches = Collections.newSetFromMap(new IdentityHashMap<>());
    int rowCount = 0;
    try (LocalNetwork wide = openNetwork(new Planner(0), wideSearches);
        LocalNetwork direct = openNetwork(new Planner(Integer.MAX_VALUE), directSearches)) {
      for (int index = 1; index <= 600; index++) {
        LetterQuery query =
            workload.drawQuery(
                random.nextBoolean() ? QueryKind.NEW_SHAPE : workload.drawKind(),
                random.nextInt(ASKER_COUNT),
                workload.drawPerson());
        Answer expected = executeQuery(direct, network, query);
        Answer actual = executeQuery(wide, network, query);
        assertThat(actual.rows()).as("%s", query).isEqualTo(expected.rows());
        assertThat(actual.sources()).as("%s", query).isEqualTo(expected.sources());
        assertThat(actual.coverage().getPeers())
            .as("%s", query)
            .isEqualTo(expected.coverage().getPeers());
        assertThat(actual.isComplete()).isTrue();
        rowCount += actual.rows().size();
        if (index % 200 == 0) {
          MappingSpec edited = new AnswerOracle(network).drawEdit(random).mapping();
          wide.saveMapping(edited.name(), network.formatMapping(edited));
          direct.saveMapping(edited.name(), network.formatMapping(edited));
        }
      }
    }
    assertThat(rowCount).isGreaterThan(1_000);
    assertThat(wideSearches.size()).isLessThan(directSearches.size() / 3);
  }

  /**
   * A projection has the statistics of the search that it came from, so their instances count
   * searches.
   */
  private LocalNetwork openNetwork(Planner planner, Set<GoalPlan.Statistics> searches) {
    return new LocalNetwork(
        NetworkDirectory.scanDirectory(directory),
        (graph, peer, query, deadline) -> {
          QueryPlan plan = planner.planQuery(graph, peer, query, deadline);
          plan.goalPlans().values().stream()
              .map(GoalPlan::statistics)
              .filter(statistics -> statistics.rewritingCount() > PEER_COUNT)
              .forEach(searches::add);
          return plan;
        });
  }

  private static Answer executeQuery(
      LocalNetwork local, GeneratedNetwork network, LetterQuery query) {
    String asker = network.getPeerNames().get(query.asker());
    LetterQuery.Statement statement = query.formatStatement(network);
    return local.executeQuery(
        asker,
        local.parseQuery(asker, statement.sql(), statement.params()),
        Map.of(),
        ExecutionLimits.DEFAULT);
  }
}
