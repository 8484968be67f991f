package org.peerquery.rewrite.search;

import java.util.PriorityQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks, which can add further ones, in their natural order on the calling thread. If they
 * take long, threads of the common pool take some too, for as long as the machine has idle cores.
 * Used once.
 */
public final class WorkQueue<T extends Comparable<T>> {
  /**
   * How often a thread decides on a further helper. Most searches end before the first decision,
   * and are then deterministic.
   */
  private static final long DECISION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MIN_TASKS_PER_HELPER = 32;
  private static final int MAX_HELPER_COUNT =
      Math.min(7, ForkJoinPool.getCommonPoolParallelism() - 1);

  private final BiConsumer<T, SearchContext> action;
  private final PriorityQueue<T> tasks = new PriorityQueue<>();

  private int runningCount;
  private int helperCount;
  private boolean isCallerWaiting;
  private @Nullable Throwable failure;

  public WorkQueue(BiConsumer<T, SearchContext> action) {
    this.action = action;
  }

  public synchronized void addTask(T task) {
    tasks.add(task);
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
    T task = continues && failure == null ? tasks.poll() : null;
    runningCount += (task == null ? 0 : 1) - (hasFinishedTask ? 1 : 0);
    if (task == null) {
      notifyAll();
    }
    return task;
  }

  private synchronized void recruitHelper(SearchContext context) {
    if (helperCount < MAX_HELPER_COUNT
        && tasks.size() >= MIN_TASKS_PER_HELPER * (helperCount + 1)) {
      ForkJoinPool.commonPool().execute(() -> runHelper(context));
      helperCount++;
    }
  }

  private void runHelper(SearchContext recruiter) {
    drainTasks(recruiter.createSibling(), true);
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
    while (runningCount > 0 && (tasks.isEmpty() || failure != null)) {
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
    return failure == null && !tasks.isEmpty();
  }
}
