package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.summary.DataSummary;

/**
 * The results of one dispatch that follow from live members' summaries or cached records. Each
 * counts once a sweep has confirmed its summary. Filled on the dispatching thread, and then
 * confined to the event loop.
 */
final class Predictions implements SummaryChecker.Waiter {
  /** Receives the members that have not confirmed their summary. */
  interface MismatchListener {
    /** {@code failure} is null if the member has replied. */
    void handleMismatch(
        int index, PeerSubquery subquery, DataSummary summary, @Nullable UnreachedReason failure);
  }

  private record Prediction(
      int index,
      PeerSubquery subquery,
      DataSummary summary,
      SummaryChecker.Entry entry,
      SubqueryResult result) {}

  private final SummaryChecker checker;
  private final ResultCollector collector;
  private final long startNanos;
  private final MismatchListener listener;
  private final List<Prediction> pending = new ArrayList<>();

  /** The leading elements of {@code pending} whose observation has been requested. */
  private int requestedCount;

  private boolean isWaiting;

  Predictions(
      SummaryChecker checker,
      ResultCollector collector,
      long startNanos,
      MismatchListener listener) {
    this.checker = checker;
    this.collector = collector;
    this.startNanos = startNanos;
    this.listener = listener;
  }

  /** {@link #confirmResults} must follow. */
  void addResult(
      int index,
      PeerSubquery subquery,
      DataSummary summary,
      SummaryChecker.Entry entry,
      SubqueryResult result) {
    pending.add(new Prediction(index, subquery, summary, entry, result));
  }

  /** Passes the added results to the collector as they are confirmed. */
  void confirmResults() {
    for (; requestedCount < pending.size(); requestedCount++) {
      Prediction added = pending.get(requestedCount);
      SummaryChecker.Entry entry = checker.requestObservation(added.entry, startNanos);
      if (entry != added.entry) {
        pending.set(
            requestedCount,
            new Prediction(added.index, added.subquery, added.summary, entry, added.result));
      }
    }
    if (isWaiting) {
      // An added result may have been confirmed already, and then no further reply follows.
      var _ = readPending();
    } else {
      isWaiting = true;
      checker.addWaiter(this);
    }
  }

  @Override
  public boolean readObservations() {
    isWaiting = !readPending();
    return !isWaiting;
  }

  /** Returns whether no result awaits its confirmation. */
  private boolean readPending() {
    int keptCount = 0;
    for (int position = 0; position < pending.size() && !collector.isFinished(); position++) {
      Prediction prediction = pending.get(position);
      SummaryChecker.Observation observation = prediction.entry.findObservation(startNanos);
      if (observation == null) {
        pending.set(keptCount++, prediction);
      } else if (observation.failure() == null
          && observation.summaryId() == prediction.summary.getId()) {
        collector.setResult(prediction.index, prediction.result);
      } else {
        listener.handleMismatch(
            prediction.index, prediction.subquery, prediction.summary, observation.failure());
      }
    }
    requestedCount = collector.isFinished() ? 0 : keptCount;
    pending.subList(requestedCount, pending.size()).clear();
    return pending.isEmpty();
  }
}
