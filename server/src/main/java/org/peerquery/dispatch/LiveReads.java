package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.storage.summary.DataSummary;

/**
 * Obtains the results of the live members in one dispatch. It screens on the caller's thread, and
 * is then confined to the event loop.
 *
 * <p>A result that follows from a summary, or from a relay's cache, is <i>predicted</i>. It counts
 * once the {@link SummaryChecker} has confirmed that summary. Otherwise the subquery is sent after
 * all.
 */
final class LiveReads {
  /** {@code summary} is the one that {@code target} presumes. */
  private record Request(int index, Target target, @Nullable DataSummary summary) {}

  private record Prediction(int index, DataSummary summary, SubqueryResult result) {}

  private final Dispatch dispatch;
  private final List<PeerSubquery> subqueries;
  private final SummaryChecker checker;
  private final EventLoop eventLoop;
  private final ResultCollector collector;
  private final long startNanos;
  private final List<Request> requests = new ArrayList<>();
  private final List<Prediction> predictions = new ArrayList<>();
  private int peerCount;
  private int confirmedCount;

  LiveReads(
      Dispatch dispatch,
      List<PeerSubquery> subqueries,
      SummaryChecker checker,
      EventLoop eventLoop) {
    this.dispatch = dispatch;
    this.subqueries = subqueries;
    this.checker = checker;
    this.eventLoop = eventLoop;
    this.collector = dispatch.collector();
    this.startNanos = dispatch.header().deadline().getStartNanos();
  }

  void screenSubquery(int index) {
    peerCount++;
    String peer = subqueries.get(index).peer();
    DataSummary summary =
        dispatch.selection().snapshot() == null ? dispatch.findSummary(peer) : null;
    if (summary == null) {
      requests.add(createPlainRequest(index));
      return;
    }
    SummaryChecker.Observation observation = checker.findObservation(peer, startNanos);
    boolean isAnswered = observation != null && observation.failure() == null;
    if (observation != null && isAnswered && observation.summaryId() != summary.getId()) {
      dispatch.summaries().markOutdated(peer, summary);
      requests.add(createPlainRequest(index));
      return;
    }
    confirmedCount += isAnswered ? 1 : 0;
    Target target = dispatch.createTarget(subqueries.get(index), summary);
    if (target != null) {
      requests.add(new Request(index, target, summary));
    } else if (isAnswered) {
      collector.presetResult(index, summary.getEmptyResult());
    } else {
      predictions.add(new Prediction(index, summary, summary.getEmptyResult()));
    }
  }

  void startCalls() {
    // A later round, or one after slow planning, has seen a batch pass.
    sendRequests(requests, 2 * confirmedCount > peerCount ? Priority.URGENT : Priority.BATCHED);
    predictions.forEach(this::confirmPrediction);
  }

  private Request createPlainRequest(int index) {
    return new Request(
        index, Objects.requireNonNull(dispatch.createTarget(subqueries.get(index), null)), null);
  }

  private void sendRequests(List<Request> sent, Priority priority) {
    dispatch.sendTargets(
        sent.stream().map(Request::target).toList(),
        priority,
        (index, result, isCached) -> handleResult(sent.get(index), result, isCached));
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
          if (observation.failure() == UnreachedReason.TIMEOUT
              && QueryBudget.waitsForSlowPeers(dispatch.header().deadline())) {
            // A check fails as soon as its peer is silent, but a subquery waits.
            sendPlainRequest(index);
          } else if (observation.failure() != null) {
            collector.setResult(index, SubqueryResult.ofFailure(observation.failure()));
          } else if (observation.summaryId() == prediction.summary.getId()) {
            collector.setResult(index, prediction.result);
          } else {
            resendSubquery(index, prediction.summary);
          }
        });
  }

  private void resendSubquery(int index, DataSummary outdated) {
    if (!collector.isFinished()) {
      dispatch.summaries().markOutdated(subqueries.get(index).peer(), outdated);
      sendPlainRequest(index);
    }
  }

  private void sendPlainRequest(int index) {
    var _ =
        CompletableFuture.supplyAsync(() -> createPlainRequest(index), Thread::startVirtualThread)
            .thenAcceptAsync(request -> sendRequests(List.of(request), Priority.URGENT), eventLoop);
  }
}
