package org.peerquery.storage.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.storage.connector.Session;

/**
 * Decides when one attempt at a task must stop. A watchdog thread may poll too.
 *
 * <p>On SQLite the time slice counts work, at a microsecond for each row and for each 256
 * characters, so a task that only waits for a core is not restarted. The clock stops it much later,
 * for a slow disk. On a server only the clock counts.
 */
public final class WorkBudget {
  public static final long UNLIMITED = Long.MAX_VALUE;
  private static final int UNITS_PER_POLL = 256;

  /** About three lookups, each of which can wait for the disk. */
  private static final int UNITS_PER_TIMED_POLL = 16;

  private static final int UNITS_PER_ENGINE_POLL = 64;
  private static final long NANOS_PER_UNIT = 1000;
  private static final int CLOCK_TOLERANCE_FACTOR = 50;
  private static final long WRITER_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Bounds the work that is lost if another task arrives during an extended slice. */
  private static final int MAX_SLICE_EXTENSION_FACTOR = 4;

  enum StopReason {
    DEADLINE,
    TIME_SLICE,
    WAITING_WRITER,
    ROW_LIMIT
  }

  /** Unwinds an attempt. */
  public static final class StoppedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    StoppedException() {
      super(null, null, false, false);
    }
  }

  private final Deadline deadline;
  private final long sliceNanos;
  private final @Nullable Session session;
  private final Thread owner = Thread.currentThread();
  private final EvaluationMeter meter =
      EvaluationMeter.ofListener(
          stepCount -> chargeUnits((int) (stepCount / EvaluationMeter.MIN_CHARGED_STEPS)));
  private volatile BooleanSupplier mayExtendSlice = () -> false;
  private volatile @Nullable Deadline sharedWorkDeadline;
  private long writerCheckNanos;
  private int units;
  private int unitsPerPoll = UNITS_PER_POLL;
  private boolean hasSliceEnd;
  private long sliceEndNanos;
  private long polledUnits;
  private boolean started;
  private long startNanos;
  private volatile @Nullable StopReason stopReason;

  /** After {@code lockHoldNanos}, the attempt stops for a writer that {@code session} blocks. */
  public WorkBudget(
      Deadline deadline, long sliceNanos, long lockHoldNanos, @Nullable Session session) {
    this.deadline = deadline;
    this.sliceNanos = sliceNanos;
    this.writerCheckNanos = lockHoldNanos;
    this.session = session;
  }

  /** Lets the attempt run for several time slices, as long as {@code condition} holds. */
  void extendSliceWhile(BooleanSupplier condition) {
    mayExtendSlice = condition;
  }

  /** Also ends the time slice at the {@link System#nanoTime} {@code endNanos}. */
  void endSliceAt(long endNanos) {
    hasSliceEnd = true;
    sliceEndNanos = endNanos;
    unitsPerPoll = UNITS_PER_TIMED_POLL;
  }

  /**
   * Lets work that later tasks need outlast this task's deadline, until {@code limit}. Null ends
   * that.
   */
  public void setSharedWorkDeadline(@Nullable Deadline limit) {
    sharedWorkDeadline = limit;
  }

  /** Returns the meter that charges functions and patterns to this budget. */
  public EvaluationMeter getMeter() {
    return meter;
  }

  /**
   * Accounts for work that takes about as long as {@code rowCount} rows. The texts that were
   * computed for earlier rows are garbage by now, or counted by the buffer that holds them.
   */
  public void chargeRows(int rowCount) {
    meter.setHeldBytes(0);
    chargeUnits(rowCount);
  }

  /** Accounts for reading and converting {@code storedValue}, by its length. */
  public void chargeValue(@Nullable Object storedValue) {
    if (storedValue instanceof String text) {
      meter.chargeSteps(text.length());
    }
  }

  private void chargeUnits(int unitCount) {
    units += unitCount;
    if (units >= unitsPerPoll || stopReason == StopReason.TIME_SLICE) {
      int chargedUnits = units;
      units = 0;
      if (shouldStop(chargedUnits)) {
        throw new StoppedException();
      }
    }
  }

  /** Stops the attempt at once if work of {@code expectedNanos} exceeds its time slice. */
  public void requireSlice(long expectedNanos) {
    if (expectedNanos >= sliceNanos) {
      stopReason = StopReason.TIME_SLICE;
      throw new StoppedException();
    }
  }

  /** Returns whether the running SQL must stop. */
  public boolean pollFromEngine() {
    return shouldStop(UNITS_PER_ENGINE_POLL);
  }

  private synchronized boolean shouldStop(int chargedUnits) {
    polledUnits += chargedUnits;
    long now = System.nanoTime();
    if (!started) {
      started = true;
      startNanos = now;
    }
    long elapsedNanos = now - startNanos;
    long usedNanos =
        session == null || session.isEmbedded()
            ? Math.max(polledUnits * NANOS_PER_UNIT, elapsedNanos / CLOCK_TOLERANCE_FACTOR)
            : elapsedNanos;
    Deadline shared = sharedWorkDeadline;
    if ((deadline.isExpired() && (shared == null || shared.isExpired())) || owner.isInterrupted()) {
      stopReason = StopReason.DEADLINE;
    } else if (hasSliceEnd && now - sliceEndNanos >= 0) {
      stopReason = StopReason.TIME_SLICE;
    } else if (usedNanos >= sliceNanos
        && (usedNanos / MAX_SLICE_EXTENSION_FACTOR >= sliceNanos
            || !mayExtendSlice.getAsBoolean())) {
      stopReason = StopReason.TIME_SLICE;
    } else if (elapsedNanos >= writerCheckNanos) {
      writerCheckNanos = elapsedNanos + WRITER_CHECK_NANOS;
      if (session != null && session.isBlockingWriter()) {
        stopReason = StopReason.WAITING_WRITER;
      }
    }
    return stopReason != null;
  }

  /** Returns the part of the time until the deadline that this attempt has taken. */
  public synchronized double getUsedTimeShare() {
    double elapsedMillis = started ? (System.nanoTime() - startNanos) / 1e6 : 0;
    return elapsedMillis / (elapsedMillis + Math.max(1, deadline.getRemainingMillis()));
  }

  /** Returns the work that was counted so far, as a time. */
  public synchronized long getWorkNanos() {
    return polledUnits * NANOS_PER_UNIT;
  }

  public StoppedException stopAtRowLimit() {
    stopReason = StopReason.ROW_LIMIT;
    return new StoppedException();
  }

  public boolean hasReachedRowLimit() {
    return stopReason == StopReason.ROW_LIMIT;
  }

  @Nullable StopReason getStopReason() {
    return stopReason;
  }
}
