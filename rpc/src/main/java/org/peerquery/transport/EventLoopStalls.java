package org.peerquery.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The recent periods in which one event loop did not read its sockets. Confined to that loop.
 *
 * <p>The kernel reports only when the latest data of a connection arrived. Earlier data that is
 * read with it has waited since the start of the stall at most. A stall is the delay of a periodic
 * timer, so its start is up to one interval late. The interval is longer while few requests arrive,
 * since the timer would be most of an idle peer's work; see journal/query-overhead.md.
 */
public final class EventLoopStalls {
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A loop with this many reads in one idle interval wakes up for them as often as for the timer.
   */
  private static final int MIN_BUSY_READ_COUNT = 10;

  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After a stall, more data can arrive on a connection before its turn to be read. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final ThreadLocal<EventLoopStalls> CURRENT = new ThreadLocal<>();

  private record Stall(long startNanos, long endNanos) {}

  private final EventExecutor eventLoop;
  private final ArrayDeque<Stall> stalls = new ArrayDeque<>();
  private long dueNanos = System.nanoTime();
  private long busyEndNanos = dueNanos + RETENTION_NANOS;
  private long countStartNanos = dueNanos;
  private int readCount;

  private EventLoopStalls(EventExecutor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Starts the timer of each of {@code eventLoops} that has none. */
  public static void watchEventLoops(EventLoopGroup eventLoops) {
    for (EventExecutor eventLoop : eventLoops) {
      eventLoop.execute(
          () -> {
            if (CURRENT.get() == null) {
              EventLoopStalls watch = new EventLoopStalls(eventLoop);
              CURRENT.set(watch);
              watch.recordTick();
            }
          });
    }
  }

  /** Counts a read of the calling event loop toward the rate that selects the interval. */
  public static void recordRead() {
    EventLoopStalls watch = CURRENT.get();
    if (watch != null) {
      watch.readCount++;
    }
  }

  /** Returns whether {@link #getEarliestArrivalNanos} can differ from its argument. */
  public static boolean hasRecentStall() {
    EventLoopStalls watch = CURRENT.get();
    return watch != null && (!watch.stalls.isEmpty() || watch.isOverdue(System.nanoTime()));
  }

  /**
   * Returns the earliest {@link System#nanoTime} at which the unread data of a connection of the
   * calling event loop can have arrived, if its latest data arrived at {@code latestNanos}.
   */
  public static long getEarliestArrivalNanos(long latestNanos) {
    EventLoopStalls watch = CURRENT.get();
    if (watch == null) {
      return latestNanos;
    }
    for (Stall stall : watch.stalls) {
      if (latestNanos - stall.startNanos > 0 && latestNanos - stall.endNanos < CATCH_UP_NANOS) {
        return stall.startNanos;
      }
    }
    return watch.isOverdue(latestNanos) ? watch.dueNanos : latestNanos;
  }

  private boolean isOverdue(long nanos) {
    return nanos - dueNanos >= MIN_STALL_NANOS;
  }

  private void recordTick() {
    long nowNanos = System.nanoTime();
    stalls.removeIf(stall -> nowNanos - stall.endNanos > RETENTION_NANOS);
    if (isOverdue(nowNanos)) {
      stalls.add(new Stall(dueNanos, nowNanos));
    }
    if (nowNanos - countStartNanos >= IDLE_INTERVAL_NANOS) {
      if (readCount >= MIN_BUSY_READ_COUNT) {
        busyEndNanos = nowNanos + RETENTION_NANOS;
      }
      countStartNanos = nowNanos;
      readCount = 0;
    }
    long intervalNanos = nowNanos - busyEndNanos < 0 ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
    dueNanos = nowNanos + intervalNanos;
    if (!eventLoop.isShuttingDown()) {
      var _ = eventLoop.schedule(this::recordTick, intervalNanos, TimeUnit.NANOSECONDS);
    }
  }
}
