package org.peerquery.coordinate.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Computes how many queries a coordinator may run. Thread-safe.
 *
 * <p>By Little's law, as many run as are answered within a target latency, which is shorter while
 * this process's threads wait for a core. A second limit keeps the event loop responsive: askers
 * take a coordinator that is late with its pings for dead. See journal/admission.md.
 */
final class QueryLimit {
  static final int MAX_LIMIT = 256;
  static final int MIN_LIMIT = 64;
  static final int MIN_SATURATED_LIMIT = 16;
  static final int MIN_LAGGING_LIMIT = 4;

  private static final double TARGET_LATENCY_SECONDS = 1;
  private static final double SATURATED_TARGET_LATENCY_SECONDS = 0.5;
  private static final double MIN_TARGET_FACTOR = 0.4;

  private static final long THROUGHPUT_WINDOW_SECONDS = 2;
  private static final double SATURATED_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final double CONTENDED_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A longer delay is probably a pause of the process. */
  private static final long MAX_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final double START_DELAY_WEIGHT = 1.0 / 32;
  private static final long IDLE_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoClock;
  private double answersPerSecond;
  private long lastAnswerNanos;
  private double startDelayNanos;
  private double lagLimit = MAX_LIMIT;
  private boolean wasLagging;

  QueryLimit(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastAnswerNanos = nanoClock.getAsLong();
  }

  synchronized int getLimit(double refusedShare) {
    return Math.min(
        getLagLimit(),
        startDelayNanos < SATURATED_START_DELAY_NANOS
            ? computeLimit(TARGET_LATENCY_SECONDS, MIN_LIMIT)
            : computeLimit(
                SATURATED_TARGET_LATENCY_SECONDS * computeTargetFactor(refusedShare),
                MIN_SATURATED_LIMIT));
  }

  synchronized int getLagLimit() {
    return (int) lagLimit;
  }

  /** Returns whether more work would lengthen other queries noticeably. */
  synchronized boolean isContended() {
    return startDelayNanos >= CONTENDED_START_DELAY_NANOS;
  }

  /** A query that fails does not count, since failures are quickest under overload. */
  synchronized void recordAnswer() {
    answersPerSecond = getAnswerRate() + 1.0 / THROUGHPUT_WINDOW_SECONDS;
    lastAnswerNanos = nanoClock.getAsLong();
  }

  /** Records how long a query's thread waited for a core. */
  synchronized void recordStartDelay(long delayNanos) {
    startDelayNanos +=
        START_DELAY_WEIGHT * (Math.min(MAX_START_DELAY_NANOS, delayNanos) - startDelayNanos);
  }

  /**
   * Records how long a task waited for the event loop while {@code runningCount} queries ran. One
   * long wait may be a pause of the process, so only consecutive ones lower the limit.
   */
  synchronized void recordLag(long lagNanos, int runningCount, double refusedShare) {
    boolean isLagging = lagNanos > MAX_LAG_NANOS * computeTargetFactor(refusedShare);
    if (!isLagging) {
      lagLimit = Math.min(MAX_LIMIT, lagLimit * (lagNanos < IDLE_LAG_NANOS ? 1.25 : 1.05));
    } else if (wasLagging) {
      double usedLimit = Math.min(lagLimit, Math.max(runningCount, MIN_SATURATED_LIMIT));
      lagLimit = Math.max(MIN_LAGGING_LIMIT, usedLimit / 2);
    }
    wasLagging = isLagging;
  }

  synchronized double getAnswerRate() {
    return answersPerSecond
        * Math.exp(
            (double) (lastAnswerNanos - nanoClock.getAsLong())
                / TimeUnit.SECONDS.toNanos(THROUGHPUT_WINDOW_SECONDS));
  }

  /**
   * Short targets give more answers under overload, and long ones refuse fewer queries below it. So
   * they fall as {@code refusedShare} of the arriving queries grows.
   */
  private static double computeTargetFactor(double refusedShare) {
    return Math.max(MIN_TARGET_FACTOR, 1 - 3 * refusedShare);
  }

  private int computeLimit(double targetLatencySeconds, int minLimit) {
    return Math.clamp((long) (getAnswerRate() * targetLatencySeconds), minLimit, MAX_LIMIT);
  }
}
