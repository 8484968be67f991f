package org.peerquery.model;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Pauses background work, such as a publish or the build of a filter, while subqueries occupy all
 * cores of the process. That work still runs in a fifth of each period, so that a saturated member
 * can withdraw rows. See journal/large-members.md. Thread-safe.
 */
public final class SubqueryPriority {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BACKGROUND_NANOS = PERIOD_NANOS / 5;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final AtomicInteger RUNNING_COUNT = new AtomicInteger();

  private SubqueryPriority() {}

  /** Counts a thread that evaluates a subquery, until it calls {@link #endSubquery}. */
  public static void beginSubquery() {
    RUNNING_COUNT.incrementAndGet();
  }

  public static void endSubquery() {
    RUNNING_COUNT.decrementAndGet();
  }

  /** Background work calls this at least every few milliseconds. An interrupt ends the pause. */
  public static void yieldToSubqueries() {
    while (RUNNING_COUNT.get() >= CORE_COUNT
        && Math.floorMod(System.nanoTime(), PERIOD_NANOS) >= BACKGROUND_NANOS
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
