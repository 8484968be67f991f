package org.peerquery.storage.connector.server;

import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.peerquery.model.Deadline;

/** Adapts the reads of one PostgreSQL database to their earlier failures. Thread-safe. */
final class PostgresReads {
  private static final int MAX_FETCH_SIZE = 512;
  private static final int FETCH_SIZE_DIVISOR = 16;
  private static final String DATA_EXCEPTION_CLASS = "22";

  /** A barrier costs the view's indexes, and the row that caused the error can be corrected. */
  private static final long BARRIER_MILLIS = 60_000;

  private static final Map<String, PostgresReads> BY_URL = new ConcurrentHashMap<>();

  private record Condition(String fromSql, int column) {}

  private final Map<String, Integer> fetchSizesByFromSql = new ConcurrentHashMap<>();
  private final Map<Condition, Deadline> barrierExpiries = new ConcurrentHashMap<>();

  private PostgresReads() {}

  static PostgresReads forDatabase(String url) {
    return BY_URL.computeIfAbsent(url, _ -> new PostgresReads());
  }

  int getMaxFetchSize(ReadTarget target) {
    return fetchSizesByFromSql.getOrDefault(target.fromSql(), MAX_FETCH_SIZE);
  }

  /**
   * The server moves a condition below the joins of a view, where a cast can fail on rows that the
   * view omits. {@code OFFSET 0} prevents that move.
   */
  String formatRead(ReadTarget target, String sql) {
    if (!hasBarrier(target)) {
      return sql;
    }
    String fromClause = " FROM " + target.fromSql();
    int index = sql.lastIndexOf(fromClause);
    return "%s FROM (SELECT *%s OFFSET 0) AS peerquery_barrier%s"
        .formatted(sql.substring(0, index), fromClause, sql.substring(index + fromClause.length()));
  }

  /** See {@link Dialect#recordFailedRead}. */
  boolean recordFailedRead(ReadTarget target, SQLException failure) {
    int fetchSize = getMaxFetchSize(target);
    if (fetchSize > 1 && String.valueOf(failure.getMessage()).contains("maxResultBuffer")) {
      fetchSizesByFromSql.put(target.fromSql(), Math.max(1, fetchSize / FETCH_SIZE_DIVISOR));
      return true;
    }
    if (target.conditionColumn() >= 0
        && String.valueOf(failure.getSQLState()).startsWith(DATA_EXCEPTION_CLASS)
        && !hasBarrier(target)) {
      barrierExpiries.put(
          new Condition(target.fromSql(), target.conditionColumn()),
          Deadline.afterMillis(BARRIER_MILLIS));
      return true;
    }
    return false;
  }

  private boolean hasBarrier(ReadTarget target) {
    Deadline expiry =
        barrierExpiries.get(new Condition(target.fromSql(), target.conditionColumn()));
    return expiry != null && !expiry.isExpired();
  }
}
