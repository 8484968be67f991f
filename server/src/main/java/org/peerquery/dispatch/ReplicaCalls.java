package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;

/**
 * Sends the requests of one scope for snapshots. Each goes directly to one replica, and to the next
 * if that fails or is slow. Confined to the event loop.
 */
final class ReplicaCalls {
  /**
   * If more than one in this many is slow, so is the network, and hedging would add to its load.
   */
  private static final int HEDGED_SHARE_DIVISOR = 4;

  private static final int MIN_HEDGED_COUNT = 3;

  /** A request for more rows is slow by itself. */
  private static final int MAX_SMALL_ROW_LIMIT = 1_024;

  private final class Call {
    final MemberRequest request;
    final Manifest manifest;

    /** In the order in which they were asked. */
    final List<String> askedReplicas = new ArrayList<>(1);

    int failureCount;
    boolean isFinished;

    Call(MemberRequest request) {
      this.request = request;
      this.manifest = omitOutdatedMirrors(Objects.requireNonNull(request.read().manifest()));
    }

    boolean hasUnaskedReplica() {
      return askedReplicas.size() <= manifest.mirrors().holders().size();
    }

    boolean canHedge() {
      return !isFinished && hasUnaskedReplica();
    }

    void finishCall(SubqueryResult result) {
      isFinished = true;
      request.listener().accept(result);
    }
  }

  private final Dispatch dispatch;
  private final ReplicaSelector replicas;
  private final CallScope scope;
  private final List<Call> allCalls = new ArrayList<>();

  ReplicaCalls(Dispatch dispatch, CallScope scope) {
    this.dispatch = dispatch;
    this.scope = scope;
    this.replicas = dispatch.replicas();
  }

  void sendRequests(List<MemberRequest> requests) {
    if (requests.isEmpty()) {
      return;
    }
    List<Call> calls = requests.stream().map(Call::new).toList();
    allCalls.addAll(calls);
    replicas.getRetryBudget().recordRequests(calls.size());
    sendCalls(calls);
    long minDelayMillis =
        dispatch.selection().rowLimit() <= MAX_SMALL_ROW_LIMIT ? 0 : computeForcedDelayMillis();
    scheduleHedge(
        calls,
        Math.max(minDelayMillis, replicas.getHedgeDelayMillis()),
        computeForcedDelayMillis());
  }

  private Manifest omitOutdatedMirrors(Manifest manifest) {
    MirrorSet mirrors = manifest.mirrors();
    for (String holder : manifest.mirrors().holders()) {
      if (dispatch.isOutdatedMember().test(holder)) {
        mirrors = mirrors.setHolder(holder, false);
      }
    }
    return mirrors.holders().size() == manifest.mirrors().holders().size()
        ? manifest
        : manifest.reviseMirrors(manifest.revision(), mirrors);
  }

  /**
   * After {@code forcedDelayMillis} it hedges however many calls are slow, within the {@link
   * RetryBudget}, since the outage of a site silences many replicas at once.
   */
  private void scheduleHedge(List<Call> calls, long delayMillis, long forcedDelayMillis) {
    boolean isForced = forcedDelayMillis <= delayMillis;
    if (calls.stream().anyMatch(Call::canHedge)) {
      scope.scheduleTask(
          () -> {
            List<Call> slowCalls =
                calls.stream()
                    .filter(call -> call.canHedge() && call.request.isAwaited().getAsBoolean())
                    .toList();
            if (!slowCalls.isEmpty()
                && (isForced || hasFewPendingCalls())
                && replicas
                    .getRetryBudget()
                    .tryAcquire(slowCalls.size(), isForced, System.nanoTime())) {
              dispatch.counters().hedged.add(slowCalls.size());
              sendCalls(slowCalls);
            }
            scheduleHedge(
                calls,
                Math.min(2 * delayMillis, Integer.MAX_VALUE),
                isForced ? computeForcedDelayMillis() : forcedDelayMillis - delayMillis);
          },
          Math.min(delayMillis, forcedDelayMillis));
    }
  }

  private boolean hasFewPendingCalls() {
    int maxCount = Math.max(MIN_HEDGED_COUNT, allCalls.size() / HEDGED_SHARE_DIVISOR);
    return allCalls.stream().filter(Call::canHedge).limit(maxCount + 1L).count() <= maxCount;
  }

  private long computeForcedDelayMillis() {
    return Math.max(
        ReplicaSelector.MIN_HEDGE_DELAY_MILLIS,
        QueryBudget.computeLargeHedgeDelayMillis(dispatch.header().deadline()));
  }

  /** Sends each of {@code calls} to a replica that it has not been sent to. */
  private void sendCalls(List<Call> calls) {
    long sentNanos = System.nanoTime();
    List<Target> targets = new ArrayList<>(calls.size());
    for (Call call : calls) {
      String replica = replicas.selectReplica(call.manifest, call.askedReplicas, sentNanos);
      call.askedReplicas.add(replica);
      targets.add(
          call.request
              .target()
              .redirectToSnapshot(
                  replica,
                  call.manifest.snapshotId(),
                  call.manifest.revision(),
                  call.hasUnaskedReplica()));
    }
    scope.sendTargets(
        targets,
        Priority.IMMEDIATE,
        (index, result) ->
            handleResult(calls.get(index), targets.get(index).peer(), result, sentNanos));
  }

  private void handleResult(Call call, String replica, byte[] encodedResult, long sentNanos) {
    SubqueryResult result = call.isFinished ? null : call.request.decoder().apply(encodedResult);
    if (result == null) {
      return;
    }
    UnreachedReason failure = result.failure();
    if (failure == null
        || failure == UnreachedReason.ROW_LIMIT
        || failure == UnreachedReason.LAYOUT_CHANGED) {
      call.askedReplicas
          .subList(0, call.askedReplicas.indexOf(replica))
          .forEach(replicas::recordFailure);
      replicas.recordLatency(System.nanoTime() - sentNanos);
      call.finishCall(result);
      return;
    }
    replicas.recordFailure(replica);
    call.failureCount++;
    if (call.hasUnaskedReplica()
        && call.request.isAwaited().getAsBoolean()
        && (failure != UnreachedReason.OVERLOADED
            || replicas
                .getRetryBudget()
                .tryAcquire(1, /* isRequired= */ true, System.nanoTime()))) {
      sendCalls(List.of(call));
    } else if (call.failureCount == call.askedReplicas.size()) {
      call.finishCall(result);
    }
  }
}
