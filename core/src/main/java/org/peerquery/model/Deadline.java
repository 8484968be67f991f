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

  private Deadline(long startNanos, long expiryNanos) {
    this.startNanos = startNanos;
    this.expiryNanos = expiryNanos;
  }

  public static Deadline afterMillis(long timeoutMillis) {
    long nowNanos = System.nanoTime();
    return new Deadline(nowNanos, nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
  }

  /**
   * Returns a deadline that expires {@code marginMillis} earlier and is cancelled with this one.
   */
  public Deadline shortenBy(long marginMillis) {
    Deadline shortened =
        new Deadline(startNanos, expiryNanos - TimeUnit.MILLISECONDS.toNanos(marginMillis));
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
