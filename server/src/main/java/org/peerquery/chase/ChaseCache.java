package org.peerquery.chase;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Row;
import org.peerquery.reference.OriginChase;

/**
 * Keeps the chase of each origin while its stored rows stay the same, and remembers the origins
 * that exceeded a limit, so that they do not slow every query. Thread-safe.
 */
public final class ChaseCache {

  /** The most rows of one chase, and of all cached ones: a row takes about 200 bytes. */
  private static final int MAX_ROW_COUNT = (int) (MemoryBudget.CHASE.getBytes() / 200);

  /** The rows of one chase, for each that a table of an origin may have. */
  private static final int GROWTH_FACTOR = 100;

  private static final Duration EXPIRY = Duration.ofMinutes(10);
  private static final int MAX_FAILURE_COUNT = 1_000;

  /** An origin that timed out is chased again by a query with this many times as much time. */
  private static final int RETRY_TIME_FACTOR = 2;

  private record Origin(ChaseRegion region, String peer) {}

  private record Input(Origin origin, List<Set<Row>> tables) {}

  private final Cache<Input, OriginChase> chases =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(EXPIRY)
          .maximumWeight(MAX_ROW_COUNT)
          .weigher((Input _, OriginChase chase) -> 1 + chase.countRows())
          .build();

  /** For each origin, the time that its failed chase had. */
  private final Cache<Origin, Long> failedMillis =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(EXPIRY)
          .maximumSize(MAX_FAILURE_COUNT)
          .build();

  /** One chase at a time bounds the memory, and spares concurrent queries the same work. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final int maxChaseRowCount;

  public ChaseCache(int maxTableRowCount) {
    maxChaseRowCount = Math.min(MAX_ROW_COUNT, GROWTH_FACTOR * maxTableRowCount);
  }

  /**
   * Returns false if a recent chase of {@code peer} shows that it would fail by {@code deadline}.
   */
  public boolean canFinish(ChaseRegion region, String peer, Deadline deadline) {
    Long millis = failedMillis.getIfPresent(new Origin(region, peer));
    return millis == null || deadline.getRemainingMillis() / RETRY_TIME_FACTOR > millis;
  }

  /** Records that {@code peer} has too many rows for any timeout. */
  public void recordOverflow(ChaseRegion region, String peer) {
    failedMillis.put(new Origin(region, peer), Long.MAX_VALUE);
  }

  /** Returns the chase of the stored rows {@code tables} of {@code peer}, or null past a limit. */
  public @Nullable OriginChase getChase(
      ChaseRegion region, String peer, List<List<Row>> tables, Deadline deadline) {
    Input input =
        new Input(new Origin(region, peer), tables.stream().<Set<Row>>map(HashSet::new).toList());
    OriginChase cached = chases.getIfPresent(input);
    if (cached != null) {
      return cached;
    }
    try {
      if (!lock.tryLock(deadline.getRemainingMillis(), TimeUnit.MILLISECONDS)) {
        return null;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
    try {
      cached = chases.getIfPresent(input);
      return cached == null && canFinish(region, peer, deadline)
          ? runChase(region, input, tables, deadline)
          : cached;
    } finally {
      lock.unlock();
    }
  }

  private @Nullable OriginChase runChase(
      ChaseRegion region, Input input, List<List<Row>> tables, Deadline deadline) {
    String peer = input.origin().peer();
    long availableMillis = deadline.getRemainingMillis();
    OriginChase chase =
        OriginChase.chaseRows(
            region.graph(), peer, tables, region.tracksRecords(), maxChaseRowCount, deadline);
    if (chase != null) {
      chases.put(input, chase);
      failedMillis.invalidate(input.origin());
    } else if (!deadline.isExpired()) {
      recordOverflow(region, peer);
    } else if (!deadline.isCancelled()) {
      failedMillis.put(input.origin(), availableMillis);
    }
    return chase;
  }
}
