package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;

/**
 * A loop over indexes on the calling thread. Other threads join it once it has run for long, unless
 * many loops are running. That shortens the slowest queries, and costs the others nothing. Used
 * once.
 */
final class SharedLoop {
  private static final long SOLO_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int MAX_HELPER_COUNT = 3;
  private static final int MIN_INDEXES_PER_HELPER = 8;
  private static final int MAX_THREAD_COUNT = Runtime.getRuntime().availableProcessors() / 2;

  /** The clock is read once for this many indexes. */
  private static final int CLOCK_INTERVAL = 8;

  /** The callers and helpers of all running loops. */
  private static final AtomicInteger THREAD_COUNT = new AtomicInteger();

  private static final Executor HELPERS =
      new ThreadPoolExecutor(
          0,
          Math.max(1, MAX_THREAD_COUNT),
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          DaemonThreads.createQueryBuilder("query-helper-").factory());

  private final int indexCount;
  private final Deadline deadline;
  private final Supplier<IntPredicate> bodyFactory;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final List<CompletableFuture<?>> helpers = new ArrayList<>(0);

  /**
   * @param bodyFactory creates the body of each thread, which returns whether the loop continues
   */
  SharedLoop(int indexCount, Deadline deadline, Supplier<IntPredicate> bodyFactory) {
    this.indexCount = indexCount;
    this.deadline = deadline;
    this.bodyFactory = bodyFactory;
  }

  /** Returns, or throws the failure of a body, once no body is running. */
  void runLoop() {
    THREAD_COUNT.incrementAndGet();
    try {
      runIndexes(/* addsHelpers= */ true);
    } finally {
      THREAD_COUNT.decrementAndGet();
      awaitHelpers();
    }
  }

  private void runIndexes(boolean addsHelpers) {
    try {
      IntPredicate body = bodyFactory.get();
      long nextHelperNanos = System.nanoTime() + SOLO_NANOS;
      for (int count = 1, index = nextIndex.getAndIncrement();
          index < indexCount && body.test(index);
          count++, index = nextIndex.getAndIncrement()) {
        if (addsHelpers && count % CLOCK_INTERVAL == 0 && System.nanoTime() - nextHelperNanos > 0) {
          addHelpers();
          nextHelperNanos = System.nanoTime() + SOLO_NANOS;
        }
      }
    } finally {
      nextIndex.set(indexCount);
    }
  }

  private void addHelpers() {
    int helperCount =
        Math.min(MAX_HELPER_COUNT, (indexCount - nextIndex.get()) / MIN_INDEXES_PER_HELPER);
    while (helpers.size() < helperCount && THREAD_COUNT.get() < MAX_THREAD_COUNT) {
      THREAD_COUNT.incrementAndGet();
      try {
        helpers.add(CompletableFuture.runAsync(this::runHelper, HELPERS));
      } catch (RejectedExecutionException | OutOfMemoryError noThread) {
        THREAD_COUNT.decrementAndGet();
        return;
      }
    }
  }

  private void runHelper() {
    try {
      var _ =
          EvaluationMeter.ofDeadline(deadline)
              .callMetered(
                  () -> {
                    runIndexes(/* addsHelpers= */ false);
                    return this;
                  });
    } finally {
      THREAD_COUNT.decrementAndGet();
    }
  }

  private void awaitHelpers() {
    try {
      CompletableFuture.allOf(helpers.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
