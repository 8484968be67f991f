package org.peerquery.postgres.protocol;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.slf4j.LoggerFactory;

/** A failure that the client receives as an ErrorResponse. */
public final class PostgresException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final SqlState state;

  PostgresException(SqlState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  /** Logs a {@code failure} that has no code, and hides its message from the client. */
  public static PostgresException ofFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return ofFailure(failure.getCause());
    }
    if (failure instanceof PostgresException coded) {
      return coded;
    }
    if (failure instanceof PeerQueryException coded) {
      return convertCode(coded.getCode()).createError(String.valueOf(coded.getMessage()));
    }
    if (failure instanceof CancellationException) {
      return SqlState.QUERY_CANCELED.createError("the statement was cancelled");
    }
    LoggerFactory.getLogger(PostgresException.class).error("A PostgreSQL request failed", failure);
    return SqlState.INTERNAL_ERROR.createError("internal error; the peer's log has the details");
  }

  public SqlState getState() {
    return state;
  }

  private static SqlState convertCode(ErrorCode code) {
    return switch (code) {
      case INVALID_SQL -> SqlState.SYNTAX_ERROR;
      case UNSUPPORTED_SQL -> SqlState.FEATURE_NOT_SUPPORTED;
      case INVALID_PARAMETER, INVALID_REQUEST -> SqlState.INVALID_PARAMETER_VALUE;
      case NOT_FOUND -> SqlState.UNDEFINED_OBJECT;
      case TOO_LARGE -> SqlState.LIMIT_EXCEEDED;
      case OVERLOADED -> SqlState.INSUFFICIENT_RESOURCES;
      case DEADLINE_EXCEEDED -> SqlState.QUERY_CANCELED;
      case INTERNAL_ERROR -> SqlState.INTERNAL_ERROR;
      default -> SqlState.UNAVAILABLE;
    };
  }
}
