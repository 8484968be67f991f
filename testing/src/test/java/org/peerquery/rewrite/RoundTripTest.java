package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.sql.TestLayouts;

/** Plans over two peers that map to each other. */
final class RoundTripTest {
  private static final int THREAD_COUNT = 4;
  private static final int ROUND_COUNT = 300;
  private static final List<String> COPIED_COLUMNS = List.of("c0", "c1", "c2", "c3", "c4", "c5");
  private static final Layout LAYOUT =
      TestLayouts.parseLayout("letter: " + String.join(", ", COPIED_COLUMNS) + ", note");

  @Test
  void omitsTheStepBackOverMappingsThatOnlyCopy() {
    MappingGraph graph = createGraph("l.note");

    GoalPlan plan = planQuery(new Planner(), graph, parseQuery(COPIED_COLUMNS));

    assertThat(plan.statistics()).isEqualTo(new GoalPlan.Statistics(2, 0));
  }

  /** The threads decide the same factors at the same time, each for another root goal. */
  @Test
  void concurrentSearchesKeepARoundTripThatWritesAConstant() throws Exception {
    MappingGraph graph = createGraph("'relayed'");
    List<Query> queries = new ArrayList<>();
    for (int index = 0; index < THREAD_COUNT; index++) {
      queries.add(parseQuery(COPIED_COLUMNS.subList(0, COPIED_COLUMNS.size() - index)));
    }
    CyclicBarrier barrier = new CyclicBarrier(THREAD_COUNT);
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        Planner planner = new Planner();
        planner.prepareGraph(graph);
        List<Callable<GoalPlan>> searches = new ArrayList<>();
        for (Query query : queries) {
          searches.add(
              () -> {
                barrier.await();
                return planQuery(planner, graph, query);
              });
        }
        for (Future<GoalPlan> plan : threads.invokeAll(searches)) {
          // The asker's rows arrive as they are stored, and with the constant.
          assertThat(plan.get().subqueries().getFirst().paths()).hasSize(2);
        }
      }
    }
  }

  /** {@code noteSql} is what the mapping to the asker writes to {@code note}. */
  private static MappingGraph createGraph(String noteSql) {
    Map<String, Mapping> mappings =
        Map.of(
            "a_to_b", parseMapping("a", "b", "l.note"), "b_to_a", parseMapping("b", "a", noteSql));
    return new MappingGraph(
        1,
        new TreeMap<>(Map.of("a", LAYOUT, "b", LAYOUT)),
        new TreeMap<>(mappings),
        new TreeMap<>());
  }

  private static Mapping parseMapping(String source, String target, String noteSql) {
    String columns = String.join(", ", COPIED_COLUMNS);
    return MappingParser.parseMapping(
        source + "_to_" + target,
        "INSERT INTO %s.letter (%s, note) SELECT %s, %s FROM %s.letter l"
            .formatted(target, columns, columns, noteSql, source),
        _ -> LAYOUT);
  }

  private static Query parseQuery(List<String> columns) {
    return new QueryParser()
        .parseQuery(
            "SELECT " + String.join(", ", columns) + ", note FROM letter", List.of(), "a", LAYOUT);
  }

  private static GoalPlan planQuery(Planner planner, MappingGraph graph, Query query) {
    return planner
        .planQuery(graph, "a", query, Deadline.afterMillis(60_000))
        .goalPlans()
        .values()
        .iterator()
        .next();
  }
}
