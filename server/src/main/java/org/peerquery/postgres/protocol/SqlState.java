package org.peerquery.postgres.protocol;

/** The SQLSTATE codes that a peer sends. */
public enum SqlState {
  WARNING("01000"),
  PROTOCOL_VIOLATION("08P01"),
  FEATURE_NOT_SUPPORTED("0A000"),
  NUMERIC_VALUE_OUT_OF_RANGE("22003"),
  DIVISION_BY_ZERO("22012"),
  INVALID_ENCODING("22021"),
  INVALID_PARAMETER_VALUE("22023"),
  READ_ONLY("25006"),
  NO_TRANSACTION("25P01"),
  INVALID_STATEMENT_NAME("26000"),
  INVALID_AUTHORIZATION("28000"),
  INVALID_PASSWORD("28P01"),
  INVALID_PORTAL_NAME("34000"),
  INVALID_SAVEPOINT("3B001"),
  SYNTAX_ERROR("42601"),
  UNDEFINED_OBJECT("42704"),
  DUPLICATE_CURSOR("42P03"),
  DUPLICATE_STATEMENT("42P05"),
  INSUFFICIENT_RESOURCES("53000"),
  TOO_MANY_CONNECTIONS("53300"),
  LIMIT_EXCEEDED("54000"),
  QUERY_CANCELED("57014"),
  ADMIN_SHUTDOWN("57P01"),
  IDLE_SESSION_TIMEOUT("57P05"),
  UNAVAILABLE("58000"),
  /** PostgreSQL does not have this code. Its class is that of errors outside the server. */
  PARTIAL_ANSWER("58Q01"),
  INTERNAL_ERROR("XX000");

  private final String code;

  SqlState(String code) {
    this.code = code;
  }

  String getCode() {
    return code;
  }

  public PostgresException createError(String message) {
    return new PostgresException(this, message);
  }
}
