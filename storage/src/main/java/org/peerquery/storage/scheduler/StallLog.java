package org.peerquery.storage.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts the attempts at subqueries that were slow or failed, by cause. Thread-safe. */
public final class StallLog {
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_LISTED_STALLS = 5;
  private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * {@code count} attempts, with less than a minute between them and since the last one.
   *
   * @param weight the same count as of {@code lastNanos}, with older attempts fading
   */
  public record Stall(StallDiagnosis diagnosis, long count, long lastNanos, double weight) {
    double computeWeight(long nowNanos) {
      return weight * Math.exp((lastNanos - nowNanos) / DECAY_NANOS);
    }
  }

  private final Map<StallDiagnosis, Stall> stalls = new HashMap<>();

  synchronized void recordStall(StallDiagnosis diagnosis) {
    removeOldStalls();
    stalls.merge(
        diagnosis,
        new Stall(diagnosis, 1, System.nanoTime(), 1),
        (earlier, added) ->
            new Stall(
                diagnosis,
                earlier.count + 1,
                added.lastNanos,
                earlier.computeWeight(added.lastNanos) + 1));
  }

  /**
   * Returns the most frequent of late first. Overload comes last, since every other cause leads to
   * it.
   */
  public synchronized List<Stall> listStalls() {
    removeOldStalls();
    long nowNanos = System.nanoTime();
    return stalls.values().stream()
        .sorted(
            Comparator.comparing((Stall stall) -> stall.diagnosis.equals(StallDiagnosis.HEAVY_WORK))
                .thenComparingDouble(stall -> -stall.computeWeight(nowNanos)))
        .limit(MAX_LISTED_STALLS)
        .toList();
  }

  private void removeOldStalls() {
    long nowNanos = System.nanoTime();
    stalls.values().removeIf(stall -> nowNanos - stall.lastNanos > RETENTION_NANOS);
  }
}
