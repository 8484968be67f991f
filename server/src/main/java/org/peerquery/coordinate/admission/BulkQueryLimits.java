package org.peerquery.coordinate.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits how many queries with one SQL text a client has in progress, once their large answers list
 * a member as {@code overloaded}. Thread-safe.
 *
 * <p>That member refuses at once, so no queue fills at the coordinator, while all others compute
 * large results for partial answers. Small answers never start a limit, since a weak member must
 * not cost others their lookups. The limit halves with each such answer, and grows by one for each
 * limit's worth of others. See journal/client-shares.md.
 */
public final class BulkQueryLimits {
  static final int MIN_LARGE_ANSWER_BYTES = 16 << 10;
  static final int MIN_LIMIT = 2;

  /** Some answers of an ordinary lookup are large, but nearly all of a bulk query's. */
  static final int MIN_CONSECUTIVE_OVERLOADS = 8;

  static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Key(long clientId, String sql) {}

  private static final class Window {
    double limit = Double.POSITIVE_INFINITY;
    int activeCount;
    long consecutiveOverloadCount;
    long endNanos;
  }

  private final LongSupplier nanoClock;
  private final Map<Key, Window> windows = new HashMap<>();
  private long sweepNanos;

  public BulkQueryLimits(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    sweepNanos = nanoClock.getAsLong();
  }

  /** Counts a query until {@link #recordEnd}, or returns false. */
  public synchronized boolean admitQuery(long clientId, String sql) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sweepNanos > EXPIRY_NANOS) {
      sweepNanos = nowNanos;
      windows
          .values()
          .removeIf(idle -> idle.activeCount == 0 && nowNanos - idle.endNanos > EXPIRY_NANOS);
    }
    Window window = windows.computeIfAbsent(new Key(clientId, sql), _ -> new Window());
    if (window.activeCount + 1 > window.limit) {
      return false;
    }
    window.activeCount++;
    return true;
  }

  public synchronized void recordAnswer(
      long clientId, String sql, int byteCount, boolean hasOverloadedPeer) {
    Window window = windows.get(new Key(clientId, sql));
    if (window == null) {
      return;
    }
    if (!hasOverloadedPeer || byteCount < MIN_LARGE_ANSWER_BYTES) {
      window.limit += 1 / window.limit;
      window.consecutiveOverloadCount = 0;
    } else if ((++window.consecutiveOverloadCount >= MIN_CONSECUTIVE_OVERLOADS
            || Double.isFinite(window.limit))
        && window.activeCount > MIN_LIMIT) {
      window.limit = Math.max(MIN_LIMIT, Math.min(window.limit, window.activeCount) / 2);
    }
  }

  public synchronized void recordEnd(long clientId, String sql) {
    windows.computeIfPresent(
        new Key(clientId, sql),
        (_, window) -> {
          window.activeCount--;
          window.endNanos = nanoClock.getAsLong();
          return window.activeCount == 0 && Double.isInfinite(window.limit) ? null : window;
        });
  }
}
