package org.peerquery.coordinate;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.UnreachedReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs queries under their identifier. Partial and failed ones are logged at the level info, once a
 * second at most, because an outage makes every query one of those. All others need the level
 * debug. Thread-safe.
 */
final class QueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);
  private static final int MAX_NAMED_PEER_COUNT = 5;

  private final AtomicLong nextInfoNanos = new AtomicLong(System.nanoTime());

  void logAnswer(
      QueryCall call, long version, int rowCount, Map<String, UnreachedReason> unreached) {
    Level level = unreached.isEmpty() ? Level.DEBUG : chooseProblemLevel();
    if (LOG.isEnabledForLevel(level)) {
      LOG.atLevel(level)
          .log(
              "Query {} of peer {} on version {}: {} rows in {} ms, {} peers unreached {}",
              call.formatId(),
              call.request().asker(),
              version,
              rowCount,
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - call.request().arrivalNanos()),
              unreached.size(),
              unreached.entrySet().stream().limit(MAX_NAMED_PEER_COUNT).toList());
    }
  }

  /** Logs the code alone, since the message can quote a user's SQL or parameters. */
  void logFailure(QueryCall call, ErrorCode code) {
    LOG.atLevel(chooseProblemLevel())
        .log(
            "Query {} of peer {} failed with {}",
            call.formatId(),
            call.request().asker(),
            code.getWireName());
  }

  void logInternalError(QueryCall call, long version, Throwable error) {
    LOG.error(
        "Query {} of peer {} failed on version {}",
        call.formatId(),
        call.request().asker(),
        version,
        error);
  }

  private Level chooseProblemLevel() {
    long nowNanos = System.nanoTime();
    long dueNanos = nextInfoNanos.get();
    return nowNanos - dueNanos >= 0
            && nextInfoNanos.compareAndSet(dueNanos, nowNanos + TimeUnit.SECONDS.toNanos(1))
        ? Level.INFO
        : Level.DEBUG;
  }
}
