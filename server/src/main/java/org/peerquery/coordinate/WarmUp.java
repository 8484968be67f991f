package org.peerquery.coordinate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.record.RecordBody;
import org.peerquery.registry.GraphSource;
import org.peerquery.rewrite.SearchScheduler;
import org.slf4j.LoggerFactory;

/**
 * Runs queries so that the JIT has compiled their path, and the caches are filled, before users
 * wait for them. It derives queries from the mappings, and sends no message for those. It does so
 * on the first graph, and again whenever the mappings have doubled, as they do while a network is
 * set up. It also runs some of the queries that this coordinator declines, which fetch real
 * records.
 */
final class WarmUp {
  /** How long the warm-up runs although users' queries need this coordinator. */
  private static final long BLOCKING_MILLIS = 4_000;

  /** The longest that a coordinator passes queries on to others, if they can take them. */
  private static final long MAX_DECLINING_MILLIS = 20_000;

  /** The coordinators that serve the declined queries may share this one's cores. */
  private static final int CORES_PER_DECLINED_QUERY = 8;

  private static final int MAX_JOIN_COUNT = 6;
  private static final int MAX_SELECTED_COUNT = 11;

  /** How long the warm-up continues while no user's query takes over. */
  private static final long MAX_DURATION_MILLIS = 60_000;

  private static final int MAX_MAPPING_COUNT = 150;
  private static final int QUERIES_PER_MAPPING = 3;
  private static final Dispatcher EMPTY_DISPATCHER =
      (_, subqueries, _, _, _) -> {
        subqueries.forEach(RecordBody::findRecordPlan);
        // Few members get their subquery.
        subqueries.stream().findFirst().ifPresent(PeerSubquery::findGoals);
        return CompletableFuture.completedFuture(
            Collections.nCopies(subqueries.size(), SubqueryResult.EMPTY));
      };

  private final GraphSource graphs;
  private final Supplier<QueryPipeline> pipeline;
  private final Dispatcher dispatcher;
  private final Executor workers;
  private final RampUp rampUp;
  private int warmedMappingCount = -1;
  private boolean running;
  private final CompletableFuture<@Nullable Void> firstRun = new CompletableFuture<>();

  private final Semaphore declinedQueryPermits =
      new Semaphore(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_DECLINED_QUERY));

  private WarmUp(
      GraphSource graphs,
      Supplier<QueryPipeline> pipeline,
      Dispatcher dispatcher,
      Executor workers,
      RampUp rampUp) {
    this.dispatcher = dispatcher;
    this.graphs = graphs;
    this.pipeline = pipeline;
    this.workers = workers;
    this.rampUp = rampUp;
  }

  static WarmUp startWarmUp(
      GraphSource graphs,
      Supplier<QueryPipeline> pipeline,
      Dispatcher dispatcher,
      Executor workers,
      RampUp rampUp) {
    WarmUp warmUp = new WarmUp(graphs, pipeline, dispatcher, workers, rampUp);
    graphs.addGraphListener(warmUp::offerGraph);
    warmUp.offerGraph(graphs.getLatestGraph());
    return warmUp;
  }

  /** Completes when the first run has ended, or has lasted {@link #MAX_DECLINING_MILLIS}. */
  CompletableFuture<?> getFirstRun() {
    return firstRun;
  }

  /** Runs {@code call} and discards its answer, unless enough such queries are running. */
  void offerDeclinedQuery(QueryCall call) {
    NetworkView view = graphs.getLatestView();
    if (view == null || !declinedQueryPermits.tryAcquire()) {
      return;
    }
    try {
      workers.execute(
          () -> {
            try {
              runQuery(pipeline.get().withDispatcher(dispatcher), view, call);
            } finally {
              declinedQueryPermits.release();
            }
          });
    } catch (RejectedExecutionException e) {
      declinedQueryPermits.release();
    }
  }

  QueryPipeline getPipeline() {
    return pipeline.get();
  }

  /**
   * Returns a wide query on the widest of the {@code filled} tables that have the most foreign keys
   * to and from them, or null if it would select no shared text column. The filter is on that table
   * or its one inner join, and further tables are optional.
   */
  static @Nullable String deriveQuery(Layout layout, List<Table> filled, Random random) {
    List<Table> candidates = new ArrayList<>(filled);
    Collections.shuffle(candidates, random);
    List<Table> joined =
        new ArrayList<>(
            List.of(
                Collections.max(
                    candidates,
                    Comparator.comparingLong((Table table) -> countNeighbors(layout, table))
                        .thenComparingInt(table -> table.columns().size()))));
    int joinCount = 1 + random.nextInt(MAX_JOIN_COUNT);
    StringBuilder from = new StringBuilder(quoteName(joined.getFirst().name()));
    for (int index = 0; index < joined.size(); index++) {
      Table table = joined.get(index);
      for (Table candidate : candidates) {
        Optional<String> condition = findJoinCondition(table, candidate);
        if (joined.size() <= joinCount && !joined.contains(candidate) && condition.isPresent()) {
          joined.add(candidate);
          from.append(joined.size() == 2 ? " JOIN " : " LEFT JOIN ")
              .append(quoteName(candidate.name()))
              .append(" ON ")
              .append(condition.get());
        }
      }
    }
    List<Table> required = joined.subList(0, Math.min(2, joined.size()));
    List<String> filtered =
        required.stream()
            .flatMap(table -> listColumns(table, column -> column.type() == ValueType.TEXT))
            .toList();
    List<String> cells =
        new ArrayList<>(joined.stream().flatMap(table -> listColumns(table, _ -> true)).toList());
    Collections.shuffle(cells, random);
    return filtered.isEmpty()
        ? null
        : "SELECT "
            + String.join(", ", cells.subList(0, Math.min(MAX_SELECTED_COUNT, cells.size())))
            + " FROM "
            + from
            + " WHERE "
            + filtered.get(random.nextInt(filtered.size()))
            + " = ?";
  }

  private synchronized void offerGraph(@Nullable MappingGraph graph) {
    if (graph != null && !running && graph.mappings().size() > 2 * warmedMappingCount) {
      running = true;
      warmedMappingCount = graph.mappings().size();
      try {
        workers.execute(() -> runQueries(graph));
      } catch (RejectedExecutionException e) {
        // The peer is shutting down.
        endFirstRun();
      }
    }
  }

  private void runQueries(MappingGraph graph) {
    try {
      QueryPipeline offline = pipeline.get().withDispatcher(EMPTY_DISPATCHER);
      Random random = new Random(graph.version());
      List<Mapping> mappings = new ArrayList<>(graph.removeRetainedLinks().mappings().values());
      Collections.shuffle(mappings, random);
      Deadline blockingEnd = Deadline.afterMillis(BLOCKING_MILLIS);
      Deadline decliningEnd = Deadline.afterMillis(MAX_DECLINING_MILLIS);
      Deadline end = Deadline.afterMillis(MAX_DURATION_MILLIS);
      for (Mapping mapping : mappings.subList(0, Math.min(MAX_MAPPING_COUNT, mappings.size()))) {

        if (decliningEnd.isExpired()) {
          endFirstRun();
        }
        if (!end.isExpired()
            && !(blockingEnd.isExpired() && pipeline.get().hasAnsweredQueries())
            && !Thread.currentThread().isInterrupted()
            && !mapping.rules().isEmpty()) {
          runTargetQueries(offline, graph, mapping, random);
        }
      }
    } finally {
      endFirstRun();
      synchronized (this) {
        running = false;
      }
    }
    offerGraph(graphs.getLatestGraph());
  }

  private void endFirstRun() {
    rampUp.recordWarmUpEnd();
    firstRun.complete(null);
  }

  private void runTargetQueries(
      QueryPipeline offline, MappingGraph graph, Mapping mapping, Random random) {
    Layout layout = graph.getLayout(mapping.target());
    List<Table> filled =
        mapping.rules().stream()
            .map(rule -> layout.tables().get(rule.targetTableIndex()))
            .distinct()
            .toList();
    for (int index = 0; index < QUERIES_PER_MAPPING; index++) {
      String sql = deriveQuery(layout, filled, random);
      if (sql != null) {
        runQuery(
            offline,
            NetworkView.createView(graph, Manifests.EMPTY),
            createCall(mapping.target(), sql));
      }
    }
  }

  private static QueryCall createCall(String asker, String sql) {
    QueryRequest request =
        new QueryRequest(QueryRequest.Kind.QUERY, asker, new byte[0], System.nanoTime(), false);
    QueryBody body =
        new QueryBody(
            sql, List.of("warm-up"), BLOCKING_MILLIS, OptionalLong.empty(), CoverageForm.FULL);
    return new QueryCall(0, request, body);
  }

  private static void runQuery(QueryPipeline pipeline, NetworkView view, QueryCall call) {
    try {
      pipeline.runQuery(
          call, view, Deadline.afterMillis(BLOCKING_MILLIS), SearchScheduler.IMMEDIATE, () -> {});
    } catch (PeerQueryException e) {
      LoggerFactory.getLogger(WarmUp.class)
          .debug("A warm-up query was refused with {}", e.getCode());
    }
  }

  private static Optional<String> findJoinCondition(Table first, Table second) {
    return findReference(first, second).or(() -> findReference(second, first));
  }

  /** Returns the equality of a foreign key of {@code child} with the key of {@code parent}. */
  private static Optional<String> findReference(Table child, Table parent) {
    Optional<Column> key =
        parent.columns().stream()
            .filter(column -> column.local() && column.referencedTable() == null)
            .findFirst();
    return child.columns().stream()
        .filter(column -> column.local() && parent.name().equals(column.referencedTable()))
        .findFirst()
        .flatMap(
            foreignKey ->
                key.map(
                    column ->
                        quoteColumn(child, foreignKey) + " = " + quoteColumn(parent, column)));
  }

  private static String quoteColumn(Table table, Column column) {
    return quoteName(table.name()) + "." + quoteName(column.name());
  }

  private static Stream<String> listColumns(Table table, Predicate<Column> condition) {
    return table.columns().stream()
        .filter(column -> !column.local() && condition.test(column))
        .map(column -> quoteColumn(table, column));
  }

  private static long countNeighbors(Layout layout, Table table) {
    return layout.tables().stream()
        .filter(other -> findJoinCondition(table, other).isPresent())
        .count();
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
