package org.peerquery.dispatch;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.record.ChangeImpact;
import org.peerquery.record.MemberCopy;
import org.peerquery.record.RecordStore;
import org.peerquery.record.TableChanges;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;
import org.peerquery.transport.NettyTransport;

/**
 * Moves the cached records that a live member's commits have not affected to its new state, and
 * drops the others; see {@link ChangeImpact}. Updates its copied tables.
 */
record RecordCarryOver(
    NettyTransport transport, TargetRouter router, RecordCache cache, DispatchCounters counters) {
  private static final int LOOKUP_ROW_LIMIT = 1_024;
  private static final long LOOKUP_TIMEOUT_MILLIS = 2_000;

  /** Does not block. No query may have seen {@code next} yet. */
  void replaceState(
      String peer, DataSummary previous, DataSummary next, @Nullable StateChange change) {
    RecordStore store = cache.takeStore(peer, previous.getId());
    if (store == null) {
      return;
    }
    RecordCache.State state =
        change != null && change.connectsSummaries(previous.getId(), next.getId())
            ? cache.findState(peer, next.getId(), 0)
            : null;
    if (change == null || state == null) {
      store.close();
      return;
    }
    Map<Integer, TableChanges> changes = change.changesByTable();
    Function<EncodedSubquery, @Nullable List<Row>> reader =
        subquery -> readRows(peer, subquery, next.getStateId());
    MemberCopy copy = store.getCopy();
    store.passCopy(state.getStore(), changes.keySet());
    state.isUpdatingCopy = true;
    Thread.startVirtualThread(
        () -> {
          try {
            var _ = cache.putCopy(state, copy.applyChanges(changes, reader));
          } catch (PeerQueryException malformedOrTooLarge) {
            // The changed tables are scanned again.
          } finally {
            state.isUpdatingCopy = false;
          }
        });
    ChangeImpact impact = new ChangeImpact(changes, reader);
    Thread.startVirtualThread(
        () -> {
          RecordStore.MoveCounts counts = store.moveEntries(state.getStore(), impact);
          counters.keptFetches.add(counts.keptCount());
          counters.outdatedFetches.add(counts.outdatedCount());
        });
  }

  /** Blocks. Returns null unless the member has read all rows in the state {@code stateId}. */
  private @Nullable List<Row> readRows(String peer, EncodedSubquery subquery, long stateId) {
    SubqueryResult result =
        new MemberReader(transport, router)
            .readRows(
                Target.ofSubquery(peer, subquery, null), LOOKUP_ROW_LIMIT, LOOKUP_TIMEOUT_MILLIS);
    return result.failure() == null && result.stateId() == stateId ? result.rows() : null;
  }
}
