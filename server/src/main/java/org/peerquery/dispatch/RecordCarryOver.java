package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.RecordCache.RecordKey;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.record.ChangeImpact;
import org.peerquery.record.FetchKey;
import org.peerquery.record.FetchOutcome;
import org.peerquery.record.RecordSet;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;
import org.peerquery.transport.NettyTransport;

/**
 * Moves the cached records that a live member's commits have not affected to its new state, and
 * drops the others. See {@link ChangeImpact}.
 */
record RecordCarryOver(
    NettyTransport transport, TargetRouter router, RecordCache cache, DispatchCounters counters) {
  private static final int LOOKUP_ROW_LIMIT = 1_024;
  private static final long LOOKUP_TIMEOUT_MILLIS = 2_000;

  /** Does not block. No query may have seen {@code next} yet. */
  void replaceState(
      String peer, DataSummary previous, DataSummary next, @Nullable StateChange change) {
    Stream<Map.Entry<FetchKey, FetchOutcome>> entries = cache.takeEntries(peer, previous.getId());
    if (entries != null
        && change != null
        && change.connectsSummaries(previous.getId(), next.getId())) {
      RecordCache.State state = cache.findState(peer, next.getId(), 0);
      if (state != null) {
        ChangeImpact impact =
            new ChangeImpact(
                change.changesByTable(), subquery -> readRows(peer, subquery, next.getStateId()));
        Thread.startVirtualThread(() -> keepEntries(entries, impact, state));
      }
    }
  }

  private void keepEntries(
      Stream<Map.Entry<FetchKey, FetchOutcome>> entries,
      ChangeImpact impact,
      RecordCache.State state) {
    entries.forEach(
        each -> {
          FetchKey fetchKey = each.getKey();
          FetchOutcome entry = each.getValue();
          RecordSet records = entry.records();
          if (records == null || !impact.mayChangeRecords(fetchKey, records)) {
            cache.putEntry(new RecordKey(state, fetchKey), entry);
            counters.keptFetches.increment();
          } else {
            counters.outdatedFetches.increment();
          }
        });
  }

  /** Blocks. Returns null unless the member has read all rows in the state {@code stateId}. */
  private @Nullable List<Row> readRows(String peer, EncodedSubquery subquery, long stateId) {
    RequestHeader header =
        RequestHeader.encodeHeader(
            transport.getLocalName(),
            new Selection(List.of(), null, LOOKUP_ROW_LIMIT, /* isProbe= */ true),
            Deadline.afterMillis(LOOKUP_TIMEOUT_MILLIS));
    EventLoop eventLoop = transport.getEventLoop();
    if (eventLoop.isShuttingDown()) {
      return null;
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          Runnable cancellation =
              router.sendTargets(
                  header,
                  List.of(Target.ofSubquery(peer, subquery, null)),
                  0,
                  (_, encodedResult) -> reply.complete(encodedResult));
          var _ = reply.thenRunAsync(cancellation, eventLoop);
        });
    SubqueryResult result =
        Results.decodeOrFail(
            reply
                .completeOnTimeout(
                    Results.encodeFailure(UnreachedReason.TIMEOUT),
                    LOOKUP_TIMEOUT_MILLIS,
                    TimeUnit.MILLISECONDS)
                .join());
    return result.failure() == null && result.stateId() == stateId ? result.rows() : null;
  }
}
