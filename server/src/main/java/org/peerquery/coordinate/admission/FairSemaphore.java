package org.peerquery.coordinate.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Askers;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.FairQueue;
import org.peerquery.model.PeerQueryException;

/**
 * A semaphore with a variable limit, whose waiters are served fairly among askers. Thread-safe.
 *
 * <p>A long queue absorbs a burst, such as the queries that pile up until a silent peer is
 * detected. A queue that has not emptied for a second means overload, and is then kept short until
 * a second has passed without a refusal. So the excess is refused on arrival, and the admitted
 * queries keep the time that they need. A free slot goes to the asker with the fewest running
 * queries.
 */
final class FairSemaphore {
  static final int BURST_QUEUE_LENGTH = 512;
  static final int MIN_OVERLOAD_QUEUE_LENGTH = 16;
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While queries are being refused, a waiter gets only this fraction of its usual time. */
  private static final int OVERLOAD_WAIT_DIVISOR = 4;

  /** Shared and already wrapped, because stack traces would be most of a refusal's cost. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final CompletionException REFUSAL =
      new CompletionException(
          new PeerQueryException(
              ErrorCode.OVERLOADED,
              "more queries are arriving than the network can answer; retry later"));

  private final IntSupplier limit;
  private final double askerShare;
  private final Map<String, Integer> runningCounts = new HashMap<>();
  private final FairQueue<CompletableFuture<Boolean>> waiters = new FairQueue<>();
  private int runningCount;
  private long queueStartNanos;
  private long overloadEndNanos = System.nanoTime();
  private boolean isGranting;

  /** One asker gets at most {@code askerShare} of {@code limit}. */
  FairSemaphore(IntSupplier limit, double askerShare) {
    this.limit = limit;
    this.askerShare = askerShare;
  }

  synchronized int getRunningCount() {
    return runningCount;
  }

  /** Takes a permit even if that exceeds the limit. */
  synchronized void forcePermit(String asker) {
    runningCount++;
    runningCounts.merge(asker, 1, Integer::sum);
  }

  /**
   * Completes once {@code asker} has a permit, or fails with {@code OVERLOADED} if none is free by
   * {@code maxWaitMillis}.
   */
  CompletableFuture<Boolean> acquirePermit(String asker, long clientId, long maxWaitMillis) {
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> refused = new ArrayList<>();
    String client;
    long waitMillis;
    synchronized (this) {
      if (canRun(asker)) {
        forcePermit(asker);
        return CompletableFuture.completedFuture(true);
      }
      long nowNanos = System.nanoTime();
      if (waiters.isEmpty()) {
        queueStartNanos = nowNanos;
      }
      client = Askers.formatAsker(asker, clientId);
      waiters.addElement(client, waiter);
      boolean isOverloaded = nowNanos - queueStartNanos > BURST_NANOS || isRefusing();
      int maxLength =
          isOverloaded
              ? Math.max(MIN_OVERLOAD_QUEUE_LENGTH, limit.getAsInt() / 4)
              : BURST_QUEUE_LENGTH;
      if (isOverloaded && waiters.getSize() > maxLength) {
        overloadEndNanos = nowNanos + BURST_NANOS;
      }
      while (waiters.getSize() > maxLength) {
        refused.add(waiters.removeExcess(client));
      }
      waitMillis = isRefusing() ? maxWaitMillis / OVERLOAD_WAIT_DIVISOR : maxWaitMillis;
    }
    refused.forEach(each -> each.completeExceptionally(REFUSAL));
    if (!waiter.isDone()) {
      CompletableFuture.delayedExecutor(waitMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> expireWaiter(client, waiter));
    }
    return waiter;
  }

  void releasePermit(String asker) {
    synchronized (this) {
      runningCount--;
      runningCounts.computeIfPresent(asker, (_, count) -> count == 1 ? null : count - 1);
    }
    grantPermits();
  }

  /** Starts the waiters that the current limit allows. */
  void grantPermits() {
    synchronized (this) {
      // A waiter can release its permit within the grant, which must not recurse through the queue.
      if (isGranting || waiters.isEmpty()) {
        return;
      }
      isGranting = true;
    }
    for (var waiter = takeWaiter(); waiter != null; waiter = takeWaiter()) {
      waiter.complete(true);
    }
  }

  /** Returns the next waiter with its permit taken, or null if none may start. */
  private synchronized @Nullable CompletableFuture<Boolean> takeWaiter() {
    String asker =
        waiters.getPeers().stream()
            .min(Comparator.comparingInt(this::getAskerRunningCount))
            .filter(this::canRun)
            .orElse(null);
    if (asker == null) {
      isGranting = false;
      return null;
    }
    forcePermit(asker);
    return waiters.removeNext(asker);
  }

  private void expireWaiter(String client, CompletableFuture<Boolean> waiter) {
    synchronized (this) {
      if (!waiters.removeElement(client, waiter)) {
        return;
      }
      if (isRefusing()) {
        overloadEndNanos = System.nanoTime() + BURST_NANOS;
      }
    }
    waiter.completeExceptionally(REFUSAL);
  }

  private boolean isRefusing() {
    return System.nanoTime() - overloadEndNanos < 0;
  }

  private boolean canRun(String asker) {
    int maxCount = limit.getAsInt();
    return runningCount < maxCount && getAskerRunningCount(asker) < askerShare * maxCount;
  }

  private int getAskerRunningCount(String asker) {
    return runningCounts.getOrDefault(asker, 0);
  }
}
