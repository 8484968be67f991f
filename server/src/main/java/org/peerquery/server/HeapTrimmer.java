package org.peerquery.server;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.peerquery.server.http.HttpCounters;

/**
 * Starts a full collection once the heap has grown well past its live size. Serial GC by itself
 * first expands the heap to its maximum. Not thread-safe.
 *
 * <p>A collection stops the deadline timers, so it waits for a check at which no HTTP request is
 * active. See journal/deadlines.md.
 */
public final class HeapTrimmer {
  /** The launcher sets this for Serial GC. G1 collects the old generation concurrently. */
  public static final String ENABLED_PROPERTY = "peerquery.trimHeap";

  private static final long MIN_GROWTH_BYTES = 16 << 20;
  private static final long CHECK_INTERVAL_SECONDS = 10;

  private final LongSupplier usedBytes;
  private final BooleanSupplier isIdle;
  private final Runnable fullCollection;
  private long liveBytes;

  HeapTrimmer(LongSupplier usedBytes, BooleanSupplier isIdle, Runnable fullCollection) {
    this.usedBytes = usedBytes;
    this.isIdle = isIdle;
    this.fullCollection = fullCollection;
    liveBytes = usedBytes.getAsLong();
  }

  static void scheduleChecks(ScheduledExecutorService timer, HttpCounters counters) {
    if (Boolean.getBoolean(ENABLED_PROPERTY)) {
      Runtime runtime = Runtime.getRuntime();
      HeapTrimmer trimmer =
          new HeapTrimmer(
              () -> runtime.totalMemory() - runtime.freeMemory(),
              () -> counters.activeRequests.get() == 0,
              runtime::gc);
      var _ =
          timer.scheduleWithFixedDelay(
              trimmer::checkHeap, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  void checkHeap() {
    if (usedBytes.getAsLong() - liveBytes > Math.max(MIN_GROWTH_BYTES, liveBytes)
        && isIdle.getAsBoolean()) {
      fullCollection.run();
      liveBytes = usedBytes.getAsLong();
    }
  }
}
