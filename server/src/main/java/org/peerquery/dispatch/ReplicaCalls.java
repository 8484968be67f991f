package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;

/**
 * Sends the requests of one dispatch for snapshots. Each goes directly to one replica, and to the
 * next if that fails or is slow. Confined to the event loop.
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
      return !isFinished && collector.isPending(request.read().index()) && hasUnaskedReplica();
    }

    void finishCall(SubqueryResult result) {
      isFinished = true;
      request.listener().accept(result);
    }
  }

  private final Dispatch dispatch;
  private final ReplicaSelector replicas;
  private final Predicate<String> isOutdatedMember;
  private final ResultCollector collector;
  private final List<Call> allCalls = new ArrayList<>();

  /** {@code isOutdatedMember} selects the mirrors that get no request. */
  ReplicaCalls(Dispatch dispatch, ReplicaSelector replicas, Predicate<String> isOutdatedMember) {
    this.dispatch = dispatch;
    this.replicas = replicas;
    this.isOutdatedMember = isOutdatedMember;
    this.collector = dispatch.collector();
  }

  void sendRequests(List<MemberRequest> requests) {
    if (requests.isEmpty()) {
      return;
    }
    List<Call> calls = requests.stream().map(Call::new).toList();
    allCalls.addAll(calls);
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
      if (isOutdatedMember.test(holder)) {
        mirrors = mirrors.setHolder(holder, false);
      }
    }
    return mirrors.holders().size() == manifest.mirrors().holders().size()
        ? manifest
        : manifest.reviseMirrors(manifest.revision(), mirrors);
  }

  /**
   * After {@code forcedDelayMillis} it hedges however many calls are slow, up to the coordinator's
   * limit, since the outage of a site silences many replicas at once.
   */
  private void scheduleHedge(List<Call> calls, long delayMillis, long forcedDelayMillis) {
    boolean isForced = forcedDelayMillis <= delayMillis;
    if (calls.stream().anyMatch(Call::canHedge)) {
      collector.scheduleTask(
          () -> {
            List<Call> slowCalls = calls.stream().filter(Call::canHedge).toList();
            if (!slowCalls.isEmpty()
                && (hasFewPendingCalls()
                    || (isForced
                        && replicas.reserveForcedHedges(slowCalls.size(), System.nanoTime())))) {
              dispatch.counters().hedged.add(slowCalls.size());
              sendCalls(slowCalls);
            }
            scheduleHedge(
                slowCalls,
                2 * delayMillis,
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
    return QueryBudget.computeLargeHedgeDelayMillis(dispatch.header().deadline());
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
    dispatch.sendTargets(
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
    if (call.hasUnaskedReplica()) {
      sendCalls(List.of(call));
    } else if (call.failureCount == call.askedReplicas.size()) {
      call.finishCall(result);
    }
  }
}
