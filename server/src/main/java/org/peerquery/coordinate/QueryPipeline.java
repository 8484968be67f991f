package org.peerquery.coordinate;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerquery.coordinate.QueryCounters.Counter;
import org.peerquery.coordinate.admission.Admission;
import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;
import org.peerquery.coordinate.admission.LargeQueryLimit;
import org.peerquery.coordinate.admission.LargeQueryPermit;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.execute.Answer;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.sql.QueryParser;

/**
 * The path of one query on one graph version, from its SQL to the bytes of its response.
 * Thread-safe.
 */
final class QueryPipeline {

  /** A query that fails sooner than this had too short a timeout to say anything about load. */
  private static final long MIN_CONGESTED_MILLIS = 100;

  @SuppressWarnings(
      "ArrayRecordComponent") // The body is passed on without a copy and never compared.
  record Outcome(byte[] body, LoadSignal signal) {}

  private final QueryParser parser;
  private final Planner planner;
  private final QueryExecutor executor;
  private final QueryCounters counters;
  private final QueryLog log = new QueryLog();
  private volatile boolean hasAnswered;
  private final AnswerWriter answerWriter = new AnswerWriter();
  private final AtomicInteger planningCount = new AtomicInteger();
  private final int maxPlanningCount = Runtime.getRuntime().availableProcessors();
  private final Admission largeQueries =
      new Admission(new LargeQueryLimit(Runtime.getRuntime().availableProcessors()));

  QueryPipeline(Dispatcher dispatcher, QueryCounters counters) {
    this(new QueryParser(), new Planner(), dispatcher, counters);
  }

  private QueryPipeline(
      QueryParser parser, Planner planner, Dispatcher dispatcher, QueryCounters counters) {
    this.parser = parser;
    this.planner = planner;
    this.executor = new QueryExecutor(dispatcher);
    this.counters = counters;
  }

  /** Returns a pipeline that shares this one's planner, and none of its counters. */
  QueryPipeline withDispatcher(Dispatcher dispatcher) {
    return new QueryPipeline(parser, planner, dispatcher, new QueryCounters());
  }

  void prepareGraph(MappingGraph graph) {
    planner.prepareGraph(graph);
  }

  boolean hasAnsweredQueries() {
    return hasAnswered;
  }

  /** Returns whether more queries are being planned than there are cores. */
  boolean isPlanningBacklogged() {
    return planningCount.get() > maxPlanningCount;
  }

  /** Blocks the calling thread until the response is ready. */
  Outcome runQuery(QueryCall call, MappingGraph graph, Deadline deadline) {
    String asker = call.request().asker();
    long startNanos = System.nanoTime();
    try (LargeQueryPermit largePermit = new LargeQueryPermit(largeQueries, asker, deadline)) {
      checkNotCancelled(deadline);
      Query query =
          parser.parseQuery(call.body().sql(), call.body().params(), asker, graph.getLayout(asker));
      QueryPlan plan = planQuery(graph, asker, query, deadline);
      List<String> warnings = listWarnings(plan);
      long plannedNanos = counters.addElapsed(Counter.PLANNING_MICROSECONDS, startNanos);
      if (call.request().kind() == QueryRequest.Kind.EXPLAIN) {
        return new Outcome(
            ExplanationWriter.writeExplanation(call, graph, query, plan, warnings),
            LoadSignal.NONE);
      }
      Answer answer =
          executor.executeQuery(asker, query, plan, deadline, largePermit::acquirePermit);
      checkNotCancelled(deadline);
      long executedNanos = counters.addElapsed(Counter.EXECUTION_MICROSECONDS, plannedNanos);
      byte[] body =
          answerWriter.writeAnswer(call, graph.version(), query.columnNames(), answer, warnings);
      counters.addElapsed(Counter.SERIALIZATION_MICROSECONDS, executedNanos);
      recordAnswer(call, graph, answer);
      hasAnswered = true;
      // A large query is slow, and can be refused memory, on an idle network too.
      return new Outcome(
          body,
          largePermit.wasRequested()
              ? LoadSignal.NONE
              : classifyLoad(
                  answer,
                  TimeUnit.NANOSECONDS.toMillis(executedNanos - startNanos),
                  call.body().timeoutMillis()));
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

  private static LoadSignal classifyLoad(Answer answer, long elapsedMillis, long timeoutMillis) {
    int timeoutCount = Collections.frequency(answer.unreached().values(), UnreachedReason.TIMEOUT);
    if (answer.unreached().containsValue(UnreachedReason.OVERLOADED)) {
      return LoadSignal.CONGESTION;
    }
    if (timeoutCount > 0 && timeoutCount <= Math.max(1, answer.coverage().getPeers().size() / 10)) {
      return LoadSignal.STALLED_PEERS;
    }
    if (elapsedMillis > Math.max(MIN_CONGESTED_MILLIS, timeoutMillis / 3)) {
      return timeoutCount > 0 ? LoadSignal.COLLAPSE : LoadSignal.CONGESTION;
    }
    return elapsedMillis < Math.min(timeoutMillis, QueryBody.DEFAULT_TIMEOUT_MILLIS) / 6
        ? LoadSignal.HEADROOM
        : LoadSignal.NONE;
  }

  private QueryPlan planQuery(MappingGraph graph, String asker, Query query, Deadline deadline) {
    planningCount.incrementAndGet();
    try {
      return planner.planQuery(graph, asker, query, deadline);
    } finally {
      planningCount.decrementAndGet();
    }
  }

  private static List<String> listWarnings(QueryPlan plan) {
    return plan.goalPlans().values().stream()
        .flatMap(goalPlan -> goalPlan.warnings().stream())
        .distinct()
        .toList();
  }

  private void recordAnswer(QueryCall call, MappingGraph graph, Answer answer) {
    counters.addCount(answer.isComplete() ? Counter.ANSWERS_COMPLETE : Counter.ANSWERS_PARTIAL, 1);
    counters.addCount(Counter.ANSWER_ROWS, answer.rows().size());
    log.logAnswer(call, graph.version(), answer.rows().size(), answer.unreached());
  }

  private static void checkNotCancelled(Deadline deadline) {
    if (deadline.isCancelled()) {
      throw new PeerQueryException(ErrorCode.DEADLINE_EXCEEDED, "the query was cancelled");
    }
  }
}
