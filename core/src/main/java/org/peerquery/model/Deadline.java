package org.peerquery.model;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A cancellable time limit on this process's monotonic clock. Messages carry the remaining
 * milliseconds, so no two clocks need to agree. Thread-safe.
 */
public final class Deadline {
  private final long startNanos;
  private final long expiryNanos;
  private final CompletableFuture<@Nullable Void> cancellation = new CompletableFuture<>();

  private final @Nullable CallerCheck callerCheck;

  /** Asks a remote caller whether it still waits for the result. It must not block. */
  public interface CallerCheck {
    /** Completes with false if the caller has given up. */
    CompletableFuture<Boolean> confirmWaiting();
  }

  private Deadline(long startNanos, long expiryNanos, @Nullable CallerCheck callerCheck) {
    this.callerCheck = callerCheck;
    this.startNanos = startNanos;
    this.expiryNanos = expiryNanos;
  }

  public static Deadline afterMillis(long timeoutMillis) {
    long nowNanos = System.nanoTime();
    return new Deadline(nowNanos, nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis), null);
  }

  /** Returns the deadline of a remote caller's request that arrived at {@code arrivalNanos}. */
  public static Deadline createForCaller(
      long arrivalNanos, long timeoutMillis, CallerCheck callerCheck) {
    return new Deadline(
        arrivalNanos, arrivalNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis), callerCheck);
  }

  /**
   * Completes once the caller is known to have waited at some time after this call, or else once
   * this deadline is cancelled because the caller has given up. Calls must not overlap.
   */
  public CompletableFuture<?> confirmCaller() {
    return callerCheck == null
        ? CompletableFuture.completedFuture(true)
        : callerCheck
            .confirmWaiting()
            .whenComplete(
                (isWaiting, failure) -> {
                  if (failure != null || !isWaiting) {
                    cancel();
                  }
                });
  }

  /**
   * Returns a deadline that expires {@code marginMillis} earlier and is cancelled with this one.
   */
  public Deadline shortenBy(long marginMillis) {
    Deadline shortened =
        new Deadline(
            startNanos, expiryNanos - TimeUnit.MILLISECONDS.toNanos(marginMillis), callerCheck);
    addCancelListener(shortened::cancel);
    return shortened;
  }

  /** Returns the {@link System#nanoTime} at which the time limit began. Shortening keeps it. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Returns 0 once the deadline has passed or was cancelled. */
  public long getRemainingMillis() {
    return isCancelled()
        ? 0
        : Math.max(0, TimeUnit.NANOSECONDS.toMillis(expiryNanos - System.nanoTime()));
  }

  /** Returns whether the deadline has passed or was cancelled. */
  public boolean isExpired() {
    return isCancelled() || System.nanoTime() - expiryNanos >= 0;
  }

  public boolean isCancelled() {
    return cancellation.isDone();
  }

  public void cancel() {
    cancellation.complete(null);
  }

  /** Runs {@code listener} on {@link #cancel}, at once if that has happened, and not on expiry. */
  public void addCancelListener(Runnable listener) {
    var _ = cancellation.thenRun(listener);
  }
}
