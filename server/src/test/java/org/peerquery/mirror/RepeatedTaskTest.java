package org.peerquery.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RepeatedTaskTest {
  private static final int REFUSAL_COUNT = 2;

  private final AtomicInteger threadRequestCount = new AtomicInteger();
  private final AtomicInteger runCount = new AtomicInteger();
  private final ExecutorService thread = Executors.newSingleThreadExecutor(this::createThread);
  private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1);
  private final RepeatedTask task =
      new RepeatedTask(
          "count the runs",
          () -> {
            runCount.incrementAndGet();
            return RepeatedTask.NEVER;
          },
          thread,
          timer);

  @AfterEach
  void stopExecutors() {
    timer.shutdownNow();
    thread.shutdownNow();
  }

  @Test
  void requestIsRetriedUntilAThreadStarts() {
    task.requestRun();
    waitUntil("the task has run", () -> runCount.get() == 1);
    assertThat(threadRequestCount).hasValue(REFUSAL_COUNT + 1);
    task.requestRun();
    waitUntil("the task has run again", () -> runCount.get() == 2);
  }

  @Test
  void requestAfterShutdownIsNotRetried() {
    thread.shutdown();
    task.requestRun();
    assertThat(timer.getTaskCount()).isZero();
    assertThat(runCount).hasValue(0);
  }

  private Thread createThread(Runnable worker) {
    if (threadRequestCount.incrementAndGet() <= REFUSAL_COUNT) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    return new Thread(worker);
  }
}
