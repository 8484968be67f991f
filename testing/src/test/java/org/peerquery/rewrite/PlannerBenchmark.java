package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Workload;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.sql.QueryParser;

/**
 * Plans the benchmark's query mix one by one, with a mapping edit after each round. Arguments: the
 * seed, the peer count, the round count and the queries in a round. Exits with 1 if a plan is
 * limited.
 */
public final class PlannerBenchmark {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final GeneratedNetwork network;
  private final Workload workload;
  private final Planner planner = new Planner();
  private final QueryParser parser = new QueryParser();
  private final Set<List<String>> seenQueries = new HashSet<>();
  private MappingGraph graph;
  private int limitedCount;

  private PlannerBenchmark(long seed, int peerCount) {
    network = new GeneratedNetwork(NetworkSpec.createDefault(seed, peerCount));
    workload = new Workload(network, seed);
    graph = network.createGraph();
  }

  public static void main(String[] arguments) {
    long seed = Long.parseLong(arguments[0]);
    PlannerBenchmark benchmark = new PlannerBenchmark(seed, Integer.parseInt(arguments[1]));
    Random random = new Random(seed);
    for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
      benchmark.runRound(Integer.parseInt(arguments[3]));
      benchmark.graph =
          benchmark.network.applyEdit(benchmark.graph, benchmark.network.drawEdit(random));
    }
    System.out.println("limited plans: " + benchmark.limitedCount);
    System.exit(benchmark.limitedCount == 0 ? 0 : 1);
  }

  private void runRound(int queryCount) {
    long startNanos = System.nanoTime();
    planner.prepareGraph(graph);
    double compileMillis = (System.nanoTime() - startNanos) / 1e6;
    List<Double> newMillis = new ArrayList<>();
    long rewritingCount = 0;
    long keptCount = 0;
    long pathCount = 0;
    for (int index = 0; index < queryCount; index++) {
      LetterQuery drawn = workload.drawQuery();
      String asker = network.getPeerNames().get(drawn.asker());
      LetterQuery.Statement statement = drawn.formatStatement(network);
      Query query =
          parser.parseQuery(statement.sql(), statement.params(), asker, graph.getLayout(asker));
      long queryStartNanos = System.nanoTime();
      QueryPlan plan = planner.planQuery(graph, asker, query, Deadline.afterMillis(TIMEOUT_MILLIS));
      if (seenQueries.add(List.of(asker, statement.sql()))) {
        newMillis.add((System.nanoTime() - queryStartNanos) / 1e6);
      }
      for (GoalPlan goalPlan : plan.goalPlans().values()) {
        rewritingCount += goalPlan.statistics().rewritingCount();
        keptCount += goalPlan.statistics().rewritingCount() - goalPlan.statistics().prunedCount();
        pathCount += goalPlan.subqueries().stream().mapToInt(each -> each.paths().size()).sum();
        if (!goalPlan.unplanned().isEmpty()) {
          limitedCount++;
          System.out.println(asker + ": " + statement.sql() + " " + goalPlan.warnings());
        }
      }
    }
    Collections.sort(newMillis);
    System.out.printf(
        "compile %.0f ms, mean %.1f ms; %d never sent: p50 %.1f ms, p99 %.1f ms; a query has %d rewritings, %d kept, %d paths; memos %d MB%n",
        compileMillis,
        (System.nanoTime() - startNanos) / 1e6 / queryCount,
        newMillis.size(),
        newMillis.get(newMillis.size() / 2),
        newMillis.get(newMillis.size() * 99 / 100),
        rewritingCount / queryCount,
        keptCount / queryCount,
        pathCount / queryCount,
        planner.measureMemoBytes(graph) >> 20);
  }
}
