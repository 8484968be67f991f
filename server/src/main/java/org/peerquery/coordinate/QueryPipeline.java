package org.peerquery.coordinate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.peerquery.coordinate.QueryCounters.Counter;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionPermit;
import org.peerquery.execute.ExportPage;
import org.peerquery.execute.ExportRequest;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.model.Askers;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.ServiceProto.QueryReply;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.SearchScheduler;
import org.peerquery.sql.QueryParser;
import org.peerquery.sql.SearchWarnings;
import org.peerquery.trace.QueryRunner;
import org.peerquery.trace.RowTracer;

/**
 * The path of one query on one graph version, from its SQL to the reply for its asking peer.
 * Thread-safe.
 */
final class QueryPipeline {

  private final QueryParser parser;
  private final Planner planner;
  private final QueryExecutor executor;
  private final QueryCounters counters;
  private final QueryLog log = new QueryLog();
  private final boolean logsAnswers;
  private volatile boolean hasAnswered;
  private volatile long lastStartNanos = System.nanoTime();
  private final AnswerWriter answerWriter;

  QueryPipeline(Dispatcher dispatcher, QueryCounters counters, UnaryOperator<String> fullNames) {
    this(new QueryParser(), new Planner(), new AnswerWriter(fullNames), dispatcher, counters, true);
  }

  private QueryPipeline(
      QueryParser parser,
      Planner planner,
      AnswerWriter answerWriter,
      Dispatcher dispatcher,
      QueryCounters counters,
      boolean logsAnswers) {
    this.logsAnswers = logsAnswers;
    this.parser = parser;
    this.planner = planner;
    this.answerWriter = answerWriter;
    this.executor = new QueryExecutor(dispatcher);
    this.counters = counters;
  }

  /** Returns a pipeline that shares this one's planner, but neither counts nor logs its answers. */
  QueryPipeline withDispatcher(Dispatcher dispatcher) {
    return new QueryPipeline(parser, planner, answerWriter, dispatcher, new QueryCounters(), false);
  }

  void prepareGraph(MappingGraph graph) {
    planner.prepareGraph(graph);
  }

  void prepareAsker(MappingGraph graph, String asker) {
    planner.prepareAsker(graph, asker);
  }

  /** Returns the time since the last query started, or else since this object was created. */
  long measureIdleMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastStartNanos);
  }

  boolean hasAnsweredQueries() {
    return hasAnswered;
  }

  /** Blocks the calling thread until the reply is ready. */
  QueryReply runQuery(
      QueryCall call,
      NetworkView view,
      Deadline deadline,
      SearchScheduler searches,
      ExecutionPermit permit) {
    MappingGraph graph = view.graph();
    String asker = call.request().asker();
    long startNanos = System.nanoTime();
    lastStartNanos = startNanos;
    try {
      checkNotCancelled(deadline);
      Query query =
          parser.parseQuery(
              call.body().sql(), call.body().params(), asker, graph.getMemberLayout(asker));
      checkTracedRow(call, query);
      view.missingCodeRows().checkQuery(graph, asker, query);
      QueryPlan plan = planner.planQuery(graph, asker, query, deadline, searches);
      permit.setSuspended(false);
      List<String> warnings = listWarnings(query, plan);
      long plannedNanos = counters.addElapsed(Counter.PLANNING_MICROSECONDS, startNanos);
      if (call.request().kind() == QueryRequest.Kind.EXPLAIN) {
        return ExplanationWriter.writeExplanation(graph, query, plan, warnings);
      }
      boolean startsInTime = QueryBudget.hasTimeToExecute(deadline, call.body().timeoutMillis());
      boolean isDelayed = QueryBudget.isDelayed(deadline, call.body().timeoutMillis());
      String client = Askers.formatAsker(asker, call.request().clientId());
      ExportRequest export = call.body().export();
      ExportPage page =
          export == null || call.request().kind() != QueryRequest.Kind.QUERY
              ? null
              : ExportPage.planPage(query, export);
      Answer answer = executor.executeQuery(view, client, query, plan, page, deadline, permit);
      checkNotCancelled(deadline);
      boolean hasTimeout = answer.unreached().containsValue(UnreachedReason.TIMEOUT);
      boolean hasIncompletePlan = answer.unreached().containsValue(UnreachedReason.REWRITING_LIMIT);
      boolean hasLateStart = !startsInTime || (isDelayed && haveMostPeersTimedOut(answer));
      if (deadline.isExpired() ? hasTimeout || hasIncompletePlan : hasTimeout && hasLateStart) {
        // A partial answer would report healthy peers for a late start or a pause of this process.
        throw new PeerQueryException(
            ErrorCode.DEADLINE_EXCEEDED,
            "the coordinator was too late to ask all peers within timeout_ms; retry, or raise timeout_ms");
      }
      if (call.request().kind() == QueryRequest.Kind.TRACE) {
        // Each subgraph has its own planner, since it would evict the shared one's compiled graph.
        QueryRunner runner =
            (subgraph, peer, probe) ->
                executor.executeQuery(
                    view,
                    client,
                    probe,
                    new Planner(MemoryBudget.TEMPORARY_PLANNER.getBytes())
                        .planQuery(subgraph, peer, probe, deadline),
                    null,
                    deadline,
                    permit);
        return TraceWriter.writeTrace(
            graph.version(),
            new RowTracer(graph, asker, query, runner).traceRow(plan, answer, call.body().row()));
      }
      long executedNanos = counters.addElapsed(Counter.EXECUTION_MICROSECONDS, plannedNanos);
      QueryReply reply =
          answerWriter.writeAnswer(
              call,
              graph,
              view.getVersions().dataVersion(),
              query,
              plan,
              answer,
              addWarnings(warnings, query, answer, export != null),
              page == null ? null : new ExportWriter(page, view.manifests()));
      counters.addElapsed(Counter.SERIALIZATION_MICROSECONDS, executedNanos);
      recordAnswer(call, graph, answer);
      hasAnswered = true;
      return reply;
    } catch (PeerQueryException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      log.logInternalError(call, graph.version(), e);
      throw new PeerQueryException(
          ErrorCode.INTERNAL_ERROR,
          "internal error; the coordinator's log has the details under query " + call.formatId(),
          e);
    }
  }

  /** Fewer timeouts may be stalled peers, which must cost only their own rows. */
  private static boolean haveMostPeersTimedOut(Answer answer) {
    return 2 * Collections.frequency(answer.unreached().values(), UnreachedReason.TIMEOUT)
        > Math.max(2, answer.coverage().getPeers().size());
  }

  private static void checkTracedRow(QueryCall call, Query query) {
    int cellCount = call.body().row().size();
    boolean isTrace = call.request().kind() == QueryRequest.Kind.TRACE;
    if (isTrace && query.aggregation() != null) {
      throw new PeerQueryException(
          ErrorCode.UNSUPPORTED_SQL,
          "an aggregated row has no single path; remove GROUP BY and the aggregates, and trace a row of that answer");
    }
    if (cellCount != (isTrace ? query.columnNames().size() : 0)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          isTrace
              ? "row has "
                  + cellCount
                  + " cells; pass one for each of the columns "
                  + query.columnNames()
              : "only POST /v1/trace takes the field row");
    }
  }

  private static List<String> listWarnings(Query query, QueryPlan plan) {
    return Stream.concat(
            SearchWarnings.listWarnings(query).stream(),
            plan.goalPlans().values().stream().flatMap(goalPlan -> goalPlan.warnings().stream()))
        .distinct()
        .toList();
  }

  private static List<String> addWarnings(
      List<String> planWarnings, Query query, Answer answer, boolean isExport) {
    List<String> warnings = new ArrayList<>(planWarnings);
    warnings.addAll(answer.warnings());
    if (!isExport && answer.unreached().containsValue(UnreachedReason.ROW_LIMIT)) {
      warnings.add(
          ExportPage.allowsPages(query)
              ? "more rows match than one answer can hold; add a filter, or get them all with 'peerquery export'"
              : "more rows match than can be counted or ranked; add a filter, or get the plain rows with 'peerquery export'");
    }
    return warnings;
  }

  private void recordAnswer(QueryCall call, MappingGraph graph, Answer answer) {
    counters.addCount(answer.isComplete() ? Counter.ANSWERS_COMPLETE : Counter.ANSWERS_PARTIAL, 1);
    counters.addCount(Counter.ANSWERS_WITH_SUBQUERIES, answer.hasAssembledSubquery() ? 1 : 0);
    counters.addCount(Counter.ANSWER_ROWS, answer.rows().size());
    if (logsAnswers) {
      log.logAnswer(call, graph.version(), answer.rows().size(), answer.unreached());
    }
  }

  private static void checkNotCancelled(Deadline deadline) {
    if (deadline.isCancelled()) {
      throw new PeerQueryException(ErrorCode.DEADLINE_EXCEEDED, "the query was cancelled");
    }
  }
}
