package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Manifest;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SemiJoin;
import org.peerquery.storage.summary.SemiJoinScreen;

/**
 * Obtains the results of the snapshot members in one dispatch. It screens on the caller's thread,
 * and is then confined to the event loop.
 *
 * <p>The manifest fixes each member's state, so a summary or a cached result of that snapshot needs
 * no confirmation. A subquery goes to one replica, and to the next if that fails or is slow.
 */
final class SnapshotReads {
  /**
   * If more than one in this many is slow, so is the network, and hedging would add to its load.
   */
  private static final int HEDGED_SHARE_DIVISOR = 4;

  private static final int MIN_HEDGED_COUNT = 3;

  /** A request for more rows is slow by itself. */
  private static final int MAX_SMALL_ROW_LIMIT = 1_024;

  private static final class Read {
    final int index;
    final Target target;
    final Manifest manifest;

    /** In the order in which they were asked. */
    final List<String> askedReplicas = new ArrayList<>(1);

    /** As {@link SemiJoinScreen} reports them. */
    final Map<SemiJoin, Integer> missingFilters;

    int failureCount;

    Read(int index, Target target, Manifest manifest, Map<SemiJoin, Integer> missingFilters) {
      this.missingFilters = missingFilters;
      this.index = index;
      this.target = target;
      this.manifest = manifest;
    }

    boolean hasUnaskedReplica() {
      return askedReplicas.size() <= manifest.mirrors().holders().size();
    }
  }

  private final Dispatch dispatch;
  private final ReplicaSelector replicas;
  private final ResultCollector collector;
  private final List<Read> reads = new ArrayList<>();

  SnapshotReads(Dispatch dispatch, ReplicaSelector replicas) {
    this.dispatch = dispatch;
    this.replicas = replicas;
    this.collector = dispatch.collector();
  }

  void screenSubquery(int index, PeerSubquery subquery, Manifest manifest) {
    DataSummary summary = dispatch.findSummary(subquery.peer());
    if (summary != null && summary.getStateId() != manifest.snapshotId()) {
      summary = null;
    }
    Target target = dispatch.createTarget(subquery, summary);
    Map<SemiJoin, Integer> missingFilters = new HashMap<>(0);
    if (target != null
        && (summary == null
            || !new SemiJoinScreen(dispatch.screen(), summary, missingFilters)
                .excludesSubquery(subquery.subquery()))) {
      reads.add(new Read(index, target, manifest, missingFilters));
    } else {
      collector.presetResult(index, Objects.requireNonNull(summary).getEmptyResult());
    }
  }

  void startCalls() {
    sendReads(reads);
    long minDelayMillis =
        dispatch.selection().rowLimit() <= MAX_SMALL_ROW_LIMIT ? 0 : computeForcedDelayMillis();
    scheduleHedge(
        Math.max(minDelayMillis, replicas.getHedgeDelayMillis()), computeForcedDelayMillis());
  }

  /**
   * After {@code forcedDelayMillis} it hedges however many reads are slow, up to the coordinator's
   * limit, since the outage of a site silences many replicas at once.
   */
  private void scheduleHedge(long delayMillis, long forcedDelayMillis) {
    boolean isForced = forcedDelayMillis <= delayMillis;
    if (reads.stream().anyMatch(this::canHedge)) {
      collector.scheduleTask(
          () -> {
            List<Read> slowReads = reads.stream().filter(this::canHedge).toList();
            if (slowReads.size() <= Math.max(MIN_HEDGED_COUNT, reads.size() / HEDGED_SHARE_DIVISOR)
                || (isForced
                    && replicas.reserveForcedHedges(slowReads.size(), System.nanoTime()))) {
              dispatch.counters().hedged.add(slowReads.size());
              sendReads(slowReads);
            }
            scheduleHedge(
                2 * delayMillis,
                isForced ? computeForcedDelayMillis() : forcedDelayMillis - delayMillis);
          },
          Math.min(delayMillis, forcedDelayMillis));
    }
  }

  private long computeForcedDelayMillis() {
    return QueryBudget.computeLargeHedgeDelayMillis(dispatch.header().deadline());
  }

  private boolean canHedge(Read read) {
    return collector.isPending(read.index) && read.hasUnaskedReplica();
  }

  /** Sends each of {@code sent} to a replica that it has not been sent to. */
  private void sendReads(List<Read> sent) {
    long sentNanos = System.nanoTime();
    List<Target> targets = new ArrayList<>(sent.size());
    for (Read read : sent) {
      String replica = replicas.selectReplica(read.manifest, read.askedReplicas, sentNanos);
      read.askedReplicas.add(replica);
      targets.add(
          read.target.redirectToSnapshot(
              replica,
              read.manifest.snapshotId(),
              read.manifest.revision(),
              read.hasUnaskedReplica()));
    }
    dispatch.sendTargets(
        targets,
        Priority.IMMEDIATE,
        (index, result, isCached) -> {
          if (handleResult(sent.get(index), targets.get(index).peer(), result) && !isCached) {
            replicas.recordLatency(System.nanoTime() - sentNanos);
          }
        });
  }

  /** Returns whether {@code replica} has supplied the result. */
  private boolean handleResult(Read read, String replica, byte[] encodedResult) {
    SubqueryResult result = collector.decodeResult(read.index, encodedResult);
    if (result == null) {
      return false;
    }
    UnreachedReason failure = result.failure();
    if (failure == null && result.rows().isEmpty()) {
      read.missingFilters.forEach(
          (semiJoin, filterBytes) ->
              dispatch.summaries().recordEmptyResult(read.target.peer(), semiJoin, filterBytes));
    }
    if (failure == null
        || failure == UnreachedReason.ROW_LIMIT
        || failure == UnreachedReason.LAYOUT_CHANGED) {
      read.askedReplicas
          .subList(0, read.askedReplicas.indexOf(replica))
          .forEach(replicas::recordFailure);
      collector.setResult(read.index, result);
      return true;
    }
    replicas.recordFailure(replica);
    read.failureCount++;
    if (read.hasUnaskedReplica()) {
      sendReads(List.of(read));
    } else if (read.failureCount == read.askedReplicas.size()) {
      collector.setResult(read.index, result);
    }
    return false;
  }
}
