package org.peerquery.storage.operator;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.record.RecordSource;
import org.peerquery.record.SortRange;
import org.peerquery.storage.scheduler.WorkBudget;

/** Computes a member's result from its fetched records, as that member would from its database. */
public final class RecordEvaluation {
  /** A subquery that needs more is left to its member, which bears the cost and reports it. */
  private static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_RESULT_BYTES = 4 << 20;

  private RecordEvaluation() {}

  /**
   * Returns the result without a state id, or null if a limit leaves it to the member.
   *
   * @param recordSets for each of {@code fetches} a set that serves it, all of one state
   * @param bound that of all members' results for {@code selection}, which can cut this one short
   */
  public static @Nullable SubqueryResult evaluateRecords(
      RecordPlan plan,
      List<RecordFetch> fetches,
      List<? extends RecordSource> recordSets,
      Selection selection,
      @Nullable PageBound bound,
      Deadline deadline) {
    if (recordSets.stream().allMatch(RecordSource::isEmpty)) {
      return SubqueryResult.EMPTY;
    }
    SortRange range = bound == null ? null : bound.createRange();
    WorkBudget budget = new WorkBudget(deadline, WORK_NANOS, WorkBudget.UNLIMITED, null);
    ResultCollector collector =
        new ResultCollector(selection, plan.getGoalCount(), MAX_RESULT_BYTES, budget);
    BitSet usedGoals = new BitSet();
    try {
      return budget
          .getMeter()
          .callMetered(
              () -> {
                for (int index = 0; index < fetches.size(); index++) {
                  plan.translateRecords(
                      fetches.get(index),
                      recordSets.get(index),
                      selection.filters(),
                      range,
                      () -> budget.chargeRows(1),
                      (row, goalIndex) -> {
                        usedGoals.set(goalIndex);
                        collector.addRow(row);
                      });
                }
                SubqueryResult result = collector.buildResult();
                if (bound != null) {
                  bound.addRows(result.rows());
                }
                SubqueryResult.Cutoff cutoff =
                    range == null || result.hasMore() ? null : range.findCutoff();
                return new SubqueryResult(
                    result.rows(),
                    result.hasMore() || cutoff != null,
                    null,
                    0,
                    cutoff,
                    plan.listPaths(usedGoals));
              });
    } catch (WorkBudget.StoppedException stopped) {
      // A larger request follows a probe that overflows.
      return selection.isProbe() && budget.hasReachedRowLimit()
          ? collector.buildTruncatedResult()
          : null;
    } catch (PeerQueryException textTooLarge) {
      return null;
    }
  }
}
