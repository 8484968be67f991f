package org.peerquery.model;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work and the memory of the value functions and patterns that one thread evaluates, and
 * stops them with an exception. A step is about the work of comparing one character. Memory is
 * charged before it is allocated, to one limit for the whole process. Not thread-safe.
 *
 * <p>The meter is bound to the thread, because domains and functions also serve callers that have
 * none. For those, each evaluation has fixed limits.
 */
public final class EvaluationMeter {
  /** Less work than this is part of the cost of a row, and is not charged. */
  public static final int MIN_CHARGED_STEPS = 256;

  /** The work of converting one character through Unicode tables. */
  public static final long STEPS_PER_CONVERSION = 8;

  /** The work that may pass a deadline, or that one evaluation without a deadline may take. */
  private static final long MAX_UNTIMED_STEPS = 1 << 28;

  private static final long MAX_TOTAL_BYTES = MemoryBudget.EXPRESSIONS.getBytes();

  /** Exempt from the shared limit, so that a large evaluation cannot fail a small one. */
  private static final long EXEMPT_BYTES = 1 << 20;

  private static final AtomicLong TOTAL_BYTES = new AtomicLong();
  private static final ScopedValue<EvaluationMeter> CURRENT = ScopedValue.newInstance();

  private final @Nullable LongConsumer stepListener;
  private final @Nullable Deadline deadline;
  private @Nullable Supplier<RuntimeException> failure;
  private long untimedStepCount;
  private long heldBytes;
  private long reservedBytes;
  private boolean isBound;

  private EvaluationMeter(@Nullable LongConsumer stepListener, @Nullable Deadline deadline) {
    this.stepListener = stepListener;
    this.deadline = deadline;
  }

  /** Returns a meter whose {@code stepListener} throws to stop the evaluation. */
  public static EvaluationMeter ofListener(LongConsumer stepListener) {
    return new EvaluationMeter(stepListener, null);
  }

  /** Returns a meter that throws {@code DEADLINE_EXCEEDED} soon after {@code deadline}. */
  public static EvaluationMeter ofDeadline(Deadline deadline) {
    return new EvaluationMeter(null, deadline);
  }

  /** Returns a meter that throws the result of {@code failure} soon after {@code deadline}. */
  public static EvaluationMeter ofDeadline(Deadline deadline, Supplier<RuntimeException> failure) {
    EvaluationMeter meter = ofDeadline(deadline);
    meter.failure = failure;
    return meter;
  }

  /** Returns the calling thread's meter, or else a new one for a single evaluation. */
  public static EvaluationMeter getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new EvaluationMeter(null, null);
  }

  /** Runs {@code operation} under this meter, and then releases the meter's memory. */
  public <T extends @Nullable Object, X extends Throwable> T callMetered(
      ScopedValue.CallableOp<T, X> operation) throws X {
    isBound = true;
    try {
      return ScopedValue.where(CURRENT, this).call(operation);
    } finally {
      isBound = false;
      TOTAL_BYTES.addAndGet(-reservedBytes);
      reservedBytes = 0;
      heldBytes = 0;
    }
  }

  /** Charges linear work and a buffer of {@code length} characters, if the thread has a meter. */
  public static void chargeIfMetered(long stepCount, long length) {
    if (CURRENT.isBound()) {
      CURRENT.get().chargeSteps(stepCount);
      CURRENT.get().reserveText(length);
    }
  }

  public void chargeSteps(long stepCount) {
    if (stepCount < MIN_CHARGED_STEPS) {
      return;
    }
    if (stepListener != null) {
      stepListener.accept(stepCount);
    } else if (deadline == null || deadline.isExpired()) {
      untimedStepCount += stepCount;
      if (untimedStepCount > MAX_UNTIMED_STEPS) {
        throw failure != null
            ? failure.get()
            : new PeerQueryException(
                deadline == null ? ErrorCode.TOO_LARGE : ErrorCode.DEADLINE_EXCEEDED,
                "a pattern or text function takes too long; shorten the pattern or the text");
      }
    }
  }

  /** Charges a text of {@code length} characters that the caller is about to build. */
  public void chargeText(long length) {
    reserveText(length);
    chargeSteps(length);
  }

  /** Returns the memory of the computed values that are still in use. */
  public long getHeldBytes() {
    return heldBytes;
  }

  public void setHeldBytes(long byteCount) {
    heldBytes = byteCount;
  }

  /**
   * Holds a call's {@code result} in place of its arguments, which followed {@code initialBytes}.
   */
  public void holdResult(long initialBytes, @Nullable Object result) {
    heldBytes = initialBytes + measureValue(result);
  }

  public boolean isBound() {
    return isBound;
  }

  public static long measureValue(@Nullable Object value) {
    return value instanceof String text ? (long) Character.BYTES * text.length() : 0;
  }

  /** Like {@link #chargeText}, for the memory alone. */
  public void reserveText(long length) {
    long neededBytes = heldBytes + Character.BYTES * length - EXEMPT_BYTES;
    if (neededBytes > MAX_TOTAL_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the computed texts exceed the limit of %d MiB; compute fewer or shorter ones"
              .formatted(MAX_TOTAL_BYTES >> 20));
    }
    long missingBytes = neededBytes - reservedBytes;
    if (missingBytes > 0 && isBound) {
      if (TOTAL_BYTES.addAndGet(missingBytes) > MAX_TOTAL_BYTES) {
        TOTAL_BYTES.addAndGet(-missingBytes);
        throw new PeerQueryException(
            ErrorCode.OVERLOADED, "other queries hold the memory for computed texts; retry later");
      }
      reservedBytes = neededBytes;
    }
  }
}
