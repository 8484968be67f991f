package org.peerquery.coordinate;

import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;

/** Replaces the error of a query's last attempt where that misleads the client. */
final class FailureDiagnosis {

  private FailureDiagnosis() {}

  /** {@code initialMillis} is what was left of {@code timeoutMillis} for the first attempt. */
  static Throwable diagnoseFailure(Throwable failure, long timeoutMillis, long initialMillis) {
    ErrorCode code = QueryRouter.getErrorCode(failure);
    if (code == ErrorCode.OUTCOME_UNKNOWN) {
      // A query changes nothing, so its outcome is known.
      return new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the query's coordinator exited or fell silent; retry later",
          failure);
    }
    if (code == ErrorCode.VERSION_UNCONFIRMED
        && initialMillis < Math.min(timeoutMillis / 2, QueryBudget.FIRST_CONFIRMATION_MILLIS)) {
      return new PeerQueryException(
          ErrorCode.DEADLINE_EXCEEDED,
          "only %d ms of timeout_ms were left once the request was read; retry, or raise timeout_ms"
              .formatted(initialMillis),
          failure);
    }

    return failure;
  }
}
