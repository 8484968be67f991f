package org.peerquery.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Starts queries at Poisson arrival times, whether or not earlier ones have finished. A late start
 * is part of a query's latency, so a stalled client or server cannot hide its stall.
 */
final class OpenLoop {
  private final LoadProfile profile;
  private final long measurementStartNanos;

  /**
   * All queries of a run, warm-up included.
   *
   * @param lag how late the measured queries were handed to the client
   */
  record Result(List<Sample> samples, LatencySummary lag) {}

  /** The warm-up begins now. */
  OpenLoop(LoadProfile profile) {
    this.profile = profile;
    measurementStartNanos = System.nanoTime() + profile.warmUp().toNanos();
  }

  long getMeasurementStartNanos() {
    return measurementStartNanos;
  }

  long getEndNanos() {
    return measurementStartNanos + profile.duration().toNanos();
  }

  /** {@code startQuery} gets the scheduled {@link System#nanoTime} and must not block. */
  Result runQueries(LongFunction<CompletableFuture<Sample>> startQuery) {
    Random random = new Random(profile.seed());
    List<CompletableFuture<Sample>> futures = new ArrayList<>();
    LongStream.Builder lags = LongStream.builder();
    long scheduledNanos = measurementStartNanos - profile.warmUp().toNanos();
    while (scheduledNanos < getEndNanos()) {
      waitUntil(scheduledNanos);
      futures.add(startQuery.apply(scheduledNanos));
      if (scheduledNanos >= measurementStartNanos) {
        lags.add(System.nanoTime() - scheduledNanos);
      }
      scheduledNanos += (long) (random.nextExponential() * 1e9 / profile.rate());
    }
    waitUntil(getEndNanos());
    return new Result(
        futures.stream().map(CompletableFuture::join).toList(),
        LatencySummary.summarizeNanos(lags.build().toArray()));
  }

  /** Returns the latency to record, which is at least the timeout for a failure. */
  long computeLatencyNanos(long scheduledNanos, long finishedNanos, Verdict verdict) {
    return Math.max(
        finishedNanos - scheduledNanos,
        verdict.outcome().isSuccess() ? 0 : profile.timeout().toNanos());
  }

  static void waitUntil(long nanoTime) {
    for (long remaining = nanoTime - System.nanoTime();
        remaining > 0;
        remaining = nanoTime - System.nanoTime()) {
      LockSupport.parkNanos(remaining);
    }
  }
}
