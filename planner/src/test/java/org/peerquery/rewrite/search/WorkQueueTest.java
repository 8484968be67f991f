package org.peerquery.rewrite.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Deadline;

class WorkQueueTest {
  private static final int TASK_COUNT = 2_000;

  private final SearchContext context =
      new SearchContext(new SearchSpace(0, 0, 1, new BitSet()), Deadline.afterMillis(60_000));
  private WorkQueue<Integer> queue;

  @Test
  void runsFewTasksByPriorityAndArrival() {
    List<Integer> order = new ArrayList<>();
    queue = new WorkQueue<>((task, _) -> order.add(task));
    List.of(30, 11, 20, 10).forEach(task -> queue.addTask(task, task / 10));
    queue.runTasks(context);
    assertThat(order).containsExactly(11, 10, 20, 30);
  }

  @Test
  void runsEachAddedTaskOnceAndGivesEachThreadItsOwnContext() {
    Queue<Integer> finished = new ConcurrentLinkedQueue<>();
    Map<SearchContext, Thread> owners = new ConcurrentHashMap<>();
    queue =
        new WorkQueue<>(
            (task, threadContext) -> {
              assertThat(owners.computeIfAbsent(threadContext, _ -> Thread.currentThread()))
                  .isSameAs(Thread.currentThread());
              LockSupport.parkNanos(100_000);
              IntStream.of(2 * task + 1, 2 * task + 2)
                  .filter(child -> child < TASK_COUNT)
                  .forEach(child -> queue.addTask(child, child));
              finished.add(task);
            });
    queue.addTask(0, 0);
    queue.runTasks(context);
    assertThat(finished.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
  }

  @Test
  void throwsTheFailureOfAnyThreadOnceNoTaskRuns() {
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger finishedCount = new AtomicInteger();
    queue =
        new WorkQueue<>(
            (task, _) -> {
              if (task == TASK_COUNT / 2) {
                throw new IllegalStateException("task " + task);
              }
              runningCount.incrementAndGet();
              LockSupport.parkNanos(100_000);
              runningCount.decrementAndGet();
              finishedCount.incrementAndGet();
            });
    IntStream.range(0, TASK_COUNT).forEach(task -> queue.addTask(task, 0));
    assertThatThrownBy(() -> queue.runTasks(context)).hasMessage("task " + TASK_COUNT / 2);
    assertThat(runningCount).hasValue(0);
    assertThat(finishedCount).hasValueGreaterThanOrEqualTo(TASK_COUNT / 2);
  }
}
