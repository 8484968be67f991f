package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkerPoolTest {
  @Test
  void acceptedTaskRunsAlthoughThreadCreationFailsAtFirst() throws Exception {
    try (WorkerPool pool = new WorkerPool(createFailingFactory(2), Thread::new)) {
      assertThat(CompletableFuture.supplyAsync(() -> 7, pool).get()).isEqualTo(7);
    }
  }

  @Test
  void taskIsRejectedIfTheStarterThreadCannotStart() throws Exception {
    try (WorkerPool pool = new WorkerPool(Thread::new, createFailingFactory(1))) {
      assertThatThrownBy(() -> pool.execute(() -> {}))
          .isInstanceOf(RejectedExecutionException.class);
      assertThat(CompletableFuture.supplyAsync(() -> 7, pool).get()).isEqualTo(7);
    }
  }

  private static ThreadFactory createFailingFactory(int failureCount) {
    AtomicInteger attemptCount = new AtomicInteger();
    return task -> {
      if (attemptCount.incrementAndGet() <= failureCount) {
        throw new OutOfMemoryError("unable to create native thread");
      }
      return new Thread(task);
    };
  }
}
