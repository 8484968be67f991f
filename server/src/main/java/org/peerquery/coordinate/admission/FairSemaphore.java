package org.peerquery.coordinate.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleToIntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Askers;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.FairQueue;
import org.peerquery.model.PeerQueryException;

/**
 * A semaphore with a variable limit, whose waiters are served fairly among askers. Thread-safe.
 *
 * <p>It queues whatever it expects to serve in time, so a burst or a pause causes no refusal, and
 * refuses the rest on arrival. The more it has refused lately, the shorter it keeps the queue,
 * which leaves the admitted queries the time that they need.
 */
final class FairSemaphore {
  static final int MAX_QUEUE_LENGTH = 512;

  private static final double HOLD_TIME_WEIGHT = 1.0 / 128;
  private static final double REFUSAL_WEIGHT = 1.0 / 64;

  /** The share of its time that a waiter gets while half of the arrivals are refused. */
  private static final double MIN_WAIT_SHARE = 1.0 / 8;

  private record Waiter(
      String asker, String client, long urgentNanos, CompletableFuture<Boolean> grant) {}

  private final DoubleToIntFunction limit;
  private final double askerShare;
  private final CompletionException refusal;
  private final LongSupplier nanoClock;
  private final Map<String, Integer> runningCounts = new HashMap<>();
  private final FairQueue<Waiter> waiters = new FairQueue<>();
  private final SequencedSet<Waiter> waitersByAge = new LinkedHashSet<>();
  private int runningCount;

  // Moving sums, whose quotient is the mean time for which a permit is held.
  private double heldNanos;
  private double grantCount;
  private long lastChangeNanos;

  private double refusedShare;
  private boolean isGranting;
  private boolean wasLastGrantUrgent;

  /**
   * @param limit gives the limit for the share of the recent arrivals that were refused
   * @param askerShare the part of the limit that one asker can get
   */
  FairSemaphore(
      DoubleToIntFunction limit,
      double askerShare,
      CompletionException refusal,
      LongSupplier nanoClock) {
    this.limit = limit;
    this.askerShare = askerShare;
    this.refusal = refusal;
    this.nanoClock = nanoClock;
  }

  /** Returns a failure to share, because stack traces would be most of a refusal's cost. */
  static CompletionException createRefusal(String message) {
    return new CompletionException(new PeerQueryException(ErrorCode.OVERLOADED, message));
  }

  synchronized int getRunningCount() {
    return runningCount;
  }

  synchronized double getRefusedShare() {
    return refusedShare;
  }

  /** Takes a permit even if that exceeds the limit. */
  synchronized void forcePermit(String asker) {
    updateHeldTime();
    runningCount++;
    runningCounts.merge(asker, 1, Integer::sum);
  }

  /**
   * Completes once {@code asker} has a permit, or fails with {@code OVERLOADED} if none will be
   * free by {@code maxWaitMillis}.
   */
  CompletableFuture<Boolean> acquirePermit(String asker, long clientId, long maxWaitMillis) {
    Waiter waiter;
    Waiter excess = null;
    long timeoutNanos;
    synchronized (this) {
      refusedShare *= 1 - REFUSAL_WEIGHT;
      if (canRun(asker) && !waiters.getPeers().contains(asker)) {
        recordGrant(asker);
        return CompletableFuture.completedFuture(true);
      }
      long maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
      double allowedNanos = maxWaitNanos * Math.max(MIN_WAIT_SHARE, 1 - 2 * refusedShare);
      timeoutNanos = Math.min(maxWaitNanos, (long) (2 * allowedNanos));
      waiter =
          new Waiter(
              asker,
              Askers.formatAsker(asker, clientId),
              nanoClock.getAsLong() + timeoutNanos / 2,
              new CompletableFuture<>());
      boolean isFull = waiters.getSize() >= MAX_QUEUE_LENGTH || estimateWaitNanos() > allowedNanos;
      waiters.addElement(waiter.client(), waiter);
      waitersByAge.add(waiter);
      if (isFull) {
        excess = waiters.removeExcess(waiter.client());
        recordRefusal(excess);
      }
    }
    if (excess != null) {
      excess.grant().completeExceptionally(refusal);
    }
    grantPermits();
    if (!waiter.grant().isDone()) {
      CompletableFuture.delayedExecutor(timeoutNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> expireWaiter(waiter));
    }
    return waiter.grant();
  }

  void releasePermit(String asker) {
    synchronized (this) {
      updateHeldTime();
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
    for (Waiter waiter = takeWaiter(); waiter != null; waiter = takeWaiter()) {
      waiter.grant().complete(true);
    }
  }

  /**
   * Returns the next waiter with its permit taken, or null if none may start. That is one of the
   * asker with the fewest running queries. Every second permit can instead go to the oldest waiter,
   * since a busy asker would otherwise wait until a whole burst has been served.
   */
  private synchronized @Nullable Waiter takeWaiter() {
    String asker =
        runningCount >= limit.applyAsInt(refusedShare)
            ? null
            : waiters.getPeers().stream()
                .min(Comparator.comparingInt(this::getAskerRunningCount))
                .filter(this::canRun)
                .orElse(null);
    if (asker == null) {
      isGranting = false;
      return null;
    }
    Waiter next = waitersByAge.getFirst();
    wasLastGrantUrgent =
        !wasLastGrantUrgent
            && nanoClock.getAsLong() - next.urgentNanos() > 0
            && canRun(next.asker());
    if (wasLastGrantUrgent) {
      waiters.removeElement(next.client(), next);
    } else {
      next = waiters.removeNext(asker);
    }
    waitersByAge.remove(next);
    recordGrant(next.asker());
    return next;
  }

  private void expireWaiter(Waiter waiter) {
    synchronized (this) {
      if (!waiters.removeElement(waiter.client(), waiter)) {
        return;
      }
      recordRefusal(waiter);
    }
    waiter.grant().completeExceptionally(refusal);
  }

  /** Returns how long it takes to serve the waiters, by Little's law. */
  private double estimateWaitNanos() {
    updateHeldTime();
    return waiters.getSize() * heldNanos / Math.max(1, grantCount) / Math.max(1, runningCount);
  }

  private void updateHeldTime() {
    long nowNanos = nanoClock.getAsLong();
    heldNanos += (double) runningCount * (nowNanos - lastChangeNanos);
    lastChangeNanos = nowNanos;
  }

  private void recordGrant(String asker) {
    forcePermit(asker);
    heldNanos *= 1 - HOLD_TIME_WEIGHT;
    grantCount = grantCount * (1 - HOLD_TIME_WEIGHT) + 1;
  }

  private void recordRefusal(Waiter waiter) {
    waitersByAge.remove(waiter);
    refusedShare += REFUSAL_WEIGHT;
  }

  private boolean canRun(String asker) {
    int maxCount = limit.applyAsInt(refusedShare);
    return runningCount < maxCount && getAskerRunningCount(asker) < askerShare * maxCount;
  }

  private int getAskerRunningCount(String asker) {
    return runningCounts.getOrDefault(asker, 0);
  }
}
