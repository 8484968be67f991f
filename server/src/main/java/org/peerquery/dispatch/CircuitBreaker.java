package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
import org.peerquery.storage.summary.StateChange;
import org.slf4j.LoggerFactory;

/**
 * Keeps a database that cannot keep up from using the deadline of every query. Thread-safe.
 *
 * <p>The breaker opens when most recent tasks have reached their deadline after a long wait. While
 * it is open, every task is still tried, but fails with {@code TIMEOUT} after {@link
 * #OPEN_TIMEOUT_MILLIS}, so a database that has recovered is covered by the next query. A few such
 * tasks continue as probes, and the breaker stays open only as long as those fail. See
 * journal/weak-members.md.
 */
public final class CircuitBreaker implements SubqueryEvaluator {
  static final int MIN_FAILURE_COUNT = 8;
  static final int MAX_PROBE_COUNT = 2;
  static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A short first period suffices after a burst. A failed probe gives the long one. */
  static final long FIRST_OPEN_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  static final long OPEN_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A database that answers the probes but not the full load relapses after every period. */
  private static final long MAX_OPEN_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int RELAPSE_FACTOR = 4;
  private static final long OPEN_TIMEOUT_MILLIS = 150;
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;
  private static final double MIN_FAILURE_SHARE = 0.5;
  private static final double WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SubqueryEvaluator delegate;
  private final LongSupplier nanoClock;
  private final List<TrackedBatch> pendingBatches = new ArrayList<>();

  /** The tasks of about the last {@link #WINDOW_NANOS}, and those of them that stalled. */
  private double taskCount;

  private double failureCount;
  private long lastRecordNanos;
  private int probeCount;
  private long closeNanos;
  private long periodNanos = FIRST_OPEN_NANOS;

  public CircuitBreaker(SubqueryEvaluator delegate) {
    this(delegate, System::nanoTime);
  }

  CircuitBreaker(SubqueryEvaluator delegate, LongSupplier nanoClock) {
    this.delegate = delegate;
    this.nanoClock = nanoClock;
    lastRecordNanos = nanoClock.getAsLong();
    closeNanos = lastRecordNanos - OPEN_NANOS;
  }

  @Override
  public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
    delegate.findCurrentSummary(listener);
  }

  @Override
  public void awaitChange(Consumer<@Nullable StateChange> listener) {
    delegate.awaitChange(listener);
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    submitTasks(tasks, listener, /* mayRunInline= */ false);
  }

  @Override
  public void submitInlineBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    submitTasks(tasks, listener, /* mayRunInline= */ true);
  }

  private void submitTasks(
      List<Task> tasks, Consumer<List<Completion>> listener, boolean mayRunInline) {
    TrackedBatch batch;
    List<Task> submitted;
    synchronized (this) {
      // A task that waits for a lock can complete long after its deadline.
      pendingBatches.removeIf(TrackedBatch::recordOverdueTasks);
      batch = new TrackedBatch(listener);
      submitted = tasks.stream().map(batch::trackTask).toList();
      pendingBatches.add(batch);
    }
    if (mayRunInline) {
      delegate.submitInlineBatch(submitted, batch::handleCompletions);
    } else {
      delegate.submitBatch(submitted, batch::handleCompletions);
    }
    if (batch.wasOpen) {
      CompletableFuture.delayedExecutor(OPEN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(batch::timeOutTasks);
    }
  }

  public synchronized boolean isOpen() {
    return nanoClock.getAsLong() - closeNanos < 0;
  }

  private void recordStall() {
    addCounts(1, 1);
    boolean wasOpen = isOpen();
    if ((wasOpen || failureCount >= MIN_FAILURE_COUNT)
        && failureCount >= MIN_FAILURE_SHARE * taskCount) {
      if (wasOpen) {
        closeNanos = lastRecordNanos + Math.max(OPEN_NANOS, closeNanos - lastRecordNanos);
      } else {
        periodNanos =
            lastRecordNanos - closeNanos < OPEN_NANOS
                ? Math.min(MAX_OPEN_NANOS, RELAPSE_FACTOR * periodNanos)
                : FIRST_OPEN_NANOS;
        closeNanos = lastRecordNanos + periodNanos;

        LoggerFactory.getLogger(CircuitBreaker.class)
            .warn(
                "{} of the last {} subqueries stalled in the database, so each now gets {} ms;"
                    + " 'peerquery status' names the cause",
                Math.round(failureCount),
                Math.round(taskCount),
                OPEN_TIMEOUT_MILLIS);
      }
    }
  }

  private void addCounts(int addedTaskCount, int addedFailureCount) {
    long nowNanos = nanoClock.getAsLong();
    // The tasks that the breaker timed out itself must not open it again.
    boolean hasJustClosed = lastRecordNanos - closeNanos < 0 && nowNanos - closeNanos >= 0;
    double decay = hasJustClosed ? 0 : Math.exp((lastRecordNanos - nowNanos) / WINDOW_NANOS);
    lastRecordNanos = nowNanos;
    taskCount = decay * taskCount + addedTaskCount;
    failureCount = decay * failureCount + addedFailureCount;
  }

  /** One batch. Its state, like the breaker's, is guarded by the breaker's lock. */
  private final class TrackedBatch {
    private final Consumer<List<Completion>> listener;
    private final long startNanos = nanoClock.getAsLong();

    /** The deadlines of the tasks that have not been counted, by task id. */
    private final Map<Long, Deadline> uncountedTasks = new HashMap<>();

    private final Set<Long> shortenedIds = new HashSet<>();
    private final Set<Long> timedOutIds = new HashSet<>();
    private final boolean wasOpen = isOpen();

    TrackedBatch(Consumer<List<Completion>> listener) {
      this.listener = listener;
    }

    /** Leaves the tasks of a shared snapshot alone, because each waits for the others. */
    Task trackTask(Task task) {
      Task tracked = task;
      if (wasOpen && task.selection().snapshot() == null && !task.waitsForSlowPeers()) {
        shortenedIds.add(task.id());
        tracked =
            new Task(
                task.id(),
                task.asker(),
                task.subquery(),
                task.selection(),
                Deadline.afterMillis(PROBE_TIMEOUT_MILLIS));
      }
      uncountedTasks.put(task.id(), tracked.deadline());
      return tracked;
    }

    /** Returns whether all tasks have been counted. */
    boolean recordOverdueTasks() {
      if (isLate()) {
        for (long taskId : List.copyOf(uncountedTasks.keySet())) {
          if (Objects.requireNonNull(uncountedTasks.get(taskId)).isExpired()) {
            countTask(taskId, /* hasStalled= */ true);
          }
        }
      }
      return uncountedTasks.isEmpty();
    }

    void handleCompletions(List<Completion> completions) {
      List<Completion> timely = new ArrayList<>(completions.size());
      synchronized (CircuitBreaker.this) {
        for (Completion completion : completions) {
          countTask(completion.taskId(), isStall(completion.result().failure()));
          shortenedIds.remove(completion.taskId());
          if (!timedOutIds.contains(completion.taskId())) {
            timely.add(completion);
          }
        }
      }
      if (!timely.isEmpty()) {
        listener.accept(timely);
      }
    }

    void timeOutTasks() {
      List<Completion> timeouts = new ArrayList<>();
      List<Deadline> cancelled = new ArrayList<>();
      synchronized (CircuitBreaker.this) {
        for (long taskId : shortenedIds) {
          timeouts.add(new Completion(taskId, SubqueryResult.ofFailure(UnreachedReason.TIMEOUT)));
          timedOutIds.add(taskId);
          if (uncountedTasks.containsKey(taskId)) {
            if (probeCount < MAX_PROBE_COUNT) {
              probeCount++;
            } else {
              cancelled.add(uncountedTasks.remove(taskId));
              addCounts(1, 1);
            }
          }
        }
      }
      if (!timeouts.isEmpty()) {
        listener.accept(timeouts);
      }
      cancelled.forEach(Deadline::cancel);
    }

    private void countTask(long taskId, boolean hasStalled) {
      if (uncountedTasks.remove(taskId) == null) {
        return;
      }
      if (timedOutIds.contains(taskId)) {
        probeCount--;
      }
      if (!hasStalled) {
        addCounts(1, 0);
      } else if (wasOpen || !isOpen()) {
        recordStall();
      } else {
        // A task from before the opening is no evidence that the stall continues.
        addCounts(1, 1);
      }
    }

    /**
     * While open, the lighter load lets tasks fail sooner, as on a lock timeout or a full queue.
     */
    private boolean isStall(@Nullable UnreachedReason failure) {
      return failure != null && failure != UnreachedReason.ROW_LIMIT && (isLate() || wasOpen);
    }

    private boolean isLate() {
      return nanoClock.getAsLong() - startNanos >= MIN_STALL_NANOS;
    }
  }
}
