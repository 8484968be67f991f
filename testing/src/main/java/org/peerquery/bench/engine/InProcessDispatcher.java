package org.peerquery.bench.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.RequestScreen;

/**
 * Screens subqueries by the members' summaries, and passes the rest to the members' evaluators,
 * which have their own threads. The databases must not change. Thread-safe.
 */
final class InProcessDispatcher implements Dispatcher, AutoCloseable {
  private final Map<String, DatabaseEvaluator> evaluators = new HashMap<>();
  private final Map<String, DataSummary> summaries = new ConcurrentHashMap<>();
  private final AtomicLong sentCount = new AtomicLong();

  InProcessDispatcher(Map<String, Catalog> catalogs) {
    catalogs.forEach((peer, catalog) -> evaluators.put(peer, new DatabaseEvaluator(catalog)));
  }

  /** Returns how many subqueries have passed the screen. */
  long getSentCount() {
    return sentCount.get();
  }

  /** Fetches the summaries, to which members add the columns that subqueries have tested. */
  void refreshSummaries() {
    evaluators.forEach(
        (peer, evaluator) ->
            evaluator.findCurrentSummary(
                summary -> {
                  if (summary != null) {
                    summaries.put(peer, summary);
                  }
                }));
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    RequestScreen screen = new RequestScreen(selection.filters());
    List<CompletableFuture<SubqueryResult>> replies = new ArrayList<>();
    for (PeerSubquery subquery : subqueries) {
      DataSummary summary = summaries.get(subquery.peer());
      // A peer counts the requests of a shared snapshot, so it must receive each.
      replies.add(
          summary != null
                  && selection.snapshot() == null
                  && screen.excludesSubquery(subquery.body(), summary)
              ? CompletableFuture.completedFuture(summary.getEmptyResult())
              : sendSubquery(asker, subquery, selection, deadline));
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> replies.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<SubqueryResult> sendSubquery(
      String asker, PeerSubquery subquery, Selection selection, Deadline deadline) {
    CompletableFuture<SubqueryResult> reply = new CompletableFuture<>();
    SubqueryEvaluator.Task task =
        new SubqueryEvaluator.Task(
            sentCount.incrementAndGet(), asker, subquery.subquery(), selection, deadline);
    Objects.requireNonNull(evaluators.get(subquery.peer()))
        .submitBatch(
            List.of(task),
            completions -> reply.complete(completions.getFirst().getResultWithState()));
    return reply.completeOnTimeout(
        SubqueryResult.ofFailure(UnreachedReason.TIMEOUT),
        deadline.getRemainingMillis(),
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    evaluators.values().forEach(DatabaseEvaluator::close);
  }
}
