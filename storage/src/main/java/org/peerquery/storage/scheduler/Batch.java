package org.peerquery.storage.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.slf4j.LoggerFactory;

/**
 * Tasks that wait for a connection, and the receiver of their results.
 *
 * @param earlyCompletions the results of other tasks, which are delivered with the first of these
 */
record Batch(
    List<Task> tasks,
    Consumer<List<Completion>> listener,
    List<Completion> earlyCompletions,
    long arrivalNanos) {
  static Batch ofTasks(List<Task> tasks, Consumer<List<Completion>> listener) {
    return new Batch(tasks, listener, List.of(), System.nanoTime());
  }

  /** Returns one batch for each task. The first has the early completions. */
  List<Batch> splitByTask() {
    List<Batch> parts = new ArrayList<>(tasks.size());
    for (Task task : tasks) {
      parts.add(
          new Batch(
              List.of(task),
              listener,
              parts.isEmpty() ? earlyCompletions : new ArrayList<>(),
              arrivalNanos));
    }
    return parts;
  }

  /** A failing listener must not end the thread that all tasks depend on. */
  void deliverCompletions(List<Completion> completions) {
    try {
      listener.accept(completions);
    } catch (RuntimeException | OutOfMemoryError e) {
      LoggerFactory.getLogger(Batch.class).error("The listener of a subquery failed", e);
    }
  }

  void failTasks(UnreachedReason reason) {
    List<Completion> completions = new ArrayList<>(earlyCompletions);
    tasks.forEach(
        task -> completions.add(new Completion(task.id(), SubqueryResult.ofFailure(reason))));
    deliverCompletions(completions);
  }
}
