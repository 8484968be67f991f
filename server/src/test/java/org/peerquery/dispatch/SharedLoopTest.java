package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.model.Deadline;

@Timeout(120)
class SharedLoopTest {
  private static final int INDEX_COUNT = 60_000;

  private final Thread caller = Thread.currentThread();
  private final AtomicInteger bodyCount = new AtomicInteger();

  @BeforeEach
  void requireCores() {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= 4, "a helper needs 4 cores");
  }

  @Test
  void threadsRunEachIndexOnce() {
    Queue<Integer> visited = new ConcurrentLinkedQueue<>();

    runLoop(visited::add);

    assertThat(bodyCount).hasValueGreaterThan(1);
    assertThat(visited.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, INDEX_COUNT).boxed().toList());
  }

  @Test
  void callerThrowsTheFailureOfAHelper() {
    IllegalStateException failure = new IllegalStateException();

    assertThatThrownBy(
            () ->
                runLoop(
                    _ -> {
                      if (!Thread.currentThread().equals(caller)) {
                        throw failure;
                      }
                      return true;
                    }))
        .isSameAs(failure);
  }

  /** The caller is slow until a helper has run an index. */
  private void runLoop(IntPredicate body) {
    AtomicInteger helpedCount = new AtomicInteger();
    new SharedLoop(
            INDEX_COUNT,
            Deadline.afterMillis(120_000),
            () -> {
              boolean isHelper = bodyCount.getAndIncrement() > 0;
              return index -> {
                if (isHelper) {
                  helpedCount.incrementAndGet();
                } else if (helpedCount.get() == 0) {
                  LockSupport.parkNanos(1_000_000);
                }
                return body.test(index);
              };
            })
        .runLoop();
  }
}
