package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.storage.lookup.StoredLookups;
import org.peerquery.storage.scheduler.WorkBudget;

/** Evaluates a subquery on a peer's stored lookups, with little enough work for an event loop. */
public final class StoredEvaluation {
  private static final int MAX_SUBQUERY_BYTES = 32 << 10;
  private static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_RESULT_BYTES = 1 << 20;

  private StoredEvaluation() {}

  /**
   * Returns the result in the state of {@code lookups}, or null if the peer has to compute it: a
   * lookup is missing, a limit is exceeded, or the request or the stored rows are invalid.
   */
  public static @Nullable SubqueryResult evaluateSubquery(
      StoredLookups lookups, EncodedSubquery encoded, byte[] encodedSelection, Deadline deadline) {
    if (encoded.getBytes().length > MAX_SUBQUERY_BYTES) {
      return null;
    }
    try {
      MergedSubquery merged = GoalCodec.decodeMergedSubquery(encoded);
      Selection selection = SelectionCodec.decodeSelection(encodedSelection);
      if (merged.layoutFingerprint() != lookups.getLayout().getFingerprint()
          || selection.snapshot() != null) {
        return null;
      }
      CompiledSubquery subquery = new CompiledSubquery(merged, lookups.getLayout());
      WorkBudget budget = new WorkBudget(deadline, WORK_NANOS, WorkBudget.UNLIMITED, null);
      RowFetcher fetcher = new RowFetcher(subquery, budget, null, lookups, /* sharedBytes= */ 0);
      SubqueryExecution execution =
          new SubqueryExecution(subquery, selection, fetcher, budget, MAX_RESULT_BYTES);
      try {
        return execution.evaluateSubquery().withStateId(lookups.getStateId());
      } catch (WorkBudget.StoppedException e) {
        // A larger request follows a probe that overflows.
        return selection.isProbe() && budget.hasReachedRowLimit()
            ? execution.buildTruncatedResult()
            : null;
      }
    } catch (SQLException | RuntimeException missed) {
      return null;
    }
  }
}
