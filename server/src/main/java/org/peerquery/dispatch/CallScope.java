package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.proto.DispatchProto.Call.Priority;

/** The calls and timers that are cancelled together. Confined to the event loop. */
final class CallScope {
  private final Dispatch dispatch;
  private final RequestHeader header;
  private final List<Runnable> cancellations = new ArrayList<>();
  private final ReplicaCalls replicaCalls;
  private boolean isClosed;

  /** The owner must close the scope by the deadline of {@code header}. */
  CallScope(Dispatch dispatch, RequestHeader header) {
    this.dispatch = dispatch;
    this.header = header;
    replicaCalls = new ReplicaCalls(dispatch, this);
  }

  void sendRequests(List<MemberRequest> requests, Priority livePriority) {
    List<MemberRequest> snapshotRequests = new ArrayList<>();
    List<MemberRequest> liveRequests = new ArrayList<>();
    for (MemberRequest request : requests) {
      (request.read().manifest() == null ? liveRequests : snapshotRequests).add(request);
    }
    replicaCalls.sendRequests(snapshotRequests);
    sendTargets(
        liveRequests.stream().map(MemberRequest::target).toList(),
        livePriority,
        (index, encodedResult) -> {
          MemberRequest request = liveRequests.get(index);
          SubqueryResult result = request.decoder().apply(encodedResult);
          if (result != null) {
            request.listener().accept(result);
          }
        });
  }

  void sendTargets(List<Target> targets, Priority priority, ResultListener listener) {
    if (!targets.isEmpty() && !isClosed) {
      // A peer counts the requests of a shared snapshot, so they must not arrive twice.
      long hedgeDelayMillis =
          dispatch.selection().snapshot() == null
              ? HedgePolicy.computeRelayDelayMillis(dispatch.header().deadline())
              : 0;
      dispatch.counters().sent.add(targets.size());
      addCancellation(
          dispatch
              .router()
              .sendTargets(header.withPriority(priority), targets, hedgeDelayMillis, listener));
    }
  }

  void scheduleTask(Runnable task, long delayMillis) {
    if (!isClosed && !dispatch.eventLoop().isShuttingDown()) {
      Future<?> timer = dispatch.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
      addCancellation(() -> timer.cancel(false));
    }
  }

  /** Runs {@code cancellation} when the scope is closed, at once if it is. */
  void addCancellation(Runnable cancellation) {
    if (isClosed) {
      cancellation.run();
    } else {
      cancellations.add(cancellation);
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      cancellations.forEach(Runnable::run);
      cancellations.clear();
    }
  }
}
