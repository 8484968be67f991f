package org.peerquery.bench;

import java.time.Duration;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * When queries are sent.
 *
 * @param rate the mean number of queries per second
 * @param timeout the deadline of each query, and the latency that a failed query counts as
 */
public record LoadProfile(
    double rate, Duration warmUp, Duration duration, Duration timeout, long seed) {
  private static final int MAX_QUERY_COUNT = 10_000_000;

  public LoadProfile {
    if (!(rate > 0) || warmUp.isNegative() || !duration.isPositive() || !timeout.isPositive()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the rate, the duration and the timeout must be positive, and the warm-up must not be negative");
    }
    if (rate * warmUp.plus(duration).toSeconds() > MAX_QUERY_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "a run is limited to " + MAX_QUERY_COUNT + " queries; lower the rate or the duration");
    }
  }
}
