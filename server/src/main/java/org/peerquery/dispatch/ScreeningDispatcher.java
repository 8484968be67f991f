package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;
import org.peerquery.model.UnreachedReason;

/**
 * Screens each member by its summary, and answers for the others from their records where it can.
 * Only the remaining subqueries are assembled. See {@link MemberReads}.
 *
 * @param isOutdatedMember selects the members below the minimum release
 * @param manifests names the snapshots to read; the other peers are read live
 * @param layouts those that the subqueries are for, by peer
 */
record ScreeningDispatcher(
    EventLoop eventLoop,
    TargetRouter router,
    SummaryStore summaries,
    RecordCache records,
    TableCopier copier,
    SummaryChecker checker,
    DispatchCounters counters,
    Predicate<String> isOutdatedMember,
    Manifests manifests,
    Map<String, Layout> layouts)
    implements Dispatcher {

  ScreeningDispatcher(
      EventLoop eventLoop,
      TargetRouter router,
      SummaryStore summaries,
      RecordCache records,
      TableCopier copier,
      DispatchCounters counters,
      Predicate<String> isOutdatedMember) {
    this(
        eventLoop,
        router,
        summaries,
        records,
        copier,
        new SummaryChecker(eventLoop, router),
        counters,
        isOutdatedMember,
        Manifests.EMPTY,
        Map.of());
  }

  @Override
  public void prepareSnapshots(Manifests offered) {
    summaries.offerManifests(offered);
    records.offerManifests(offered);
  }

  @Override
  public Dispatcher pinManifests(Manifests pinned) {
    prepareSnapshots(pinned);
    return new ScreeningDispatcher(
        eventLoop,
        router,
        summaries,
        records,
        copier,
        checker,
        counters,
        isOutdatedMember,
        pinned,
        layouts);
  }

  @Override
  public Dispatcher pinLayouts(Map<String, Layout> pinned) {
    return new ScreeningDispatcher(
        eventLoop,
        router,
        summaries,
        records,
        copier,
        checker,
        counters,
        isOutdatedMember,
        manifests,
        pinned);
  }

  @Override
  public Map<String, Long> getCounters() {
    return counters.getTotals();
  }

  @Override
  public boolean isOutdated(String peer) {
    return isOutdatedMember.test(peer);
  }

  @Override
  public void prepareQuery() {
    checker.requestSweep();
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    ResultCollector collector =
        new ResultCollector(subqueries.size(), MemoryPool.SHARED, listener.getMemory());
    collector.setOverflowListener(index -> listener.handleOverflow(subqueries.get(index)));
    collector.setLastResultListener(index -> listener.handleLastResult(subqueries.get(index)));
    collector.setStragglerListener(listener::handleStragglers);
    listener.setExpiryAction(collector::deliverArrivedResults);
    Dispatch dispatch =
        new Dispatch(
            eventLoop,
            listener.getExecutor(),
            listener::handleAssembledSubquery,
            router,
            isOutdatedMember,
            summaries,
            layouts,
            selection,
            RequestHeader.encodeHeader(asker, selection, deadline),
            collector,
            counters);
    counters.planned.add(subqueries.size());
    MemberReads reads = new MemberReads(dispatch, checker, records, copier);
    try {
      reads.screenSubqueries(subqueries, manifests);
      if (!collector.isFinished()) {
        reads.prepareRequests();
      }
    } catch (RuntimeException | Error e) {
      // This releases the memory of the results so far.
      collector.failPending(UnreachedReason.OVERLOADED);
      throw e;
    }
    return collector.collectResults(eventLoop, deadline, reads::startCalls);
  }
}
