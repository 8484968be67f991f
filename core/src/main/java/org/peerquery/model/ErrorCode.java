package org.peerquery.model;

import java.util.Locale;

/** The stable error codes of the HTTP API. The JSON spelling is the lower-case name. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  INVALID_SQL(400),
  UNSUPPORTED_SQL(400),
  INVALID_PARAMETER(400),
  INVALID_MAPPING(400),
  INVALID_CONFIGURATION(400),
  MALFORMED_MESSAGE(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  NAME_TAKEN(409),
  SPLITS_NETWORK(409),
  PRECONDITION_FAILED(412),
  TOO_LARGE(413),
  OVERLOADED(429),
  INTERNAL_ERROR(500),
  DATABASE_ERROR(503),
  DEADLINE_EXCEEDED(503),
  UNAVAILABLE(503),
  VERSION_UNCONFIRMED(503),
  OUTCOME_UNKNOWN(503);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
