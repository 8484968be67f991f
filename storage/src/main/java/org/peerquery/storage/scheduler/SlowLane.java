package org.peerquery.storage.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/**
 * Runs single tasks that used up their time slice in the previous lane. Askers take turns, and a
 * full queue drops a task of the asker that has the most. Threads and connections exist only while
 * there is work. Thread-safe.
 */
final class SlowLane {
  private static final int MAX_QUEUED_TASKS = 256;
  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  private final Supplier<Worker> workerFactory;
  private final EvaluatorCounters counters;
  private final int maxThreadCount;
  private final long sliceNanos;
  private final @Nullable SlowLane nextLane;
  private final LinkedHashMap<String, ArrayDeque<Batch>> queuesByAsker = new LinkedHashMap<>();

  private final Set<Thread> threads = new HashSet<>();
  private int queuedCount;
  private int idleThreadCount;
  private boolean closed;

  SlowLane(
      Supplier<Worker> workerFactory,
      EvaluatorCounters counters,
      int maxThreadCount,
      long sliceNanos,
      @Nullable SlowLane nextLane) {
    this.workerFactory = workerFactory;
    this.counters = counters;
    this.maxThreadCount = maxThreadCount;
    this.sliceNanos = sliceNanos;
    this.nextLane = nextLane;
  }

  void submitTask(Task task, Consumer<List<Completion>> listener) {
    List<Batch> expired = new ArrayList<>();
    Batch refused =
        enqueueBatch(new Batch(List.of(task), listener, List.of(), System.nanoTime()), expired);
    expired.forEach(batch -> batch.failTasks(UnreachedReason.TIMEOUT));
    if (refused != null) {
      counters.addCount(EvaluatorCounters.Counter.REFUSALS, 1);
      refused.failTasks(UnreachedReason.OVERLOADED);
    }
  }

  /** Fails the queued tasks and interrupts the running ones. */
  void closeLane() {
    List<Batch> dropped = new ArrayList<>();
    synchronized (this) {
      closed = true;
      queuesByAsker.values().forEach(dropped::addAll);
      queuesByAsker.clear();
      threads.forEach(Thread::interrupt);
    }
    dropped.forEach(batch -> batch.failTasks(UnreachedReason.UNREACHABLE));
    if (nextLane != null) {
      nextLane.closeLane();
    }
  }

  /**
   * Returns the batch to refuse, if any, and moves those past their deadline to {@code expired}.
   */
  private synchronized @Nullable Batch enqueueBatch(Batch batch, List<Batch> expired) {
    if (closed) {
      return batch;
    }
    for (ArrayDeque<Batch> queue : queuesByAsker.values()) {
      queue.removeIf(queued -> getTask(queued).deadline().isExpired() && expired.add(queued));
    }
    queuesByAsker.computeIfAbsent(getTask(batch).asker(), _ -> new ArrayDeque<>()).add(batch);
    queuedCount += 1 - expired.size();
    Batch refused = null;
    if (queuedCount > MAX_QUEUED_TASKS) {
      refused =
          Collections.max(queuesByAsker.values(), Comparator.comparingInt(ArrayDeque::size))
              .removeLast();
      queuedCount--;
    }
    queuesByAsker.values().removeIf(ArrayDeque::isEmpty);
    if (threads.size() < maxThreadCount && queuedCount > idleThreadCount) {
      threads.add(Thread.ofPlatform().name("subquery-slow").daemon().start(this::runTasks));
    }
    notifyAll();
    return refused;
  }

  private void runTasks() {
    try (Worker worker = workerFactory.get()) {
      for (Batch batch = takeBatch(); batch != null; batch = takeBatch()) {
        Task task = getTask(batch);
        long startNanos = System.nanoTime();
        SubqueryResult result = worker.runTask(task, /* mayWait= */ true, sliceNanos);
        worker.endBatch();
        if (result == null) {
          Objects.requireNonNull(nextLane).submitTask(task, batch.listener());
        } else {
          batch.deliverCompletions(List.of(new Completion(task.id(), result)));
        }
        worker.throttleLoad(startNanos);
      }
    }
  }

  /** Returns null when the calling thread must end. */
  private synchronized @Nullable Batch takeBatch() {
    Deadline idleDeadline = Deadline.afterMillis(IDLE_TIMEOUT_MILLIS);
    idleThreadCount++;
    try {
      while (queuesByAsker.isEmpty() && !closed && !idleDeadline.isExpired()) {
        wait(idleDeadline.getRemainingMillis() + 1);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    idleThreadCount--;
    Map.Entry<String, ArrayDeque<Batch>> first = queuesByAsker.pollFirstEntry();
    if (first == null) {
      threads.remove(Thread.currentThread());
      return null;
    }
    Batch batch = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queuesByAsker.put(first.getKey(), first.getValue());
    }
    queuedCount--;
    return batch;
  }

  private static Task getTask(Batch batch) {
    return batch.tasks().get(0);
  }
}
