package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Layout;
import org.peerquery.storage.summary.DataSummary;

/**
 * What the reads of one dispatch share.
 *
 * @param executor evaluates the records that arrive
 * @param assemblyListener runs for each subquery that is assembled
 * @param isOutdatedMember selects the mirrors that get no request
 */
record Dispatch(
    EventLoop eventLoop,
    Executor executor,
    Runnable assemblyListener,
    TargetRouter router,
    Predicate<String> isOutdatedMember,
    SummaryStore summaries,
    Map<String, Layout> layouts,
    Selection selection,
    RequestHeader header,
    ResultCollector collector,
    DispatchCounters counters) {

  /** Returns null if {@code peer} has no summary, or one that may exclude too much. */
  @Nullable DataSummary findSummary(String peer) {
    DataSummary summary = summaries.findSummary(peer);
    Layout layout = summary == null || summary.hasPeriods() ? null : layouts.get(peer);
    return summary != null && layout != null && summary.mayLackPeriods(layout) ? null : summary;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing filters would read all of their values.
  Selection selectRows(MemberRead read) {
    return read.filters() == selection.filters()
        ? selection
        : selection.withFilters(read.filters());
  }

  /** {@code encodedSelection} is null for that of the dispatch. Thread-safe. */
  Target createTarget(
      MemberRead read, EncodedSubquery subquery, byte @Nullable [] encodedSelection) {
    summaries.recordSubquery(read.getPeer());
    // An earlier release closes its stream at a selection's revision, but fails only this subquery.
    boolean testsPeriods =
        read.filters().stream().anyMatch(filter -> filter.domain().hasPeriodPattern());
    return Target.ofSubquery(
        read.getPeer(),
        testsPeriods ? subquery.requirePeriodSpellings() : subquery,
        encodedSelection);
  }

  void runOnEventLoop(Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(task);
    }
  }
}
