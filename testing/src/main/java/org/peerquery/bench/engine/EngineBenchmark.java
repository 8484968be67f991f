package org.peerquery.bench.engine;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.EditLine;
import org.peerquery.bench.JsonLines;
import org.peerquery.bench.LatencySummary;
import org.peerquery.bench.QueryLine;
import org.peerquery.bench.engine.QueryCost.Stage;
import org.peerquery.execute.Answer;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.model.Deadline;
import org.peerquery.model.Json;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.reference.NetworkData;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.SearchScheduler;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;

/** Plans and optionally executes queries in one process, and reports each stage's CPU time. */
public final class EngineBenchmark implements AutoCloseable {
  private static final int SUMMARY_REFRESH_QUERY_COUNT = 5;
  private static final long STACK_BYTES = 8 << 20;

  private final List<QueryLine> queries;
  private final long timeoutMillis;
  private final ExecutorService threads;
  private final PrintWriter out;
  private final @Nullable InProcessDispatcher dispatcher;
  private final @Nullable QueryExecutor executor;
  private final Set<List<String>> seenTexts = new HashSet<>();
  private final List<QueryCost> costs = new ArrayList<>();
  private QueryParser parser = new QueryParser();
  private Planner planner = new Planner();
  private MappingGraph graph;

  public EngineBenchmark(
      NetworkData network,
      List<QueryLine> queries,
      boolean executes,
      int threadCount,
      long timeoutMillis,
      PrintWriter out) {
    this.queries = queries;
    this.timeoutMillis = timeoutMillis;
    this.out = out;
    graph = network.graph();
    threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().stackSize(STACK_BYTES).factory());
    dispatcher = executes ? new InProcessDispatcher(network.catalogs()) : null;
    executor = dispatcher == null ? null : new QueryExecutor(dispatcher);
  }

  /** Discards the caches and memos of the parser and the planner. */
  public void resetPlanner() {
    parser = new QueryParser();
    planner = new Planner();
    seenTexts.clear();
  }

  /** Plans for each asker as a coordinator does before its first query, and prints the cost. */
  public void prepareAskers() {
    long startNanos = getProcessCpuNanos();
    List<CompletableFuture<Void>> tasks =
        queries.stream()
            .map(QueryLine::peer)
            .distinct()
            .map(
                peer ->
                    CompletableFuture.runAsync(() -> planner.prepareAsker(graph, peer), threads))
            .toList();
    tasks.forEach(CompletableFuture::join);
    out.printf(
        Locale.ROOT,
        "%d askers: prepare_cpu_ms=%.0f%n",
        tasks.size(),
        (getProcessCpuNanos() - startNanos) / 1e6 / tasks.size());
  }

  public void applyEdit(EditLine edit) {
    MappingGraph edited =
        graph.replaceMapping(
            MappingParser.parseMapping(edit.mapping(), edit.sql(), graph::getLayout));
    graph =
        new MappingGraph(
            graph.version() + 1, graph.layouts(), edited.mappings(), edited.brokenMappings());
  }

  /** Runs {@code queryCount} queries from {@code startIndex} on, and prints their costs. */
  public void runRound(int startIndex, int queryCount) {
    long compileStartNanos = getProcessCpuNanos();
    planner.prepareGraph(graph);
    long startNanos = getProcessCpuNanos();
    long startSentCount = dispatcher == null ? 0 : dispatcher.getSentCount();
    List<CompletableFuture<QueryCost>> tasks = new ArrayList<>();
    for (int offset = 0; offset < queryCount; offset++) {
      int index = (startIndex + offset) % queries.size();
      boolean isNewText =
          seenTexts.add(List.of(queries.get(index).peer(), queries.get(index).sql()));
      tasks.add(CompletableFuture.supplyAsync(() -> runQuery(index, isNewText), threads));
    }
    List<QueryCost> round = tasks.stream().map(CompletableFuture::join).toList();
    costs.addAll(round);
    out.printf(
        Locale.ROOT,
        "lines %d-%d: process_cpu_ms=%.2f compile_cpu_ms=%.0f%n",
        round.getFirst().line,
        round.getLast().line,
        (getProcessCpuNanos() - startNanos) / 1e6 / queryCount,
        (startNanos - compileStartNanos) / 1e6);
    printTimes(round);
    System.gc();
    out.printf(
        Locale.ROOT,
        "  a query: rewritings=%.0f pruned=%.0f members=%.0f sent=%.1f allocated_mb=%.1f;"
            + " limited=%d errors=%d memo_mb=%d live_heap_mb=%d%n",
        computeMean(round, cost -> cost.rewritingCount),
        computeMean(round, cost -> cost.prunedCount),
        computeMean(round, cost -> cost.memberCount),
        dispatcher == null ? 0 : (dispatcher.getSentCount() - startSentCount) / (double) queryCount,
        computeMean(round, cost -> cost.allocatedBytes) / 1e6,
        round.stream().filter(cost -> cost.isLimited).count(),
        round.stream().filter(cost -> cost.error != null).count(),
        planner.measureMemoBytes(graph) >> 20,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    round.stream()
        .filter(cost -> cost.error != null)
        .forEach(cost -> out.println("  line " + cost.line + " failed: " + cost.error));
    out.flush();
  }

  /** Returns whether each query so far has had a full plan and no error. */
  public boolean hasOnlyFullPlans() {
    return costs.stream().noneMatch(cost -> cost.isLimited || cost.error != null);
  }

  public void writeDigests(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    for (QueryCost cost : costs) {
      lines.add(Json.MAPPER.writeValueAsString(cost.digest));
    }
    Files.write(file, lines);
  }

  /** Prints the answers that differ from those in {@code file}. Fails if none was compared. */
  public boolean compareDigests(Path file) {
    Map<Integer, AnswerDigest> expectedByLine = new HashMap<>();
    JsonLines.readFile(file, AnswerDigest.class)
        .forEach(digest -> expectedByLine.put(digest.line(), digest));
    int comparedCount = 0;
    int differentCount = 0;
    int otherSourcesCount = 0;
    for (QueryCost cost : costs) {
      AnswerDigest expected = expectedByLine.get(cost.line);
      if (expected != null && cost.digest != null) {
        comparedCount++;
        List<String> differences = cost.digest.listDifferences(expected);
        if (!differences.isEmpty()) {
          differentCount++;
          out.println("line " + cost.line + " differs in " + String.join("; ", differences));
        } else if (!cost.digest.sources().equals(expected.sources())) {
          otherSourcesCount++;
        }
      }
    }
    out.printf(
        "compared=%d different=%d other_sources=%d%n",
        comparedCount, differentCount, otherSourcesCount);
    out.flush();
    return comparedCount > 0 && differentCount == 0;
  }

  private QueryCost runQuery(int index, boolean isNewText) {
    if (dispatcher != null && index % SUMMARY_REFRESH_QUERY_COUNT == 0) {
      dispatcher.refreshSummaries();
    }
    QueryLine line = queries.get(index);
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    QueryCost cost = new QueryCost(index + 1, isNewText);
    try {
      Query query =
          parser.parseQuery(
              line.sql(), line.params(), line.peer(), graph.getMemberLayout(line.peer()));
      cost.finishStage(Stage.PARSE);
      QueryPlan plan =
          planner.planQuery(graph, line.peer(), query, deadline, SearchScheduler.SYNCHRONOUS);
      cost.finishStage(Stage.PLAN);
      if (executor != null) {
        Answer answer = executor.executeQuery(line.peer(), query, plan, deadline);
        cost.finishStage(Stage.EXECUTE);
        List<Exclusion> exclusions = plan.exclusions().get();
        cost.finishStage(Stage.EXCLUSIONS);
        cost.digest = AnswerDigest.digestAnswer(cost.line, query, answer, exclusions);
      }
      cost.countPlan(plan);
    } catch (PeerQueryException e) {
      cost.error = e.getMessage();
      cost.digest = AnswerDigest.digestError(cost.line, e.getCode().name());
    }
    return cost;
  }

  private void printTimes(List<QueryCost> round) {
    for (Stage stage : Stage.values()) {
      if (executor != null || stage.compareTo(Stage.PLAN) <= 0) {
        printTime(stage.name(), round, cost -> cost.stageNanos.getOrDefault(stage, 0L));
      }
    }
    printTime(
        "total", round, cost -> cost.stageNanos.values().stream().mapToLong(nanos -> nanos).sum());
    printTime(
        "plan_new",
        round.stream().filter(cost -> cost.isNewText).toList(),
        cost -> cost.stageNanos.getOrDefault(Stage.PLAN, 0L));
  }

  private void printTime(String name, List<QueryCost> group, ToLongFunction<QueryCost> nanos) {
    LatencySummary summary =
        LatencySummary.summarizeNanos(group.stream().mapToLong(nanos).toArray());
    out.printf(
        Locale.ROOT,
        "  %-10s %5d queries: mean %.2f ms, %s%n",
        name.toLowerCase(Locale.ROOT),
        group.size(),
        computeMean(group, nanos) / 1e6,
        summary.formatPercentiles());
  }

  private static double computeMean(List<QueryCost> group, ToLongFunction<QueryCost> value) {
    return group.stream().mapToLong(value).average().orElse(0);
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  @Override
  public void close() {
    threads.close();
    if (dispatcher != null) {
      dispatcher.close();
    }
  }
}
