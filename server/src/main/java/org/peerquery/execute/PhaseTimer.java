package org.peerquery.execute;

import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the elapsed time and the CPU time of a query's thread among its phases, and logs them at
 * the level debug. At any other level it measures nothing. See journal/where-the-time-goes.md.
 */
public final class PhaseTimer {
  private static final Logger LOG = LoggerFactory.getLogger(PhaseTimer.class);
  private static final ScopedValue<PhaseTimer> CURRENT = ScopedValue.newInstance();

  /** What the thread of a query does. */
  public enum Phase {
    PLAN,
    /** Tests the summaries, evaluates the cached records and encodes the requests. */
    ROUTING,
    /** Waits for members. */
    FETCH,
    /** Evaluates the fetched records, and joins and sorts the rows. */
    MERGE,
    SERIALIZATION
  }

  private final Map<Phase, Long> elapsedNanos = new EnumMap<>(Phase.class);
  private final Map<Phase, Long> cpuNanos = new EnumMap<>(Phase.class);
  private final long startNanos = System.nanoTime();
  private Phase phase = Phase.PLAN;
  private long phaseStartNanos = startNanos;
  private long phaseStartCpuNanos = readCpuNanos();
  private int dispatchCount;
  private long longestDispatchNanos;
  private String lastPeer = "";

  private PhaseTimer() {}

  /** Runs one execution of the query {@code queryId} on this thread, starting with its plan. */
  public static <T> T timeExecution(long queryId, Supplier<T> execution) {
    if (!LOG.isDebugEnabled()) {
      return execution.get();
    }
    PhaseTimer timer = new PhaseTimer();
    try {
      return ScopedValue.where(CURRENT, timer).call(execution::get);
    } finally {
      timer.logExecution(queryId);
    }
  }

  /** Ends the current phase of this thread's execution, if that is timed. */
  public static void startPhase(Phase next) {
    if (CURRENT.isBound()) {
      CURRENT.get().switchPhase(next);
    }
  }

  /** Records a finished dispatch, whose last result came from {@code peer} unless that is empty. */
  static void recordDispatch(long dispatchStartNanos, String peer) {
    if (CURRENT.isBound()) {
      PhaseTimer timer = CURRENT.get();
      long dispatchNanos = System.nanoTime() - dispatchStartNanos;
      timer.dispatchCount++;
      if (dispatchNanos > timer.longestDispatchNanos) {
        timer.longestDispatchNanos = dispatchNanos;
        timer.lastPeer = peer;
      }
    }
  }

  /** Logs the whole stay of a query at its coordinator, which contains its executions. */
  public static void logQuery(long queryId, long arrivalNanos, boolean hasAnswer) {
    if (LOG.isDebugEnabled()) {
      LOG.debug(
          "query id={} start_us={} end_us={} answered={}",
          "%016x".formatted(queryId),
          TimeUnit.NANOSECONDS.toMicros(arrivalNanos),
          TimeUnit.NANOSECONDS.toMicros(System.nanoTime()),
          hasAnswer);
    }
  }

  private void switchPhase(Phase next) {
    long nowNanos = System.nanoTime();
    long nowCpuNanos = readCpuNanos();
    elapsedNanos.merge(phase, nowNanos - phaseStartNanos, Long::sum);
    cpuNanos.merge(phase, nowCpuNanos - phaseStartCpuNanos, Long::sum);
    phase = next;
    phaseStartNanos = nowNanos;
    phaseStartCpuNanos = nowCpuNanos;
  }

  private void logExecution(long queryId) {
    switchPhase(phase);
    StringBuilder phases = new StringBuilder();
    for (Phase logged : Phase.values()) {
      phases.append(
          " %1$s_us=%2$s %1$s_cpu_us=%3$s"
              .formatted(
                  logged.name().toLowerCase(Locale.ROOT),
                  TimeUnit.NANOSECONDS.toMicros(elapsedNanos.getOrDefault(logged, 0L)),
                  TimeUnit.NANOSECONDS.toMicros(cpuNanos.getOrDefault(logged, 0L))));
    }
    LOG.debug(
        "execution id={} start_us={}{} dispatch_count={} last_peer={}",
        "%016x".formatted(queryId),
        TimeUnit.NANOSECONDS.toMicros(startNanos),
        phases,
        dispatchCount,
        lastPeer);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
