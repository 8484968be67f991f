package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.QueryKind;
import org.peerquery.generate.Workload;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;

/** Times the planner alone, on one thread. Arguments: seed, peer count, share of functions. */
public final class PlannerBenchmark {
  private final GeneratedNetwork network;
  private final Workload workload;
  private final QueryParser parser = new QueryParser();
  private final TreeMap<String, Layout> layouts = new TreeMap<>();
  private final TreeMap<String, Mapping> mappings = new TreeMap<>();
  private MappingGraph graph;

  private PlannerBenchmark(long seed, int peerCount, double functionShare) {
    network =
        new GeneratedNetwork(NetworkSpec.createForSize(seed, peerCount, 10_000_000, functionShare));
    workload = new Workload(network, seed);
    for (int peer = 0; peer < peerCount; peer++) {
      layouts.put(network.getPeerNames().get(peer), network.getLayout(peer));
    }
    network.getMappings().forEach(this::putMapping);
    graph = new MappingGraph(1, layouts, mappings, new TreeMap<>());
  }

  public static void main(String[] arguments) {
    PlannerBenchmark benchmark =
        new PlannerBenchmark(
            Long.parseLong(arguments[0]),
            Integer.parseInt(arguments[1]),
            Double.parseDouble(arguments[2]));

    benchmark.measureMix();
    benchmark.measurePlanning("warm-up", QueryKind.NEW_SHAPE, 60, false);
    for (QueryKind kind : QueryKind.values()) {
      benchmark.measurePlanning(kind + " with an empty memo", kind, 40, false);
    }
    benchmark.measurePlanning("BY_PERSON with a shared memo", QueryKind.BY_PERSON, 100, true);
    benchmark.measurePlanning("NEW_SHAPE with a shared memo", QueryKind.NEW_SHAPE, 100, true);
    benchmark.measureRepair();
    benchmark.measurePathEnumeration();
  }

  private void putMapping(MappingSpec spec) {
    mappings.put(
        spec.name(),
        MappingParser.parseMapping(spec.name(), network.formatMapping(spec), layouts::get));
  }

  private void measurePlanning(String label, QueryKind kind, int queryCount, boolean sharedMemo) {
    double[] millis = new double[queryCount];
    long rewritingCount = 0;
    long keptCount = 0;
    long subqueryCount = 0;
    long goalCount = 0;
    long byteCount = 0;
    long hopCount = 0;
    int limitedCount = 0;
    Random random = new Random(1);
    Planner planner = new Planner(Integer.MAX_VALUE);
    for (int index = 0; index < queryCount; index++) {
      planner = sharedMemo ? planner : planner.withEmptyCaches();
      planner.prepareGraph(graph);
      LetterQuery query =
          workload.createQuery(kind, random.nextInt(layouts.size()), workload.drawPerson());
      long start = System.nanoTime();
      QueryPlan plan = planQuery(planner, query);
      millis[index] = (System.nanoTime() - start) / 1e6;
      for (GoalPlan goalPlan : plan.goalPlans().values()) {
        rewritingCount += goalPlan.statistics().rewritingCount();
        keptCount += goalPlan.statistics().rewritingCount() - goalPlan.statistics().prunedCount();
        limitedCount += goalPlan.unplanned().isEmpty() ? 0 : 1;
        for (PeerSubquery subquery : goalPlan.subqueries()) {
          subqueryCount++;
          goalCount += GoalCodec.decodeSubquery(subquery.subquery()).goals().size();
          byteCount += subquery.subquery().getBytes().length;
          hopCount += subquery.paths().getFirst().listSteps().size();
        }
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %s; a query: %d rewritings, %d kept, %d subqueries; a subquery: %.2f goals, %d bytes, %.1f hops; %d limited%n",
        label,
        formatMillis(millis),
        rewritingCount / queryCount,
        keptCount / queryCount,
        subqueryCount / queryCount,
        (double) goalCount / subqueryCount,
        byteCount / subqueryCount,
        (double) hopCount / subqueryCount,
        limitedCount);
  }

  /** Plans one of eight coordinators' share of the benchmark's queries, with an edit every 30 s. */
  private void measureMix() {
    Planner planner = new Planner();
    AnswerOracle oracle = new AnswerOracle(network);
    Random random = new Random(3);
    for (int minute = 0; minute < 3; minute++) {
      List<Double> newShapeMillis = new ArrayList<>();
      List<Double> allMillis = new ArrayList<>();
      for (int index = 0; index < 24_000; index++) {
        if (index % 12_000 == 6_000) {
          editMapping(planner, oracle, random);
        }
        LetterQuery query = workload.drawQuery();
        if (query.asker() % 8 == 0) {
          // Leaves the background searches half of the time that they have between real queries.
          LockSupport.parkNanos(10_000_000);
          long start = System.nanoTime();
          planQuery(planner, query);
          allMillis.add((System.nanoTime() - start) / 1e6);
          if (query.kind() == QueryKind.NEW_SHAPE) {
            newShapeMillis.add(allMillis.getLast());
          }
        }
      }
      System.out.printf(
          "mix, minute %d: %d queries: %s; NEW_SHAPE: %s%n",
          minute + 1,
          allMillis.size(),
          formatMillis(allMillis.stream().mapToDouble(Double::doubleValue).toArray()),
          formatMillis(newShapeMillis.stream().mapToDouble(Double::doubleValue).toArray()));
    }
  }

  private void editMapping(Planner planner, AnswerOracle oracle, Random random) {
    putMapping(oracle.drawEdit(random).mapping());
    graph = new MappingGraph(graph.version() + 1, layouts, mappings, new TreeMap<>());
    planner.prepareGraph(graph);
  }

  /** Rewrites the by-person query along every path without a repeated peer, and prunes nothing. */
  private void measurePathEnumeration() {
    QueryPlan plan =
        planQuery(new Planner(Integer.MAX_VALUE), workload.createQuery(QueryKind.BY_PERSON, 0, 0));
    var entry =
        Collections.max(
            plan.goalPlans().entrySet(),
            Comparator.comparingInt(candidate -> candidate.getValue().subqueries().size()));
    CompiledGraph compiled = new CompiledGraph(graph, null);
    Deadline deadline = Deadline.afterMillis(10_000);
    long start = System.nanoTime();
    long count =
        enumeratePaths(
            compiled,
            compiled.getPeerIndex(entry.getKey().peer()),
            entry.getKey().goal(),
            new BitSet(),
            new Workspace(),
            deadline);
    System.out.printf(
        "path enumeration: %d rewritings in %d ms%s; %d with pruning%n",
        count,
        (System.nanoTime() - start) / 1_000_000,
        deadline.isExpired() ? ", unfinished" : "",
        entry.getValue().statistics().rewritingCount());
  }

  private static long enumeratePaths(
      CompiledGraph graph,
      int peer,
      Goal goal,
      BitSet visited,
      Workspace workspace,
      Deadline deadline) {
    long count = 1;
    visited.set(peer);
    for (CompiledGraph.Edge edge : graph.getIncomingEdges(peer)) {
      if (!visited.get(edge.source()) && !deadline.isExpired()) {
        for (Goal raw : workspace.unfoldGoal(goal, edge.compiled().getRules()).goals()) {
          count +=
              enumeratePaths(
                  graph, edge.source(), workspace.minimizeGoal(raw), visited, workspace, deadline);
        }
      }
    }
    visited.clear(peer);
    return count;
  }

  private void measureRepair() {
    Planner planner = new Planner(Integer.MAX_VALUE);
    AnswerOracle oracle = new AnswerOracle(network);
    Random random = new Random(2);
    List<LetterQuery> queries =
        IntStream.range(0, 20)
            .mapToObj(
                _ -> workload.createQuery(QueryKind.BY_PERSON, random.nextInt(layouts.size()), 0))
            .toList();
    double[] millis = new double[40 * queries.size()];
    queries.forEach(query -> planQuery(planner, query));
    for (int index = 0; index < millis.length; index++) {
      if (index % queries.size() == 0) {
        editMapping(planner, oracle, random);
      }
      long start = System.nanoTime();
      planQuery(planner, queries.get(index % queries.size()));
      millis[index] = (System.nanoTime() - start) / 1e6;
    }
    System.out.println("repair after one edit: " + formatMillis(millis));
  }

  private QueryPlan planQuery(Planner planner, LetterQuery query) {
    var statement = query.formatStatement(network);
    String asker = network.getPeerNames().get(query.asker());
    return planner.planQuery(
        graph,
        asker,
        parser.parseQuery(
            statement.sql(), new ArrayList<>(statement.params()), asker, layouts.get(asker)),
        Deadline.afterMillis(20_000));
  }

  private static String formatMillis(double[] millis) {
    Arrays.sort(millis);
    return String.format(
        Locale.ROOT,
        "mean %.1f ms, p50 %.1f, p90 %.1f, p99 %.1f, max %.1f",
        Arrays.stream(millis).average().orElseThrow(),
        millis[millis.length / 2],
        millis[millis.length * 9 / 10],
        millis[millis.length * 99 / 100],
        millis[millis.length - 1]);
  }
}
