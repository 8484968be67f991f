package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides when queued entries are sent: at once under light load, and once an interval otherwise.
 *
 * <p>A token bucket gains one flush for each interval. Its burst lets the successive rounds of a
 * join pass an idle relay without waiting. A flush for a single query takes half a token; see
 * journal/postgres-fdw.md. Confined to the event loop.
 */
final class FlushScheduler {
  private static final int BURST_COUNT = 4;

  private final EventLoop eventLoop;
  private final BatchInterval interval;
  private final int flushesPerInterval;
  private Set<Runnable> pendingFlushes = new LinkedHashSet<>();
  private int queryCount;

  /** The time from which the bucket holds a token. */
  private long nextFlushNanos;

  /** Creates a scheduler. With an interval of 0, it flushes after the current batch of events. */
  FlushScheduler(EventLoop eventLoop, BatchInterval interval) {
    this(eventLoop, interval, 1);
  }

  FlushScheduler(EventLoop eventLoop, BatchInterval interval, int flushesPerInterval) {
    this.flushesPerInterval = flushesPerInterval;
    this.eventLoop = eventLoop;
    this.interval = interval;
    this.nextFlushNanos = System.nanoTime() - BURST_COUNT * interval.getNanos();
  }

  BatchInterval getInterval() {
    return interval;
  }

  /** Counts a query that waits for the next flush. */
  void recordQuery() {
    queryCount++;
  }

  /** Requests {@code flush} after one interval, even if the bucket holds a token. */
  void deferFlush(Runnable flush) {
    long earliestNanos = System.nanoTime() + interval.getNanos() / flushesPerInterval;
    if (pendingFlushes.isEmpty() && earliestNanos - nextFlushNanos > 0) {
      nextFlushNanos = earliestNanos;
    }
    requestFlush(flush);
  }

  /** Runs {@code flush} at the next flush, once however often it is requested. */
  void requestFlush(Runnable flush) {
    if (pendingFlushes.isEmpty()) {
      long delayNanos = nextFlushNanos - System.nanoTime();
      if (delayNanos > 0) {
        var _ = eventLoop.schedule(this::runFlushes, delayNanos, TimeUnit.NANOSECONDS);
      } else {
        eventLoop.execute(this::runFlushes);
      }
    }
    pendingFlushes.add(flush);
  }

  private void runFlushes() {
    long intervalNanos = interval.getNanos() / flushesPerInterval;
    long creditNanos =
        Math.min(System.nanoTime() - nextFlushNanos, (BURST_COUNT - 1) * intervalNanos);
    // A load near one query an interval would otherwise wait a whole interval to save few messages.
    long costNanos = queryCount == 1 ? intervalNanos / 2 : intervalNanos;
    nextFlushNanos = System.nanoTime() - creditNanos + costNanos;
    queryCount = 0;
    Set<Runnable> flushes = pendingFlushes;
    pendingFlushes = new LinkedHashSet<>();
    flushes.forEach(Runnable::run);
  }
}
