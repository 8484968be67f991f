package org.peerquery.rewrite.search;

import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks, which can add further ones, in the order of their priorities and then of their
 * arrival, on the calling thread. If they take long, threads of the common pool take some too, for
 * as long as the machine has idle cores. Used once.
 */
public final class WorkQueue<T> {
  /**
   * How often a thread decides on a further helper. Most searches end before the first decision,
   * and are then deterministic.
   */
  private static final long DECISION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MIN_TASKS_PER_HELPER = 32;
  private static final int MAX_HELPER_COUNT =
      Math.min(7, ForkJoinPool.getCommonPoolParallelism() - 1);

  private final BiConsumer<T, SearchContext> action;

  /** There are few priorities, so this reads far less memory than a heap of the tasks. */
  private final TreeMap<Long, ArrayDeque<T>> tasksByPriority = new TreeMap<>();

  private int waitingCount;

  private int runningCount;
  private int helperCount;
  private boolean isCallerWaiting;
  private @Nullable Throwable failure;

  public WorkQueue(BiConsumer<T, SearchContext> action) {
    this.action = action;
  }

  /** The lowest {@code priority} runs first. */
  public synchronized void addTask(T task, long priority) {
    tasksByPriority.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(task);
    waitingCount++;
    if (isCallerWaiting) {
      notifyAll();
    }
  }

  /** Returns once no task is left or running, and then throws the first failure of one. */
  public void runTasks(SearchContext context) {

    do {
      drainTasks(context, false);
    } while (awaitTask());
    if (failure instanceof RuntimeException exception) {
      throw exception;
    } else if (failure instanceof Error error) {
      throw error;
    }
  }

  private void drainTasks(SearchContext context, boolean isHelper) {
    CpuShare cpu = new CpuShare();
    boolean continues = true;
    for (T task = takeTask(false, true); task != null; task = takeTask(true, continues)) {
      try {
        action.accept(task, context);
        if (cpu.getElapsedNanos() > DECISION_NANOS) {
          double share = cpu.measureShare();
          cpu = new CpuShare();
          continues = !isHelper || share >= CpuShare.CONTENDED;
          if (share >= CpuShare.UNCONTENDED) {
            recruitHelper(context);
          }
        }
      } catch (RuntimeException | Error e) {
        recordFailure(e);
      }
    }
  }

  private synchronized void recordFailure(Throwable thrown) {
    failure = failure != null ? failure : thrown;
  }

  private synchronized @Nullable T takeTask(boolean hasFinishedTask, boolean continues) {
    T task = continues && failure == null && waitingCount > 0 ? removeFirstTask() : null;
    runningCount += (task == null ? 0 : 1) - (hasFinishedTask ? 1 : 0);
    if (task == null) {
      notifyAll();
    }
    return task;
  }

  private T removeFirstTask() {
    ArrayDeque<T> tasks = tasksByPriority.firstEntry().getValue();
    if (tasks.size() == 1) {
      tasksByPriority.pollFirstEntry();
    }
    waitingCount--;
    return tasks.removeFirst();
  }

  private synchronized void recruitHelper(SearchContext context) {
    if (helperCount < MAX_HELPER_COUNT
        && waitingCount >= MIN_TASKS_PER_HELPER * (helperCount + 1)) {
      ForkJoinPool.commonPool().execute(() -> runHelper(context));
      helperCount++;
    }
  }

  private void runHelper(SearchContext recruiter) {
    SearchContext context = recruiter.createSibling();
    var _ =
        context.callMetered(
            () -> {
              drainTasks(context, true);
              return true;
            });
    synchronized (this) {
      helperCount--;
    }
  }

  /**
   * Returns false if all tasks have ended. A task is short, so an interrupt does not end the wait.
   */
  private synchronized boolean awaitTask() {
    boolean isInterrupted = false;
    isCallerWaiting = true;
    while (runningCount > 0 && (waitingCount == 0 || failure != null)) {
      try {
        wait();
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
    isCallerWaiting = false;
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
    return failure == null && waitingCount > 0;
  }
}
