package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator;

/** Calls the evaluators directly, and passes selections and results through their wire format. */
final class LocalDispatcher implements Dispatcher {
  private final Map<String, ? extends SubqueryEvaluator> evaluators;

  /** For each failing peer, how many more requests it answers. */
  private final Map<String, Integer> remainingReplies = new ConcurrentHashMap<>();

  private final AtomicLong nextTaskId = new AtomicLong();

  LocalDispatcher(Map<String, ? extends SubqueryEvaluator> evaluators) {
    this.evaluators = evaluators;
  }

  /**
   * Makes each peer of {@code failures} unreachable after that many replies, and all others
   * reachable.
   */
  void setFailures(Map<String, Integer> failures) {
    remainingReplies.clear();
    remainingReplies.putAll(failures);
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    Selection received = SelectionCodec.decodeSelection(SelectionCodec.encodeSelection(selection));
    List<SubqueryResult> results = new ArrayList<>();
    for (PeerSubquery subquery : subqueries) {
      Integer replyCount =
          remainingReplies.computeIfPresent(subquery.peer(), (_, count) -> count - 1);
      if (replyCount != null && replyCount < 0) {
        results.add(SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE));
        continue;
      }
      CompletableFuture<SubqueryResult> reply = new CompletableFuture<>();
      evaluators
          .get(subquery.peer())
          .submitBatch(
              List.of(
                  new SubqueryEvaluator.Task(
                      nextTaskId.incrementAndGet(),
                      asker,
                      subquery.subquery(),
                      received,
                      deadline)),
              completions -> reply.complete(completions.getFirst().result()));
      SubqueryResult result =
          reply
              .completeOnTimeout(
                  SubqueryResult.ofFailure(UnreachedReason.TIMEOUT),
                  deadline.getRemainingMillis(),
                  TimeUnit.MILLISECONDS)
              .join();
      results.add(SelectionCodec.decodeResult(SelectionCodec.encodeResult(result)));
    }
    return CompletableFuture.completedFuture(results);
  }
}
