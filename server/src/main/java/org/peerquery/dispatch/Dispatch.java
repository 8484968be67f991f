package org.peerquery.dispatch;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.model.Layout;
import org.peerquery.model.QueryBudget;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.RequestScreen;

/** What the reads of live and of snapshot members share in one dispatch. */
record Dispatch(
    TargetRouter router,
    SummaryStore summaries,
    Map<String, Layout> layouts,
    Selection selection,
    RequestScreen screen,
    RequestHeader header,
    ResultCollector collector,
    DispatchCounters counters) {
  /** One core assembles so many goals in about 100 ms. */
  private static final int MIN_PARALLEL_GOAL_COUNT = 3_000;

  /** Returns null if {@code peer} has no summary, or one that may exclude too much. */
  @Nullable DataSummary findSummary(String peer) {
    DataSummary summary = summaries.findSummary(peer);
    Layout layout = layouts.get(peer);
    return summary != null && layout != null && summary.mayLackPeriods(layout) ? null : summary;
  }

  /**
   * Returns null if {@code summary} excludes {@code subquery}. Otherwise assembles it, so the event
   * loop must not call this. Only the dispatching thread may pass a summary.
   */
  @SuppressWarnings("ReferenceEquality") // narrowFilters returns its argument if it drops nothing.
  @Nullable Target createTarget(PeerSubquery subquery, @Nullable DataSummary summary) {
    List<Selection.Filter> filters =
        summary == null ? selection.filters() : screen.narrowFilters(subquery.body(), summary);
    if (filters == null) {
      return null;
    }
    summaries.recordSubquery(subquery.peer());
    // An earlier release closes its stream at a selection's revision, but fails only this subquery.
    boolean testsPeriods = filters.stream().anyMatch(filter -> filter.domain().hasPeriodPattern());
    return new Target(
        subquery.peer(),
        testsPeriods ? subquery.subquery().requirePeriodSpellings() : subquery.subquery(),
        filters == selection.filters()
            ? null
            : SelectionCodec.encodeSelection(selection.withFilters(filters)),
        summary != null && summary.hasRepeatableResults() ? summary.getId() : 0,
        "",
        0,
        false);
  }

  /**
   * Assembles on several cores the subqueries that no summary excludes, if they have many goals.
   * Only the dispatching thread may call it.
   */
  void assembleWidePlan(List<PeerSubquery> subqueries) {
    if (countUnassembledGoals(subqueries) >= MIN_PARALLEL_GOAL_COUNT) {
      List<PeerSubquery> matching = subqueries.stream().filter(this::mayMatch).toList();
      if (countUnassembledGoals(matching) >= MIN_PARALLEL_GOAL_COUNT) {
        matching.parallelStream()
            .filter(_ -> !header.deadline().isExpired())
            .forEach(PeerSubquery::subquery);
      }
    }
  }

  private boolean mayMatch(PeerSubquery subquery) {
    DataSummary summary = findSummary(subquery.peer());
    return summary == null || !screen.excludesSubquery(subquery.body(), summary);
  }

  private static int countUnassembledGoals(List<PeerSubquery> subqueries) {
    int count = 0;
    for (PeerSubquery subquery : subqueries) {
      count += subquery.body().isAssembled() ? 0 : subquery.paths().size();
    }
    return count;
  }

  /** On the event loop. The calls end with the dispatch. */
  void sendTargets(List<Target> targets, Priority priority, ResultListener listener) {
    if (!targets.isEmpty() && !collector.isFinished()) {
      // A peer counts the requests of a shared snapshot, so they must not arrive twice.
      long hedgeDelayMillis =
          selection.snapshot() == null ? QueryBudget.computeHedgeDelayMillis(header.deadline()) : 0;
      counters.sent.add(targets.size());
      collector.addCancellation(
          router.sendTargets(
              header.withPriority(priority),
              targets,
              hedgeDelayMillis,
              (index, result, isCached) -> {
                if (isCached) {
                  counters.cached.increment();
                }
                listener.handleResult(index, result, isCached);
              }));
    }
  }
}
