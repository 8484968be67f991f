package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.slf4j.LoggerFactory;

/**
 * Keeps a database that cannot keep up from using the deadline of every query. Thread-safe.
 *
 * <p>The breaker opens when many recent tasks have failed after a long wait. While it is open,
 * every task is still tried, but fails with {@code TIMEOUT} after {@link #OPEN_TIMEOUT_MILLIS}, so
 * a database that has recovered is covered by the next query. A few such tasks continue as probes,
 * and the breaker stays open only as long as those fail. See journal/weak-members.md.
 */
final class CircuitBreaker implements SubqueryEvaluator {
  static final int MIN_FAILURE_COUNT = 8;
  static final int MAX_PROBE_COUNT = 2;
  static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  static final long OPEN_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long OPEN_TIMEOUT_MILLIS = 150;
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;
  private static final double MIN_FAILURE_SHARE = 0.2;
  private static final double WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A query with more time than this has asked to wait for slow peers. */
  private static final long MAX_SHORTENED_TIMEOUT_MILLIS = 10_000;

  private final SubqueryEvaluator delegate;
  private final LongSupplier nanoClock;

  /** The tasks of about the last {@link #WINDOW_NANOS}, and those of them that stalled. */
  private double taskCount;

  private double failureCount;
  private long lastRecordNanos;
  private int probeCount;
  private volatile long closeNanos;

  CircuitBreaker(SubqueryEvaluator delegate, LongSupplier nanoClock) {
    this.delegate = delegate;
    this.nanoClock = nanoClock;
    lastRecordNanos = nanoClock.getAsLong();
    closeNanos = lastRecordNanos;
  }

  @Override
  public @Nullable DataSummary findCurrentSummary() {
    return delegate.findCurrentSummary();
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    long startNanos = nanoClock.getAsLong();
    if (isOpen()) {
      new ShortenedBatch(listener, startNanos).submitTasks(tasks);
    } else {
      delegate.submitBatch(
          tasks,
          completions -> {
            recordCompletions(completions, startNanos);
            listener.accept(completions);
          });
    }
  }

  boolean isOpen() {
    return nanoClock.getAsLong() - closeNanos < 0;
  }

  private synchronized void recordCompletions(List<Completion> completions, long startNanos) {
    boolean isLate = nanoClock.getAsLong() - startNanos >= MIN_STALL_NANOS;
    int stalledCount = 0;
    for (Completion completion : completions) {
      UnreachedReason failure = completion.result().failure();
      if (isLate && failure != null && failure != UnreachedReason.ROW_LIMIT) {
        stalledCount++;
      }
    }
    addCounts(completions.size(), stalledCount);
    boolean wasOpen = isOpen();
    if (stalledCount > 0
        && (wasOpen || failureCount >= MIN_FAILURE_COUNT)
        && failureCount >= MIN_FAILURE_SHARE * taskCount) {
      closeNanos = lastRecordNanos + OPEN_NANOS;
      if (!wasOpen) {
        LoggerFactory.getLogger(CircuitBreaker.class)
            .warn(
                "{} of the last {} subqueries stalled in the database, so each now gets {} ms; look"
                    + " for locked tables, and for missing indexes with 'peerquery explain'",
                Math.round(failureCount),
                Math.round(taskCount),
                OPEN_TIMEOUT_MILLIS);
      }
    }
  }

  private synchronized void addCounts(int addedTaskCount, int addedFailureCount) {
    long nowNanos = nanoClock.getAsLong();
    double decay = Math.exp((lastRecordNanos - nowNanos) / WINDOW_NANOS);
    lastRecordNanos = nowNanos;
    taskCount = decay * taskCount + addedTaskCount;
    failureCount = decay * failureCount + addedFailureCount;
  }

  private synchronized boolean tryStartProbe() {
    if (probeCount == MAX_PROBE_COUNT) {
      return false;
    }
    probeCount++;
    return true;
  }

  private synchronized void endProbe() {
    probeCount--;
  }

  /** One batch while the breaker is open. Its state is guarded by the breaker's lock. */
  private final class ShortenedBatch {
    private final Consumer<List<Completion>> listener;
    private final long startNanos;

    /** The deadlines of the tasks that have neither completed nor been timed out, by task id. */
    private final Map<Long, Deadline> pendingDeadlines = new HashMap<>();

    /** Whether each task that was timed out continues as a probe, by task id. */
    private final Map<Long, Boolean> timedOutTasks = new HashMap<>();

    ShortenedBatch(Consumer<List<Completion>> listener, long startNanos) {
      this.listener = listener;
      this.startNanos = startNanos;
    }

    void submitTasks(List<Task> tasks) {
      delegate.submitBatch(tasks.stream().map(this::shortenTask).toList(), this::handleCompletions);
      CompletableFuture.delayedExecutor(OPEN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::timeOutTasks);
    }

    /** Leaves the tasks of a shared snapshot alone, because each waits for the others. */
    private Task shortenTask(Task task) {
      if (task.selection().snapshot() != null
          || task.deadline().getRemainingMillis() > MAX_SHORTENED_TIMEOUT_MILLIS) {
        return task;
      }
      Deadline deadline = Deadline.afterMillis(PROBE_TIMEOUT_MILLIS);
      pendingDeadlines.put(task.id(), deadline);
      return new Task(task.id(), task.asker(), task.subquery(), task.selection(), deadline);
    }

    private void handleCompletions(List<Completion> completions) {
      List<Completion> timely = new ArrayList<>();
      synchronized (CircuitBreaker.this) {
        for (Completion completion : completions) {
          pendingDeadlines.remove(completion.taskId());
          Boolean isProbe = timedOutTasks.remove(completion.taskId());
          if (isProbe == null) {
            timely.add(completion);
          } else if (isProbe) {
            endProbe();
            recordCompletions(List.of(completion), startNanos);
          }
        }
        recordCompletions(timely, startNanos);
      }
      if (!timely.isEmpty()) {
        listener.accept(timely);
      }
    }

    private void timeOutTasks() {
      List<Completion> timeouts = new ArrayList<>();
      List<Deadline> cancelled = new ArrayList<>();
      synchronized (CircuitBreaker.this) {
        pendingDeadlines.forEach(
            (taskId, deadline) -> {
              timeouts.add(
                  new Completion(taskId, SubqueryResult.ofFailure(UnreachedReason.TIMEOUT)));
              boolean isProbe = tryStartProbe();
              timedOutTasks.put(taskId, isProbe);
              if (!isProbe) {
                cancelled.add(deadline);
              }
            });
        pendingDeadlines.clear();
        addCounts(cancelled.size(), cancelled.size());
      }
      if (!timeouts.isEmpty()) {
        listener.accept(timeouts);
      }
      cancelled.forEach(Deadline::cancel);
    }
  }
}
