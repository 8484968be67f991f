package org.peerquery.execute;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.UnreachedReason;

/**
 * Fetches all rows of some subqueries, at a cost that the query's row limit bounds instead of the
 * size of the network. Confined to the query's thread.
 *
 * <p>Every peer is first probed: it sends its rows only if they are few. A peer with more gets a
 * larger probe, and then a request for all. Those requests start only while their rows would fit,
 * so a query for whole tables reads the few that fill its answer. See journal/heavy-queries.md.
 */
final class RowFetch {
  private static final int PROBE_GROWTH_FACTOR = 16;

  /** With two, one stalled peer does not hold up the others. */
  private static final int MIN_ACTIVE_COUNT = 2;

  /** Until one has finished, this many requests for all rows are assumed to fit. */
  private static final int INITIAL_FULL_REQUEST_COUNT = 4;

  private record Request(PeerSubquery subquery, boolean isProbe) {}

  private final Execution execution;
  private final Filters filters;
  private final Selection.@Nullable Count count;
  private final SourcedRows target;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Set<String> overflowedPeers = new HashSet<>();

  /** Requests for all rows come first, since they can make the remaining probes unnecessary. */
  private final Deque<Request> queue = new ArrayDeque<>(0);

  private boolean isFirstRoundDone;
  private int activeCount;
  private int expectedRowCount;
  private int largestRowCount;

  /** Why {@code target} takes no more rows. */
  private @Nullable UnreachedReason refusal;

  private RowFetch(
      Execution execution, Filters filters, Selection.@Nullable Count count, SourcedRows target) {
    this.count = count;
    this.execution = execution;
    this.filters = filters;
    this.target = target;
  }

  /** Adds all rows of {@code subqueries} that pass {@code filters} to {@code target}. */
  static CompletableFuture<Void> fetchRows(
      Execution execution, List<PeerSubquery> subqueries, Filters filters, SourcedRows target) {
    return new RowFetch(execution, filters, null, target).startFirstRound(subqueries);
  }

  /** Like {@link #fetchRows}, for each peer's {@code count} of those rows. */
  static CompletableFuture<Void> fetchCounts(
      Execution execution,
      List<PeerSubquery> subqueries,
      Filters filters,
      Selection.Count count,
      SourcedRows target) {
    return new RowFetch(execution, filters, count, target).startFirstRound(subqueries);
  }

  private CompletableFuture<Void> startFirstRound(List<PeerSubquery> subqueries) {
    return execution
        .dispatchSubqueries(
            subqueries,
            filters.createProbe(execution.getLimits().probeRowCount()).withCount(count),
            subquery -> {
              enqueueOverflow(subquery);
              startRequests();
            })
        .thenCompose(results -> finishFirstRound(subqueries, results));
  }

  private CompletableFuture<Void> finishFirstRound(
      List<PeerSubquery> subqueries, List<SubqueryResult> results) {
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).failure() == UnreachedReason.ROW_LIMIT) {
        enqueueOverflow(subqueries.get(index));
      } else {
        execution.acceptResult(subqueries.get(index).peer(), results.get(index), target);
      }
    }
    isFirstRoundDone = true;
    startRequests();
    return completion;
  }

  private void enqueueOverflow(PeerSubquery subquery) {
    if (overflowedPeers.add(subquery.peer())) {
      queue.addLast(new Request(subquery, true));
    }
  }

  private void startRequests() {
    ExecutionLimits limits = execution.getLimits();
    int freeRowCount = limits.maxRowCount() - target.size();
    if (refusal == null && freeRowCount == 0) {
      refusal = UnreachedReason.ROW_LIMIT;
    }
    while (!queue.isEmpty()) {
      Request request = queue.getFirst();
      int rowCount = estimateRowCount(request, limits);
      if (refusal != null) {
        execution.markUnreached(queue.removeFirst().subquery().peer(), refusal);
      } else if (activeCount < MIN_ACTIVE_COUNT || expectedRowCount + rowCount <= freeRowCount) {
        sendRequest(queue.removeFirst(), rowCount, freeRowCount);
      } else {
        break;
      }
    }
    if (isFirstRoundDone && activeCount == 0) {
      completion.complete(null);
    }
  }

  private int estimateRowCount(Request request, ExecutionLimits limits) {
    if (request.isProbe()) {
      return PROBE_GROWTH_FACTOR * limits.probeRowCount();
    }
    return largestRowCount > 0
        ? largestRowCount
        : limits.maxRowCount() / INITIAL_FULL_REQUEST_COUNT;
  }

  private void sendRequest(Request request, int rowCount, int freeRowCount) {
    activeCount++;
    expectedRowCount += rowCount;
    execution.admitRowCount(target.size() + expectedRowCount);
    var _ =
        execution
            .dispatchSubqueries(
                List.of(request.subquery()),
                (request.isProbe()
                        ? filters.createProbe(rowCount)
                        : filters.createSelection(null, freeRowCount))
                    .withCount(count))
            .thenAcceptAsync(
                results -> {
                  activeCount--;
                  expectedRowCount -= rowCount;
                  handleResult(request, results.getFirst());
                  startRequests();
                },
                execution::enqueueTask)
            .exceptionally(
                failure -> {
                  completion.completeExceptionally(failure);
                  return null;
                });
  }

  private void handleResult(Request request, SubqueryResult result) {
    if (request.isProbe() && result.failure() == UnreachedReason.ROW_LIMIT) {
      queue.addFirst(new Request(request.subquery(), false));
      return;
    }
    if (!request.isProbe()) {
      largestRowCount = Math.max(largestRowCount, result.rows().size());
    }
    UnreachedReason reason = execution.acceptResult(request.subquery().peer(), result, target);
    if (refusal == null) {
      refusal = reason;
    }
  }
}
