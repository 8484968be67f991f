package org.peerquery.coordinate.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * A semaphore with a variable limit, whose waiters are served fairly among askers. Thread-safe.
 *
 * <p>A long queue absorbs a burst, such as the queries that pile up until a silent peer is
 * detected. A queue that has not emptied for a second means overload, and is then kept short until
 * a second has passed without a refusal, so that the excess is refused on arrival. A free slot goes
 * to the asker with the fewest running queries, and a full queue drops from the asker with the most
 * waiting. The clients of one asker take turns, so the one with the most waiting is dropped first.
 */
final class FairQueue {
  static final int BURST_QUEUE_LENGTH = 512;
  static final int MIN_OVERLOAD_QUEUE_LENGTH = 16;
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Shared and already wrapped, because stack traces would be most of a refusal's cost. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final CompletionException REFUSAL =
      new CompletionException(
          new PeerQueryException(
              ErrorCode.OVERLOADED,
              "more queries are arriving than the network can answer; retry later"));

  /** An asker's queue is sorted by {@code round}, in which each client has at most one waiter. */
  private record Waiter(
      CompletableFuture<Boolean> permit, long arrivalNanos, long clientId, long round) {}

  private final IntSupplier limit;
  private final double askerShare;
  private final Map<String, Integer> runningCounts = new HashMap<>();
  private final Map<String, Deque<Waiter>> queues = new LinkedHashMap<>();
  private int runningCount;
  private int queuedCount;
  private long queueStartNanos;
  private long overloadEndNanos = System.nanoTime();
  private boolean isGranting;

  /** One asker gets at most {@code askerShare} of {@code limit}. */
  FairQueue(IntSupplier limit, double askerShare) {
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
    Waiter waiter;
    List<Waiter> refused = new ArrayList<>();
    synchronized (this) {
      if (canRun(asker)) {
        forcePermit(asker);
        return CompletableFuture.completedFuture(true);
      }
      waiter = addWaiter(queues.computeIfAbsent(asker, _ -> new ArrayDeque<>()), clientId);
      if (queuedCount == 0) {
        queueStartNanos = waiter.arrivalNanos();
      }
      queuedCount++;
      boolean isOverloaded =
          waiter.arrivalNanos() - queueStartNanos > BURST_NANOS
              || waiter.arrivalNanos() - overloadEndNanos < 0;
      int maxLength = isOverloaded ? computeOverloadLength(limit.getAsInt()) : BURST_QUEUE_LENGTH;
      if (isOverloaded && queuedCount > maxLength) {
        overloadEndNanos = waiter.arrivalNanos() + BURST_NANOS;
      }
      while (queuedCount > maxLength) {
        refused.add(removeWaiter(findLongestQueue(asker), Deque::removeLast));
      }
    }
    refused.forEach(FairQueue::refuseWaiter);
    if (!waiter.permit().isDone()) {
      CompletableFuture.delayedExecutor(maxWaitMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> expireWaiter(asker, waiter));
    }
    return waiter.permit();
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
      if (isGranting || queuedCount == 0) {
        return;
      }
      isGranting = true;
    }
    for (Runnable grant = takeGrant(); grant != null; grant = takeGrant()) {
      grant.run();
    }
  }

  private static int computeOverloadLength(int limit) {
    return Math.max(Math.min(MIN_OVERLOAD_QUEUE_LENGTH, 2 * limit), limit / 4);
  }

  /** Inserts a waiter in the round after the client's last one, or else after the current one. */
  private static Waiter addWaiter(Deque<Waiter> queue, long clientId) {
    long round = queue.isEmpty() ? 0 : queue.getFirst().round() + 1;
    for (Waiter other : queue.reversed()) {
      if (other.clientId() == clientId) {
        round = other.round() + 1;
        break;
      }
    }
    Deque<Waiter> laterWaiters = new ArrayDeque<>(0);
    while (!queue.isEmpty() && queue.getLast().round() > round) {
      laterWaiters.addFirst(queue.removeLast());
    }
    Waiter waiter = new Waiter(new CompletableFuture<>(), System.nanoTime(), clientId, round);
    queue.addLast(waiter);
    queue.addAll(laterWaiters);
    return waiter;
  }

  /** Returns the action that starts the next waiter, or null if none may start. */
  private synchronized @Nullable Runnable takeGrant() {
    String asker = findNextAsker();
    if (asker == null) {
      isGranting = false;
      return null;
    }
    Waiter waiter = removeWaiter(asker, Deque::removeFirst);
    forcePermit(asker);
    return () -> waiter.permit().complete(true);
  }

  private void expireWaiter(String asker, Waiter waiter) {
    synchronized (this) {
      Deque<Waiter> queue = queues.get(asker);
      if (queue == null || !queue.contains(waiter)) {
        return;
      }
      removeWaiter(
          asker,
          waiters -> {
            waiters.remove(waiter);
            return waiter;
          });
    }
    refuseWaiter(waiter);
  }

  private boolean canRun(String asker) {
    int maxCount = limit.getAsInt();
    return runningCount < maxCount && getAskerRunningCount(asker) < askerShare * maxCount;
  }

  private int getAskerRunningCount(String asker) {
    return runningCounts.getOrDefault(asker, 0);
  }

  private @Nullable String findNextAsker() {
    return queues.keySet().stream()
        .min(Comparator.comparingInt(this::getAskerRunningCount))
        .filter(this::canRun)
        .orElse(null);
  }

  /**
   * Prefers {@code arrivingAsker} among equals, so that a refusal comes on arrival where it can.
   */
  private String findLongestQueue(String arrivingAsker) {
    return Collections.max(
            queues.entrySet(),
            Comparator.comparingInt(
                    (Map.Entry<String, Deque<Waiter>> entry) -> entry.getValue().size())
                .thenComparing(entry -> entry.getKey().equals(arrivingAsker)))
        .getKey();
  }

  private Waiter removeWaiter(String asker, Function<Deque<Waiter>, Waiter> remover) {
    Deque<Waiter> queue = Objects.requireNonNull(queues.get(asker));
    Waiter waiter = remover.apply(queue);
    if (queue.isEmpty()) {
      queues.remove(asker);
    }
    queuedCount--;
    return waiter;
  }

  private static void refuseWaiter(Waiter waiter) {
    waiter.permit().completeExceptionally(REFUSAL);
  }
}
