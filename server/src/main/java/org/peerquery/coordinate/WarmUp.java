package org.peerquery.coordinate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.registry.GraphSource;
import org.slf4j.LoggerFactory;

/**
 * Runs queries that it derives from the mappings, without sending a message, so that the JIT has
 * compiled the parser and the planner before users wait for them. It runs on the first graph, and
 * again whenever the mappings have doubled, as they do while a network is set up.
 */
final class WarmUp {
  /** How long a coordinator passes queries on to others. */
  private static final long BLOCKING_MILLIS = 4_000;

  /** How long the warm-up continues while no user's query takes over. */
  private static final long MAX_DURATION_MILLIS = 60_000;

  private static final int MAX_TABLE_COUNT = 150;
  private static final int QUERIES_PER_TABLE = 8;
  private static final Dispatcher EMPTY_DISPATCHER =
      (_, subqueries, _, _) ->
          CompletableFuture.completedFuture(
              Collections.nCopies(subqueries.size(), SubqueryResult.EMPTY));

  private final GraphSource graphs;
  private final Supplier<QueryPipeline> pipeline;
  private final Executor workers;
  private int warmedMappingCount = -1;
  private boolean running;
  private final CompletableFuture<@Nullable Void> firstRun = new CompletableFuture<>();

  private WarmUp(GraphSource graphs, Supplier<QueryPipeline> pipeline, Executor workers) {
    this.graphs = graphs;
    this.pipeline = pipeline;
    this.workers = workers;
  }

  /** Returns a future that completes when the first run has ended. */
  static CompletableFuture<?> startWarmUp(
      GraphSource graphs, Supplier<QueryPipeline> pipeline, Executor workers) {
    WarmUp warmUp = new WarmUp(graphs, pipeline, workers);
    graphs.addGraphListener(warmUp::offerGraph);
    warmUp.offerGraph(graphs.getLatestGraph());
    return warmUp.firstRun;
  }

  /**
   * Returns a query on the table that {@code rule} fills, with a filter on one of the columns that
   * it fills and a join along one foreign key, or null if it fills no shared text column.
   */
  static @Nullable String deriveQuery(Layout layout, Rule rule, Random random) {
    Table table = layout.tables().get(rule.targetTableIndex());
    List<Column> filled =
        IntStream.range(0, table.columns().size())
            .filter(index -> !(rule.select().outputs().get(index) instanceof Expression.Literal))
            .mapToObj(table.columns()::get)
            .toList();
    List<String> cells = new ArrayList<>(listTextColumns("a", filled));
    String from = quoteName(table.name()) + " a";
    Column foreignKey = filled.isEmpty() ? null : filled.get(random.nextInt(filled.size()));
    for (Table referenced : layout.tables()) {
      Optional<Column> key = referenced.columns().stream().filter(Column::local).findFirst();
      if (foreignKey != null
          && foreignKey.local()
          && referenced.name().equals(foreignKey.referencedTable())
          && key.isPresent()) {
        from +=
            " JOIN "
                + quoteName(referenced.name())
                + " b ON b."
                + quoteName(key.get().name())
                + " = a."
                + quoteName(foreignKey.name());
        cells.addAll(listTextColumns("b", referenced.columns()));
      }
    }
    Collections.shuffle(cells, random);
    return cells.isEmpty()
        ? null
        : "SELECT "
            + String.join(", ", cells.subList(0, Math.min(6, cells.size())))
            + " FROM "
            + from
            + " WHERE "
            + cells.getLast()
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
        firstRun.complete(null);
      }
    }
  }

  private void runQueries(MappingGraph graph) {
    try {

      Random random = new Random(graph.version());
      List<Mapping> mappings = new ArrayList<>(graph.mappings().values());
      Collections.shuffle(mappings, random);
      Deadline blockingEnd = Deadline.afterMillis(BLOCKING_MILLIS);
      Deadline end = Deadline.afterMillis(MAX_DURATION_MILLIS);
      for (Mapping mapping : mappings.subList(0, Math.min(MAX_TABLE_COUNT, mappings.size()))) {
        if (blockingEnd.isExpired()) {
          firstRun.complete(null);
        }
        if (!end.isExpired()
            && !(blockingEnd.isExpired() && pipeline.get().hasAnsweredQueries())
            && !Thread.currentThread().isInterrupted()
            && !mapping.rules().isEmpty()) {
          runTableQueries(graph, mapping, random);
        }
      }
    } finally {
      firstRun.complete(null);
      synchronized (this) {
        running = false;
      }
    }
    offerGraph(graphs.getLatestGraph());
  }

  /**
   * Queries one table in several shapes, of which the later ones are projections of a wide plan.
   */
  private void runTableQueries(MappingGraph graph, Mapping mapping, Random random) {
    QueryPipeline offline = pipeline.get().withDispatcher(EMPTY_DISPATCHER);
    Rule rule = mapping.rules().get(random.nextInt(mapping.rules().size()));
    for (int index = 0; index < QUERIES_PER_TABLE; index++) {
      String sql = deriveQuery(graph.getLayout(mapping.target()), rule, random);
      if (sql != null) {
        runQuery(offline, graph, mapping.target(), sql, random.nextBoolean());
      }
    }
  }

  private static void runQuery(
      QueryPipeline offline, MappingGraph graph, String asker, String sql, boolean acceptsGzip) {
    QueryRequest request =
        new QueryRequest(
            QueryRequest.Kind.QUERY, asker, new byte[0], System.nanoTime(), acceptsGzip);
    QueryBody body = new QueryBody(sql, List.of("warm-up"), BLOCKING_MILLIS, OptionalLong.empty());
    try {
      offline.runQuery(
          new QueryCall(0, request, body), graph, Deadline.afterMillis(BLOCKING_MILLIS));
    } catch (PeerQueryException e) {
      LoggerFactory.getLogger(WarmUp.class).debug("The warm-up query {} was refused", sql, e);
    }
  }

  private static List<String> listTextColumns(String alias, List<Column> columns) {
    return columns.stream()
        .filter(column -> !column.local() && column.type() == ValueType.TEXT)
        .map(column -> alias + "." + quoteName(column.name()))
        .toList();
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
