package org.peerquery.bench;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Exact nearest-rank percentiles of a set of durations. */
public record LatencySummary(int count, double p50Ms, double p99Ms, double maxMs) {
  public static LatencySummary summarizeNanos(long[] nanos) {
    long[] sorted = nanos.clone();
    Arrays.sort(sorted);
    return new LatencySummary(
        sorted.length,
        getPercentileMs(sorted, 50),
        getPercentileMs(sorted, 99),
        getPercentileMs(sorted, 100));
  }

  static LatencySummary summarizeSamples(List<Sample> samples) {
    return summarizeNanos(samples.stream().mapToLong(Sample::latencyNanos).toArray());
  }

  private static double getPercentileMs(long[] sorted, int percent) {
    return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1] / 1e6;
  }

  public String formatPercentiles() {
    return String.format(Locale.ROOT, "p50 %.1f ms, p99 %.1f ms, max %.1f ms", p50Ms, p99Ms, maxMs);
  }
}
