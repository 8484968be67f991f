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

  /** {@code count} attempts, with less than a minute between them and since the last one. */
  public record Stall(StallDiagnosis diagnosis, long count, long lastNanos) {}

  private final Map<StallDiagnosis, Stall> stalls = new HashMap<>();

  synchronized void recordStall(StallDiagnosis diagnosis) {
    removeOldStalls();
    stalls.merge(
        diagnosis,
        new Stall(diagnosis, 1, System.nanoTime()),
        (earlier, added) -> new Stall(diagnosis, earlier.count + 1, added.lastNanos));
  }

  /** Returns the most frequent first. Overload comes last, since every other cause leads to it. */
  public synchronized List<Stall> listStalls() {
    removeOldStalls();
    return stalls.values().stream()
        .sorted(
            Comparator.comparing((Stall stall) -> stall.diagnosis.equals(StallDiagnosis.HEAVY_WORK))
                .thenComparingLong(stall -> -stall.count))
        .limit(MAX_LISTED_STALLS)
        .toList();
  }

  private void removeOldStalls() {
    long nowNanos = System.nanoTime();
    stalls.values().removeIf(stall -> nowNanos - stall.lastNanos > RETENTION_NANOS);
  }
}
