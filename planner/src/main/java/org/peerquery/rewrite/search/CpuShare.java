package org.peerquery.rewrite.search;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Measures how much of a core the creating thread gets. The number of cores says little about that
 * on a machine that other processes use too. Confined to that thread.
 */
public final class CpuShare {
  /**
   * A thread with this share did not wait for a core, so another thread would probably find one.
   */
  public static final double UNCONTENDED = 0.85;

  /** Below this share, a thread delays those that wait for its locks or for a safepoint. */
  public static final double CONTENDED = 0.6;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long startNanos = System.nanoTime();
  private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  public long measureCpuNanos() {
    return THREADS.getCurrentThreadCpuTime() - startCpuNanos;
  }

  /** Returns the thread's CPU time since this object's creation, divided by the elapsed time. */
  public double measureShare() {
    return (double) measureCpuNanos() / Math.max(1, getElapsedNanos());
  }
}
