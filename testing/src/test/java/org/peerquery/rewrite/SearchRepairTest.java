package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.logic.Goal;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.search.SearchContext;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.search.SearchTrace;
import org.peerquery.rewrite.unfold.Workspace;
import org.peerquery.sql.QueryParser;

/**
 * Compares the goals of a repaired search with those of a new one, which also finds a lost goal
 * that no generated row depends on. {@code -DnetworkCount=} sets the number of networks.
 */
final class SearchRepairTest {
  private static final int PEER_COUNT = 40;
  private static final int EDIT_COUNT = 60;

  /**
   * Each has a goal that is contained only because a cell is either NULL or not, which no test of
   * containment distinguishes. Any other seed needs a proof for each goal.
   */
  private static final List<Integer> SAMPLED_SEEDS = List.of(3, 69);

  private final Deadline deadline = Deadline.afterMillis(600_000);
  private final Workspace workspace = new Workspace();

  static IntStream listSeeds() {
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("networkCount", 2)),
            SAMPLED_SEEDS.stream().mapToInt(Integer::intValue))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairedSearchContainsEachGoalOfANewSearch(int seed) {
    GeneratedNetwork network = new GeneratedNetwork(NetworkSpec.createDefault(seed, PEER_COUNT));
    MappingGraph graph = network.createGraph();
    CompiledGraphCache graphs = new CompiledGraphCache(_ -> {});
    RootGoal root = createRoot(network, graphs.compileGraph(graph));
    Random random = new Random(seed);
    KeptSearch repaired = null;
    for (int edit = 0; edit < EDIT_COUNT; edit++) {
      graph = network.applyEdit(graph, network.drawEdit(random));
      CompiledGraph compiled = graphs.compileGraph(graph);

      repaired = searchGoal(compiled, root, repaired);

      assertThat(listUncontainedGoals(searchGoal(compiled, root, null), repaired, root, seed))
          .as("after edit %d", edit)
          .isEmpty();
    }
  }

  private static RootGoal createRoot(GeneratedNetwork network, CompiledGraph graph) {
    LetterQuery.Statement statement =
        new Workload(network, 0).createFullQuery(0, 0).formatStatement(network);
    String asker = network.getPeerNames().getFirst();
    Query query =
        new QueryParser()
            .parseQuery(
                statement.sql(), statement.params(), asker, graph.getGraph().getLayout(asker));
    return GoalSplitter.splitQuery(query, graph, graph.getPeer(graph.getPeerIndex(asker)))
        .getFirst()
        .components()
        .getFirst()
        .root();
  }

  private KeptSearch searchGoal(CompiledGraph graph, RootGoal root, @Nullable KeptSearch earlier) {
    return Objects.requireNonNull(
        GoalPlanner.planGoal(
                graph,
                root,
                earlier,
                SearchLimit.NONE,
                deadline,
                SearchScheduler.IMMEDIATE,
                /* listsSubqueries= */ false)
            .search());
  }

  private List<String> listUncontainedGoals(
      KeptSearch expected, KeptSearch actual, RootGoal root, int seed) {
    SearchTrace expectedTrace = expected.getTrace();
    CompiledGraph graph = expectedTrace.getGraph();
    SearchContext context =
        new SearchContext(graph, root.goal().columnCount(), expected.getStrictColumns(), deadline);
    List<String> paths = new ArrayList<>();
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
        GoalIndex<int[]> containers = new GoalIndex<>(context.getTable(node));
        for (int entry : actual.getTrace().listEntries(node)) {
          int[] goal = actual.getTrace().restoreGoal(entry, containers.getTable());
          containers.appendGoal(goal, goal);
        }
        for (int entry : expectedTrace.listEntries(node)) {
          int[] goal = expectedTrace.restoreGoal(entry, containers.getTable());
          // The test by features is less complete than that of whole goals.
          if (!containers.containsGoal(goal, context.getContainment())
              && !isContained(
                  assembleGoal(goal, containers.getTable(), expected),
                  containers.stream()
                      .map(container -> assembleGoal(container, containers.getTable(), actual))
                      .toList(),
                  graph.getPeer(peerIndex).getLayout(),
                  seed)) {
            paths.add(String.valueOf(expectedTrace.getPath(entry)));
          }
        }
      }
    }
    return paths;
  }

  private boolean isContained(Goal goal, List<Goal> containers, Layout layout, int seed) {
    return containers.stream().anyMatch(container -> workspace.containsGoal(container, goal))
        || (SAMPLED_SEEDS.contains(seed)
            && new GoalSampler(goal, containers, layout).findLostRow() == null);
  }

  private Goal assembleGoal(int[] goal, FeatureTable table, KeptSearch search) {
    return Objects.requireNonNull(
        GoalAssembler.assembleGoal(
            table.toFactoredGoal(goal), search.getStrictColumns(), workspace));
  }
}
