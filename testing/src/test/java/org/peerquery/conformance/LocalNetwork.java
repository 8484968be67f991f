package org.peerquery.conformance;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.lint.MappingChecker;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.QueryBudget;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

/**
 * A whole network in one process: the real parser, planner, executor and databases, without
 * sockets.
 */
public final class LocalNetwork implements AutoCloseable {
  /** The planning step, which a test can replace with a faulty one. */
  public interface Planning {
    QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline);
  }

  private static final long TIMEOUT_MILLIS = 120_000;

  private final NetworkData data;
  private final Map<String, DatabaseEvaluator> evaluators = new TreeMap<>();
  private final LocalDispatcher dispatcher = new LocalDispatcher(evaluators);
  private final Map<ExecutionLimits, QueryExecutor> executors = new ConcurrentHashMap<>();
  private final QueryParser parser = new QueryParser();
  private final Planning planning;
  private MappingGraph graph;

  public LocalNetwork(NetworkDirectory directory) {
    this(directory, new Planner()::planQuery);
  }

  LocalNetwork(NetworkDirectory directory, Planning planning) {
    this.data = NetworkData.loadNetwork(directory);
    this.graph = data.graph();
    this.planning = planning;
    data.catalogs()
        .forEach((peer, catalog) -> evaluators.put(peer, new DatabaseEvaluator(catalog)));
  }

  public NetworkData getData() {
    return data;
  }

  public MappingGraph getGraph() {
    return graph;
  }

  /**
   * Saves a mapping as a new version, or deletes it if {@code sql} is empty. As in a running
   * network, a mapping that closes a refused cycle changes nothing.
   */
  public void saveMapping(String name, String sql) {
    SortedMap<String, Mapping> mappings = new TreeMap<>(graph.mappings());
    mappings.compute(
        name,
        (_, _) ->
            sql.isEmpty()
                ? null
                : MappingParser.parseMapping(name, sql, Map.copyOf(graph.layouts())::get));
    MappingGraph edited =
        new MappingGraph(graph.version() + 1, graph.layouts(), mappings, graph.brokenMappings());
    try {
      MappingChecker.checkCycles(edited, sql.isEmpty() ? Set.of() : Set.of(name));
    } catch (PeerQueryException e) {
      if (e.getCode() == ErrorCode.INVALID_MAPPING) {
        return;
      }
      throw e;
    }
    graph = edited;
  }

  public Query parseQuery(String peer, String sql, List<@Nullable Object> params) {
    return parser.parseQuery(sql, params, peer, graph.getLayout(peer));
  }

  /** {@code failures} gives for each failing peer how many requests it answers first. */
  public Answer executeQuery(
      String peer, Query query, Map<String, Integer> failures, ExecutionLimits limits) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    dispatcher.setFailures(failures);
    return executors
        .computeIfAbsent(limits, _ -> new QueryExecutor(dispatcher, limits))
        .executeQuery(peer, query, planning.planQuery(graph, peer, query, deadline), deadline);
  }

  /** {@code stalledPeer} fails each request only after the deadline of the peers has passed. */
  Answer executeStalledQuery(String peer, Query query, String stalledPeer, long timeoutMillis) {
    QueryPlan plan = planning.planQuery(graph, peer, query, Deadline.afterMillis(TIMEOUT_MILLIS));
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    Deadline stallEnd = QueryBudget.createPeerDeadline(deadline).shortenBy(-10);
    dispatcher.setFailures(Map.of(stalledPeer, 0));
    Dispatcher stalling =
        (asker, subqueries, selection, roundDeadline, listener) ->
            dispatcher
                .dispatchSubqueries(asker, subqueries, selection, roundDeadline, listener)
                .thenApplyAsync(
                    results -> results,
                    CompletableFuture.delayedExecutor(
                        subqueries.stream().anyMatch(each -> each.peer().equals(stalledPeer))
                            ? stallEnd.getRemainingMillis()
                            : 0,
                        TimeUnit.MILLISECONDS));
    return new QueryExecutor(stalling, ExecutionLimits.DEFAULT)
        .executeQuery(peer, query, plan, deadline);
  }

  @Override
  public void close() {
    evaluators.values().forEach(DatabaseEvaluator::close);
  }

  /** Replaces the graph, for a change that {@link #saveMapping} cannot express. */
  public void setGraph(MappingGraph changed) {
    graph = changed;
  }
}
