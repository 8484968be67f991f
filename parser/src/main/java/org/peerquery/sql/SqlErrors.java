package org.peerquery.sql;

import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Builds the errors of this package. Each message starts with the line at fault. */
final class SqlErrors {
  private static final int MAX_EXCERPT_LENGTH = 80;
  private static final int MAX_LISTED_NAMES = 30;

  private SqlErrors() {}

  static PeerQueryException createError(ErrorCode code, int line, String message) {
    return new PeerQueryException(code, "line " + line + ": " + message);
  }

  static PeerQueryException createInvalid(int line, String message) {
    return createError(ErrorCode.INVALID_SQL, line, message);
  }

  static PeerQueryException createUnsupported(int line, String message) {
    return createError(ErrorCode.UNSUPPORTED_SQL, line, message);
  }

  /** Refuses a construct whose result could be falsified by a row of another peer. */
  static PeerQueryException createUncertain(int line, String construct) {
    return createUnsupported(
        line,
        construct
            + " has no certain answer in an open network, because another peer may hold the value or row that is missing here; use it in a view in peer.yaml, which reads one database");
  }

  static PeerQueryException createLimitExceeded(
      int line, String subject, int limit, String remedy) {
    return createError(
        ErrorCode.TOO_LARGE, line, subject + " exceeds the limit of " + limit + "; " + remedy);
  }

  static String quoteExcerpt(Object value) {
    String text = SqlLexer.unmaskText(value.toString());
    return "'"
        + (text.codePointCount(0, text.length()) <= MAX_EXCERPT_LENGTH
            ? text
            : text.substring(0, text.offsetByCodePoints(0, MAX_EXCERPT_LENGTH)) + "...")
        + "'";
  }

  static String listNames(Stream<String> names) {
    List<String> all = names.toList();
    return all.isEmpty()
        ? "(none)"
        : all.size() <= MAX_LISTED_NAMES
            ? String.join(", ", all)
            : String.join(", ", all.subList(0, MAX_LISTED_NAMES)) + ", ...";
  }
}
