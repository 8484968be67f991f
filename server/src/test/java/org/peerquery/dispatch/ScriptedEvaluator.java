package org.peerquery.dispatch;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;

/**
 * An evaluator whose subqueries are commands in text: {@code empty}, {@code hold}, {@code fail},
 * {@code overflow}, {@code large}, or anything else, which yields one row that echoes the request.
 */
final class ScriptedEvaluator implements SubqueryEvaluator {
  static final int LARGE_ROW_COUNT = 20_000;

  private record HeldTask(Task task, Consumer<List<Completion>> listener) {}

  private final String peer;
  private final List<HeldTask> heldTasks = new CopyOnWriteArrayList<>();
  private final AtomicInteger summaryRequestCount = new AtomicInteger();

  ScriptedEvaluator(String peer) {
    this.peer = peer;
  }

  static SubqueryResult createEcho(String peer, String command, String asker, int rowLimit) {
    return new SubqueryResult(
        List.of(new Row(new Object[] {peer, command, asker, (long) rowLimit})), false, null);
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    List<Completion> completions = new ArrayList<>();
    for (Task task : tasks) {
      String command = new String(task.subquery().getBytes(), StandardCharsets.UTF_8);
      SubqueryResult echo = createEcho(peer, command, task.asker(), task.selection().rowLimit());
      switch (command) {
        case "hold" -> heldTasks.add(new HeldTask(task, listener));
        case "empty" -> completions.add(new Completion(task.id(), SubqueryResult.EMPTY));
        case "fail" ->
            completions.add(
                new Completion(
                    task.id(), SubqueryResult.ofFailure(UnreachedReason.DATABASE_ERROR)));
        case "overflow" ->
            completions.add(
                new Completion(task.id(), SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT)));
        case "large" ->
            completions.add(
                new Completion(
                    task.id(),
                    new SubqueryResult(
                        Collections.nCopies(LARGE_ROW_COUNT, echo.rows().getFirst()), true, null)));
        default -> completions.add(new Completion(task.id(), echo));
      }
    }
    if (!completions.isEmpty()) {
      var _ = CompletableFuture.runAsync(() -> listener.accept(completions));
    }
  }

  @Override
  public void findCurrentSummary(Consumer<DataSummary> listener) {
    summaryRequestCount.incrementAndGet();
    listener.accept(null);
  }

  int getSummaryRequestCount() {
    return summaryRequestCount.get();
  }

  long countRunningTasks() {
    return heldTasks.stream().filter(held -> !held.task().deadline().isCancelled()).count();
  }

  void releaseTasks() {
    heldTasks.forEach(
        held ->
            held.listener()
                .accept(List.of(new Completion(held.task().id(), SubqueryResult.EMPTY))));
  }
}
