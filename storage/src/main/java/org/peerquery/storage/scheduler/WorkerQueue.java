package org.peerquery.storage.scheduler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Askers;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.FairQueue;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/**
 * Runs single tasks that used up their time slice in the previous queue, and groups of tasks that
 * share a snapshot. Asking peers take turns, and so do the {@linkplain Askers clients} of each. A
 * full queue drops a task of the one that has the most. Threads and connections exist only while
 * there is work. Thread-safe.
 *
 * <p>Once a task has waited here until its deadline, the queue is <i>saturated</i>: while it has a
 * backlog, it refuses new tasks at once, so that their queries need not wait for a failure.
 */
final class WorkerQueue {
  private static final int MAX_QUEUED_TASKS = 256;
  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  /** A task that waited less was cancelled, or had little time left. */
  static final long MIN_STALL_MILLIS = 500;

  static final long MIN_BACKLOG_MILLIS = 100;
  private static final long SATURATION_MILLIS = 5000;

  /** Tasks for one snapshot, which stays open afterwards if {@code held} is not null. */
  private record Group(Batch batch, @Nullable HeldSnapshot held) {
    Task getFirstTask() {
      return batch.tasks().getFirst();
    }

    boolean hasWaited(long millis) {
      return System.nanoTime() - batch.arrivalNanos() >= TimeUnit.MILLISECONDS.toNanos(millis);
    }

    void failTasks(UnreachedReason reason) {
      if (held != null) {
        held.releaseSnapshot();
        for (Batch later = held.takeBatch(); later != null; later = held.takeBatch()) {
          later.failTasks(reason);
        }
      }
      batch.failTasks(reason);
    }
  }

  final Thread.Builder.OfPlatform threadBuilder =
      Thread.ofPlatform().name("subquery-slow").daemon();

  private final Supplier<Worker> workerFactory;
  private final EvaluatorCounters counters;
  private final int maxThreadCount;
  private final long sliceNanos;
  private final @Nullable WorkerQueue nextQueue;
  private final FairQueue<Group> queue = new FairQueue<>();

  private final Set<Thread> threads = new HashSet<>();
  private @Nullable Semaphore sharedPermits;
  private Deadline saturationEnd = Deadline.afterMillis(0);
  private volatile int queuedCount;
  private int idleThreadCount;
  private boolean closed;

  WorkerQueue(
      Supplier<Worker> workerFactory,
      EvaluatorCounters counters,
      int maxThreadCount,
      long sliceNanos,
      @Nullable WorkerQueue nextQueue) {
    this.workerFactory = workerFactory;
    this.counters = counters;
    this.maxThreadCount = maxThreadCount;
    this.sliceNanos = sliceNanos;
    this.nextQueue = nextQueue;
  }

  /** Runs each batch under one of {@code permits}. Must precede the first task. */
  void sharePermits(Semaphore permits) {
    sharedPermits = permits;
  }

  void submitTask(Task task, Consumer<List<Completion>> listener) {
    submitGroup(Batch.ofTasks(List.of(task), listener), null);
  }

  /** Only a queue without a time slice takes a {@code held} snapshot. */
  void submitGroup(Batch batch, @Nullable HeldSnapshot held) {
    List<Group> expired = new ArrayList<>();
    Group refused = enqueueGroup(new Group(batch, held), expired);
    expired.forEach(group -> group.failTasks(UnreachedReason.TIMEOUT));
    if (refused != null) {
      counters.addCount(EvaluatorCounters.Counter.REFUSALS, 1);
      refused.failTasks(UnreachedReason.OVERLOADED);
    }
  }

  /** Fails the queued tasks, and interrupts the running ones and waits for them. */
  void closeQueue() {
    List<Group> dropped = new ArrayList<>();
    List<Thread> runningThreads;
    synchronized (this) {
      closed = true;
      runningThreads = List.copyOf(threads);
      queue.removeMatches(dropped::add);
      threads.forEach(Thread::interrupt);
    }
    dropped.forEach(group -> group.failTasks(UnreachedReason.UNREACHABLE));
    if (nextQueue != null) {
      nextQueue.closeQueue();
    }
    Threads.joinThreads(runningThreads);
  }

  /**
   * Returns the group to refuse, if any, and moves those past their deadline to {@code expired}.
   */
  private synchronized @Nullable Group enqueueGroup(Group group, List<Group> expired) {
    if (closed) {
      return group;
    }
    queue.removeMatches(
        queued -> queued.getFirstTask().deadline().isExpired() && expired.add(queued));
    queuedCount -= expired.size();
    expired.forEach(this::recordExpiry);
    if (shedsTask(group.getFirstTask())) {
      saturationEnd = Deadline.afterMillis(SATURATION_MILLIS);
      return group;
    }
    if (threads.size() < maxThreadCount && queuedCount >= idleThreadCount) {
      Thread thread = threadBuilder.unstarted(this::runTasks);
      if (DaemonThreads.tryStartThread(thread)) {
        threads.add(thread);
      } else if (threads.isEmpty()) {
        return group;
      }
    }
    queue.addElement(group.getFirstTask().asker(), group);
    queuedCount++;
    Group refused = null;
    if (queuedCount > MAX_QUEUED_TASKS) {
      refused = queue.removeExcess(group.getFirstTask().asker());
      queuedCount--;
    }
    notifyAll();
    return refused;
  }

  private void recordExpiry(Group group) {
    if (group.getFirstTask().deadline().isExpired() && group.hasWaited(MIN_STALL_MILLIS)) {
      saturationEnd = Deadline.afterMillis(SATURATION_MILLIS);
    }
  }

  /**
   * The backlog of a single asking peer keeps no other peer or client out, since they take turns.
   */
  private boolean shedsTask(Task task) {
    return !saturationEnd.isExpired()
        && !task.waitsForSlowPeers()
        && (queue.getPeers().size() > 1 || queue.hasClient(task.asker()))
        && !queue.findClients(group -> group.hasWaited(MIN_BACKLOG_MILLIS)).isEmpty();
  }

  private void runTasks() {
    try (Worker worker = workerFactory.get()) {
      worker.extendSlicesWhile(this::hasNoWaitingTask);
      for (Group group = takeGroup(); group != null; group = takeGroup()) {
        long startNanos = System.nanoTime();
        if (group.held() == null) {
          runBatch(worker, group.batch());
        } else {
          runHeldBatches(worker, group.batch(), group.held());
        }
        worker.throttleLoad(startNanos);
      }
    }
  }

  /** A restart in the next queue repeats all work, and is of no use unless a task waits. */
  private boolean hasNoWaitingTask() {
    Semaphore permits = sharedPermits;
    return queuedCount == 0 && (permits == null || !permits.hasQueuedThreads());
  }

  private void runBatch(Worker worker, Batch batch) {
    Semaphore permits = acquirePermit();
    List<Completion> completions;
    try {
      completions = worker.runTasks(batch.tasks(), /* mayWait= */ true, sliceNanos);
    } finally {
      if (permits != null) {
        permits.release();
      }
    }
    worker.endBatch();
    if (completions == null) {
      Objects.requireNonNull(nextQueue).submitGroup(batch, null);
    } else {
      batch.deliverCompletions(completions);
    }
  }

  /**
   * Returns the semaphore to release. An interrupted worker needs none, since it fails its tasks.
   */
  private @Nullable Semaphore acquirePermit() {
    try {
      if (sharedPermits != null) {
        sharedPermits.acquire();
      }
      return sharedPermits;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
  }

  private static void runHeldBatches(Worker worker, Batch first, HeldSnapshot held) {
    worker.preferLocks();
    for (Batch batch = first; batch != null; batch = held.takeBatch()) {
      batch.deliverCompletions(
          Objects.requireNonNull(
              worker.runTasks(batch.tasks(), /* mayWait= */ true, WorkBudget.UNLIMITED)));
    }
    worker.endBatch();
  }

  /** Returns null when the calling thread must end. */
  private synchronized @Nullable Group takeGroup() {
    Deadline idleDeadline = Deadline.afterMillis(IDLE_TIMEOUT_MILLIS);
    idleThreadCount++;
    try {
      while (queue.isEmpty() && !closed && !idleDeadline.isExpired()) {
        wait(idleDeadline.getRemainingMillis() + 1);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    idleThreadCount--;
    if (queue.isEmpty()) {
      threads.remove(Thread.currentThread());
      return null;
    }
    Group group = queue.removeNext();
    queuedCount--;
    recordExpiry(group);
    return group;
  }
}
