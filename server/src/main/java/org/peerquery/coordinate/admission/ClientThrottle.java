package org.peerquery.coordinate.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets an asking peer refuse by itself the queries of a client that the coordinators nearly always
 * refuse, which saves both a round trip. Thread-safe.
 *
 * <p>Each client has a token bucket. A refusal takes a token, and an answer adds {@link
 * #TOKENS_PER_ANSWER}, so the bucket empties only while the coordinators still get over twice the
 * queries that they can answer. Until an emptied bucket is full again, each query in progress holds
 * a token, since many more would otherwise pass before the first is refused. See
 * journal/admission.md.
 */
public final class ClientThrottle {
  static final int MAX_TOKEN_COUNT = 8;
  static final int TOKENS_PER_ANSWER = 1;
  static final int TOKENS_PER_SECOND = 2;

  private record Bucket(double tokenCount, long updateNanos, boolean wasEmpty) {}

  private final LongSupplier nanoClock;

  /** A client without an entry has a full bucket. */
  private final Map<Long, Bucket> bucketsByClient = new HashMap<>();

  public ClientThrottle(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public synchronized boolean isShedding(long clientId, long activeCount) {
    double tokenCount = countTokens(clientId);
    return tokenCount < MAX_TOKEN_COUNT && wasEmpty(clientId) && tokenCount - activeCount < 1;
  }

  public synchronized void recordAnswer(long clientId) {
    addTokens(clientId, TOKENS_PER_ANSWER);
  }

  public synchronized void recordRefusal(long clientId) {
    addTokens(clientId, -1);
  }

  private void addTokens(long clientId, int change) {
    double previousCount = countTokens(clientId);
    double tokenCount = Math.max(0, previousCount + change);
    boolean wasEmpty = tokenCount < 1 || (previousCount < MAX_TOKEN_COUNT && wasEmpty(clientId));
    if (tokenCount >= MAX_TOKEN_COUNT) {
      bucketsByClient.remove(clientId);
    } else {
      bucketsByClient.put(clientId, new Bucket(tokenCount, nanoClock.getAsLong(), wasEmpty));
    }
  }

  private boolean wasEmpty(long clientId) {
    Bucket bucket = bucketsByClient.get(clientId);
    return bucket != null && bucket.wasEmpty();
  }

  private double countTokens(long clientId) {
    Bucket bucket = bucketsByClient.get(clientId);
    if (bucket == null) {
      return MAX_TOKEN_COUNT;
    }
    double elapsedSeconds =
        (double) (nanoClock.getAsLong() - bucket.updateNanos()) / TimeUnit.SECONDS.toNanos(1);
    return Math.min(MAX_TOKEN_COUNT, bucket.tokenCount() + TOKENS_PER_SECOND * elapsedSeconds);
  }
}
