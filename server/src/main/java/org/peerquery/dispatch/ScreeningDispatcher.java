package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.QueryBudget;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.storage.summary.DataSummary;

/**
 * Sends subqueries only to the peers whose summary does not exclude them, and with only the listed
 * values that each may have. The other subqueries are never assembled.
 *
 * <p>A result that follows from a summary, or from a relay's cache, is <i>predicted</i>. It counts
 * once the {@link SummaryChecker} has confirmed that summary. Otherwise the subquery is sent after
 * all.
 */
final class ScreeningDispatcher implements Dispatcher {
  private final EventLoop eventLoop;
  private final TargetRouter router;
  private final SummaryStore summaries;
  private final SummaryChecker checker;

  ScreeningDispatcher(EventLoop eventLoop, TargetRouter router, SummaryStore summaries) {
    this.eventLoop = eventLoop;
    this.router = router;
    this.summaries = summaries;
    this.checker = new SummaryChecker(eventLoop, router);
  }

  @Override
  public void prepareQuery() {
    checker.requestSweep();
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    return dispatchSubqueries(asker, subqueries, selection, deadline, _ -> {});
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    Dispatch dispatch = new Dispatch(asker, subqueries, selection, deadline);
    dispatch.collector.setOverflowListener(index -> listener.handleOverflow(subqueries.get(index)));
    dispatch.collector.setStragglerListener(listener::handleStragglers);
    for (int index = 0; index < subqueries.size() && !deadline.isExpired(); index++) {
      dispatch.screenSubquery(index);
    }
    return dispatch.collector.collectResults(eventLoop, deadline, dispatch::startCalls);
  }

  /** {@code summary} is the one that {@code target} presumes. */
  private record Request(int index, Target target, @Nullable DataSummary summary) {}

  private record Prediction(int index, DataSummary summary, SubqueryResult result) {}

  /** Screens on the caller's thread, and is then confined to the event loop. */
  private final class Dispatch {
    private final List<PeerSubquery> subqueries;
    private final Selection selection;
    private final RequestHeader header;
    private final long startNanos;
    private final ResultCollector collector;
    private final List<Request> requests = new ArrayList<>();
    private final List<Prediction> predictions = new ArrayList<>();
    private int confirmedCount;

    Dispatch(String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
      this.subqueries = subqueries;
      this.selection = selection;
      this.header = RequestHeader.encodeHeader(asker, selection, deadline);
      this.startNanos = deadline.getStartNanos();
      this.collector = new ResultCollector(subqueries.size(), MemoryPool.SHARED);
    }

    void screenSubquery(int index) {
      PeerSubquery subquery = subqueries.get(index);
      String peer = subquery.peer();
      DataSummary summary = selection.snapshot() == null ? summaries.findSummary(peer) : null;
      SummaryChecker.Observation observation =
          summary == null ? null : checker.findObservation(peer, startNanos);
      boolean isConfirmed = false;
      if (summary != null && observation != null && observation.failure() == null) {
        isConfirmed = observation.summaryId() == summary.getId();
        if (isConfirmed) {
          confirmedCount++;
        } else {
          summaries.markOutdated(peer, summary);
          summary = null;
        }
      }
      if (summary == null) {
        summaries.recordSubquery(peer);
        requests.add(createPlainRequest(index));
        return;
      }
      List<Selection.Filter> filters = summary.narrowFilters(subquery, selection.filters());
      if (filters != null) {
        summaries.recordSubquery(peer);
        requests.add(new Request(index, createTarget(subquery, filters, summary), summary));
        return;
      }
      SubqueryResult result = SubqueryResult.EMPTY.withStateId(summary.getStateId());
      if (isConfirmed) {
        collector.presetResult(index, result);
      } else {
        predictions.add(new Prediction(index, summary, result));
      }
    }

    void startCalls() {
      // A later round, or one after slow planning, has seen a batch pass.
      sendRequests(
          requests, 2 * confirmedCount > subqueries.size() ? Priority.URGENT : Priority.BATCHED);
      predictions.forEach(this::confirmPrediction);
    }

    private Request createPlainRequest(int index) {
      PeerSubquery subquery = subqueries.get(index);
      return new Request(index, Target.ofSubquery(subquery.peer(), subquery.subquery()), null);
    }

    @SuppressWarnings(
        "ReferenceEquality") // narrowFilters returns its argument if it drops nothing.
    private Target createTarget(
        PeerSubquery subquery, List<Selection.Filter> filters, DataSummary summary) {
      return new Target(
          subquery.peer(),
          subquery.subquery(),
          filters == selection.filters()
              ? null
              : SelectionCodec.encodeSelection(selection.withFilters(filters)),
          summary.hasRepeatableResults() ? summary.getId() : 0);
    }

    private void sendRequests(List<Request> sent, Priority priority) {
      if (sent.isEmpty() || collector.isFinished()) {
        return;
      }
      collector.addCancellation(
          router.sendTargets(
              header.withPriority(priority),
              sent.stream().map(Request::target).toList(),
              // A peer counts the requests of a shared snapshot, so they must not arrive twice.
              selection.snapshot() == null
                  ? QueryBudget.computeHedgeDelayMillis(header.deadline())
                  : 0,
              (index, result, isCached) -> handleResult(sent.get(index), result, isCached)));
    }

    private void handleResult(Request request, byte[] encodedResult, boolean isCached) {
      SubqueryResult result = collector.decodeResult(request.index, encodedResult);
      if (result == null) {
        return;
      }
      DataSummary summary = request.summary;
      if (summary == null
          || result.failure() != null
          || (!isCached && request.target.selection() == null)) {
        collector.setResult(request.index, result);
      } else if (result.stateId() != summary.getStateId()) {
        // Another state can have the values that were dropped from the selection.
        resendSubquery(request.index, summary);
      } else if (isCached) {
        confirmPrediction(new Prediction(request.index, summary, result));
      } else {
        collector.setResult(request.index, result);
      }
    }

    private void confirmPrediction(Prediction prediction) {
      int index = prediction.index;
      checker.awaitObservation(
          subqueries.get(index).peer(),
          startNanos,
          observation -> {
            if (observation.failure() != null) {
              collector.setResult(index, SubqueryResult.ofFailure(observation.failure()));
            } else if (observation.summaryId() == prediction.summary.getId()) {
              collector.setResult(index, prediction.result);
            } else {
              resendSubquery(index, prediction.summary);
            }
          });
    }

    private void resendSubquery(int index, DataSummary outdated) {
      if (collector.isFinished()) {
        return;
      }
      summaries.markOutdated(subqueries.get(index).peer(), outdated);
      // Assembling the subquery would block the event loop.
      var _ =
          CompletableFuture.supplyAsync(() -> createPlainRequest(index), Thread::startVirtualThread)
              .thenAcceptAsync(
                  request -> sendRequests(List.of(request), Priority.URGENT), eventLoop);
    }
  }
}
