package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

final class CircuitBreakerTest {
  private static final SubqueryResult TIMEOUT = SubqueryResult.ofFailure(UnreachedReason.TIMEOUT);
  private static final String STALLED_ASKER = "stalled";

  private record StalledTask(Task task, Consumer<List<Completion>> listener) {}

  private final AtomicLong nowNanos = new AtomicLong();
  private final List<StalledTask> stalledTasks = new ArrayList<>();
  private final CircuitBreaker breaker = new CircuitBreaker(this::evaluateTasks, nowNanos::get);

  @Test
  void failuresAmongManySuccessesLeaveItClosed() {
    submitTasks("bonn", 10 * CircuitBreaker.MIN_FAILURE_COUNT, 2_000);
    submitTasks(STALLED_ASKER, CircuitBreaker.MIN_FAILURE_COUNT, 2_000);
    failStalledTasks(CircuitBreaker.MIN_STALL_NANOS);
    assertThat(breaker.isOpen()).isFalse();
  }

  @Test
  void openBreakerFailsOnlyStalledTasksAndCancelsAllButTheProbes() {
    openBreaker();
    CompletableFuture<SubqueryResult> longQuery = submitTasks(STALLED_ASKER, 1, 600_000).getFirst();
    assertThat(submitTasks(STALLED_ASKER, 5, 2_000))
        .allMatch(result -> result.join().equals(TIMEOUT));
    assertThat(submitTasks("bonn", 1, 2_000).getFirst()).isCompletedWithValue(SubqueryResult.EMPTY);
    assertThat(longQuery).isNotDone();
    waitUntil(
        "only the probes and the long query run",
        () ->
            stalledTasks.stream()
                    .filter(stalled -> !stalled.task().deadline().isCancelled())
                    .count()
                == CircuitBreaker.MAX_PROBE_COUNT + 1);
  }

  @Test
  void breakerStaysOpenOnlyWhileProbesFail() {
    openBreaker();
    nowNanos.addAndGet(CircuitBreaker.FIRST_OPEN_NANOS / 2);
    assertThat(submitTasks(STALLED_ASKER, 1, 2_000).getFirst().join()).isEqualTo(TIMEOUT);
    failStalledTasks(0);
    nowNanos.addAndGet(CircuitBreaker.OPEN_NANOS - 1);
    assertThat(breaker.isOpen()).isTrue();
    nowNanos.incrementAndGet();
    assertThat(breaker.isOpen()).isFalse();
  }

  @Test
  void overdueTasksOpenItBrieflyAlthoughTheyNeverComplete() {
    submitTasks(STALLED_ASKER, 2 * CircuitBreaker.MIN_FAILURE_COUNT, 0);
    nowNanos.addAndGet(CircuitBreaker.MIN_STALL_NANOS);
    submitTasks("bonn", 1, 2_000);
    assertThat(breaker.isOpen()).isTrue();
    nowNanos.addAndGet(CircuitBreaker.FIRST_OPEN_NANOS);
    assertThat(breaker.isOpen()).isFalse();
  }

  @Test
  void relapseKeepsItOpenLonger() {
    openBreaker();
    nowNanos.addAndGet(CircuitBreaker.FIRST_OPEN_NANOS);
    assertThat(breaker.isOpen()).isFalse();
    openBreaker();
    nowNanos.addAndGet(CircuitBreaker.OPEN_NANOS);
    assertThat(breaker.isOpen()).isTrue();
  }

  private void openBreaker() {
    submitTasks(STALLED_ASKER, CircuitBreaker.MIN_FAILURE_COUNT, 2_000);
    failStalledTasks(CircuitBreaker.MIN_STALL_NANOS);
    assertThat(breaker.isOpen()).isTrue();
  }

  private void failStalledTasks(long delayNanos) {
    nowNanos.addAndGet(delayNanos);
    stalledTasks.forEach(
        stalled ->
            stalled.listener().accept(List.of(new Completion(stalled.task().id(), TIMEOUT))));
    stalledTasks.clear();
  }

  private List<CompletableFuture<SubqueryResult>> submitTasks(
      String asker, int count, long timeoutMillis) {
    return Stream.generate(
            () -> {
              CompletableFuture<SubqueryResult> result = new CompletableFuture<>();
              Task task =
                  new Task(
                      1,
                      asker,
                      new EncodedSubquery(asker.getBytes(StandardCharsets.UTF_8)),
                      new Selection(List.of(), null, 1),
                      Deadline.afterMillis(timeoutMillis));
              breaker.submitBatch(
                  List.of(task),
                  completions ->
                      assertThat(result.complete(completions.getFirst().result()))
                          .as("the task completes once")
                          .isTrue());
              return result;
            })
        .limit(count)
        .toList();
  }

  private void evaluateTasks(List<Task> tasks, Consumer<List<Completion>> listener) {
    for (Task task : tasks) {
      if (task.asker().equals(STALLED_ASKER)) {
        stalledTasks.add(new StalledTask(task, listener));
      } else {
        listener.accept(List.of(new Completion(task.id(), SubqueryResult.EMPTY)));
      }
    }
  }
}
