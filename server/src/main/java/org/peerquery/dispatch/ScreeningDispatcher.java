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
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.storage.summary.RequestScreen;

/**
 * Sends subqueries only to the peers whose summary does not exclude them, and with only the listed
 * values that each may have. The other subqueries are never assembled.
 *
 * @param isOutdatedMember selects the members below the minimum release
 * @param manifests says which peers are read by {@link SnapshotReads}; the others are read by
 *     {@link LiveReads}
 * @param layouts those that the subqueries are for, by peer
 */
record ScreeningDispatcher(
    EventLoop eventLoop,
    TargetRouter router,
    SummaryStore summaries,
    SummaryChecker checker,
    ReplicaSelector replicas,
    DispatchCounters counters,
    Predicate<String> isOutdatedMember,
    Manifests manifests,
    Map<String, Layout> layouts)
    implements Dispatcher {

  ScreeningDispatcher(
      EventLoop eventLoop,
      TargetRouter router,
      SummaryStore summaries,
      DispatchCounters counters,
      Predicate<String> isOutdatedMember) {
    this(
        eventLoop,
        router,
        summaries,
        new SummaryChecker(eventLoop, router),
        new ReplicaSelector(),
        counters,
        isOutdatedMember,
        Manifests.EMPTY,
        Map.of());
  }

  @Override
  public Dispatcher pinManifests(Manifests pinned) {
    summaries.offerManifests(pinned);
    return new ScreeningDispatcher(
        eventLoop,
        router,
        summaries,
        checker,
        replicas,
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
        checker,
        replicas,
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
    ResultCollector collector = new ResultCollector(subqueries.size(), MemoryPool.SHARED);
    collector.setOverflowListener(index -> listener.handleOverflow(subqueries.get(index)));
    collector.setStragglerListener(listener::handleStragglers);
    listener.setExpiryAction(collector::deliverArrivedResults);
    Dispatch dispatch =
        new Dispatch(
            router,
            summaries,
            layouts,
            selection,
            new RequestScreen(selection.filters()),
            RequestHeader.encodeHeader(asker, selection, deadline),
            collector,
            counters);
    counters.planned.add(subqueries.size());
    dispatch.assembleWidePlan(subqueries);
    LiveReads liveReads = new LiveReads(dispatch, subqueries, checker, eventLoop);
    SnapshotReads snapshotReads = new SnapshotReads(dispatch, replicas);
    for (int index = 0; index < subqueries.size() && !deadline.isExpired(); index++) {
      Manifest manifest = manifests.findSnapshotManifest(subqueries.get(index).peer());
      if (manifest == null) {
        liveReads.screenSubquery(index);
      } else {
        snapshotReads.screenSubquery(index, subqueries.get(index), omitOutdatedMirrors(manifest));
      }
    }
    return collector.collectResults(
        eventLoop,
        deadline,
        () -> {
          snapshotReads.startCalls();
          liveReads.startCalls();
        });
  }

  private Manifest omitOutdatedMirrors(Manifest manifest) {
    MirrorSet mirrors = manifest.mirrors();
    for (String holder : manifest.mirrors().holders()) {
      if (isOutdated(holder)) {
        mirrors = mirrors.setHolder(holder, false);
      }
    }
    return mirrors.holders().size() == manifest.mirrors().holders().size()
        ? manifest
        : manifest.reviseMirrors(manifest.revision(), mirrors);
  }
}
