package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.peerquery.dispatch.PeerHealth.ReplicaJob;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;

/**
 * Sends the requests of one scope for snapshots. Each goes directly to one replica, and to the next
 * if that fails or is slow. Confined to the event loop.
 */
final class ReplicaCalls {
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
  private final PeerHealth health;
  private final HedgePolicy policy;
  private final CallScope scope;
  private final List<Call> allCalls = new ArrayList<>();

  ReplicaCalls(Dispatch dispatch, CallScope scope) {
    this.dispatch = dispatch;
    this.scope = scope;
    this.health = dispatch.router().getHealth();
    this.policy = dispatch.router().getHedgePolicy();
  }

  void sendRequests(List<MemberRequest> requests) {
    if (requests.isEmpty()) {
      return;
    }
    List<Call> calls = requests.stream().map(Call::new).toList();
    allCalls.addAll(calls);
    policy.recordCalls(calls.size());
    sendCalls(calls);
    scheduleHedge(
        calls,
        policy.computeReplicaDelayMillis(
            dispatch.selection().rowLimit(), dispatch.header().deadline()),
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
   * After {@code forcedDelayMillis} it hedges however many calls are slow, within the budget of the
   * {@link HedgePolicy}.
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
                && policy.tryAcquire(slowCalls.size(), isForced)) {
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
    int pendingCount = (int) allCalls.stream().filter(Call::canHedge).count();
    return HedgePolicy.isIsolated(pendingCount, pendingCount, allCalls.size());
  }

  private long computeForcedDelayMillis() {
    return HedgePolicy.computeForcedDelayMillis(dispatch.header().deadline());
  }

  /** Sends each of {@code calls} to a replica that it has not been sent to. */
  private void sendCalls(List<Call> calls) {
    long sentNanos = System.nanoTime();
    List<Target> targets = new ArrayList<>(calls.size());
    for (Call call : calls) {
      String replica = health.selectReplica(call.manifest, ReplicaJob.READ, call.askedReplicas);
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
          .forEach(slower -> health.recordReplicaFailure(slower, ReplicaJob.READ));
      policy.recordLatency(System.nanoTime() - sentNanos);
      call.finishCall(result);
      return;
    }
    health.recordReplicaFailure(replica, ReplicaJob.READ);
    call.failureCount++;
    if (call.hasUnaskedReplica()
        && call.request.isAwaited().getAsBoolean()
        && (failure != UnreachedReason.OVERLOADED
            || policy.tryAcquire(1, /* isRequired= */ true))) {
      sendCalls(List.of(call));
    } else if (call.failureCount == call.askedReplicas.size()) {
      call.finishCall(result);
    }
  }
}
