package org.peerquery.storage.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Askers;
import org.peerquery.model.Deadline;
import org.peerquery.model.FairQueue;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.summary.VersionedCache;

/**
 * Runs each batch on one snapshot, and passes a task that uses up its time slice to the next queue.
 * Behind a backlog of several clients a batch is split into tasks, which take turns. While idle, it
 * polls the schema and the version of the database. Thread-safe.
 *
 * <p>The caller's thread is an event loop, whose pongs and timers must not wait long for a disk, a
 * long value or class loading. So only {@link #runInline} runs tasks in it, under tight limits.
 */
public final class BatchQueue {
  private static final int MAX_QUEUED_TASKS = 8192;
  private static final int MAX_SHARING_TASKS = 64;

  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Batches notice a new schema themselves, so a busy peer seldom wakes to poll. */
  private static final long BUSY_POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long QUICK_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SERVER_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * After a task overran, slices are this many times shorter for a while, since more such tasks are
   * likely.
   */
  private static final int SLICE_REDUCTION = 10;

  private static final long SLICE_REDUCTION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The time after which a batch starts no further inline task. */
  private static final long INLINE_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long INLINE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Follows an inline batch that reached its timeout, as it does on a slow disk. */
  private static final long INLINE_BACKOFF_MILLIS = 250;

  private final EvaluatorCounters counters;
  private final WorkerQueue slicedQueue;
  private final @Nullable VersionedCache cache;

  /** Its monitor guards it and {@code queuedTaskCount}. */
  private final FairQueue<Batch> queue = new FairQueue<>();

  private int queuedTaskCount;
  private final Thread thread;

  /** Guards {@code worker}, {@code overrunNanos} and {@code inlineBackoff}. */
  private final ReentrantLock workerLock = new ReentrantLock();

  private final Worker worker;

  private long overrunNanos = System.nanoTime() - SLICE_REDUCTION_NANOS;

  /** Null until the thread has opened the connection and loaded the classes of a task. */
  private @Nullable Deadline inlineBackoff;

  private volatile long pollIntervalNanos = POLL_NANOS;
  private volatile boolean closed;

  /** Whether a request arrived since the last poll. */
  private volatile boolean active;

  /**
   * @param cache gets the stable versions of the database
   */
  BatchQueue(
      Worker worker,
      EvaluatorCounters counters,
      WorkerQueue slicedQueue,
      @Nullable VersionedCache cache) {
    this.worker = worker;
    this.counters = counters;
    this.slicedQueue = slicedQueue;
    this.cache = cache;

    this.thread = Thread.ofPlatform().name("subquery").daemon().unstarted(this::runBatches);
    thread.start();
  }

  void recordActivity() {
    active = true;
  }

  /** Polls as often as an idle peer does, until the database has a stable version. */
  void shortenPollInterval() {
    if (pollIntervalNanos != POLL_NANOS) {
      pollIntervalNanos = POLL_NANOS;
      LockSupport.unpark(thread);
    }
  }

  void submitBatch(Batch batch) {
    List<Batch> refused = new ArrayList<>(0);
    synchronized (queue) {
      if (queue.isEmpty()) {
        enqueueBatch(batch);
      } else {
        Set<String> lateClients =
            queue.findClients(
                oldest -> batch.arrivalNanos() - oldest.arrivalNanos() > MAX_QUEUE_DELAY_NANOS);
        for (Batch part : hasSeveralClients(batch) ? batch.splitByTask() : List.of(batch)) {
          if (queuedTaskCount + part.tasks().size() > MAX_QUEUED_TASKS
              || shedsAsker(part.tasks().getFirst().asker(), lateClients)) {
            refused.add(part);
          } else {
            enqueueBatch(part);
          }
        }
      }
    }
    for (Batch part : refused) {
      counters.addCount(Counter.REFUSALS, part.tasks().size());
      part.failTasks(UnreachedReason.OVERLOADED);
    }
    if (closed) {
      failQueuedBatches();
    } else {
      LockSupport.unpark(thread);
    }
  }

  /**
   * Runs the leading record fetches of {@code batch} in the calling thread, which saves two thread
   * switches. Runs none if tasks are waiting or running. Returns how many tasks it has added to the
   * batch's completions or passed to the next queue.
   */
  int runInline(Batch batch) {
    if (hasQueuedBatch() || !workerLock.tryLock()) {
      return 0;
    }
    try {
      return closed || inlineBackoff == null || !inlineBackoff.isExpired() ? 0 : runFetches(batch);
    } finally {
      workerLock.unlock();
    }
  }

  private boolean hasQueuedBatch() {
    synchronized (queue) {
      return queuedTaskCount > 0;
    }
  }

  private int runFetches(Batch batch) {
    long startNanos = System.nanoTime();
    long elapsedNanos = 0;
    int count = 0;
    for (; count < batch.tasks().size() && elapsedNanos < INLINE_BATCH_NANOS; count++) {
      Task task = batch.tasks().get(count);
      Completion completion =
          worker.runInlineFetch(task, QUICK_SLICE_NANOS, startNanos + INLINE_TIMEOUT_NANOS);
      elapsedNanos = System.nanoTime() - startNanos;
      if (completion != null) {
        batch.earlyCompletions().add(completion);
      } else if (worker.hasUsedUpSlice() && elapsedNanos < INLINE_TIMEOUT_NANOS) {
        // This queue's thread would stop it at the same point.
        counters.addCount(Counter.DEMOTIONS, 1);
        slicedQueue.submitTask(task, batch.listener());
      } else {
        break;
      }
    }
    worker.endBatch();
    if (elapsedNanos >= INLINE_TIMEOUT_NANOS) {
      inlineBackoff = Deadline.afterMillis(INLINE_BACKOFF_MILLIS);
    }
    return count;
  }

  /** Fails the queued tasks and interrupts and awaits the running ones, in the later queues too. */
  void closeQueue() {
    closed = true;
    thread.interrupt();
    slicedQueue.closeQueue();
    failQueuedBatches();
    Threads.joinThreads(List.of(thread));
  }

  private void runBatches() {
    for (long lastPollNanos = System.nanoTime(); !closed; ) {
      long startNanos = System.nanoTime();
      long pollDelayNanos = lastPollNanos + pollIntervalNanos - startNanos;
      // A poll enables the caches, which a queue with a backlog needs most.
      Batch batch = cache != null && pollDelayNanos <= 0 ? null : pollBatch();
      if (batch != null) {
        workerLock.lock();
        try {
          runQueuedBatches(batch);
          if (inlineBackoff == null) {
            inlineBackoff = Deadline.afterMillis(0);
          }
        } finally {
          workerLock.unlock();
        }
      } else if (worker.isImmutable()) {
        LockSupport.park();
        continue;
      } else if (pollDelayNanos <= 0) {
        pollIntervalNanos = pollDatabase() && active ? BUSY_POLL_NANOS : POLL_NANOS;
        active = false;
        lastPollNanos = System.nanoTime();
      } else {
        LockSupport.parkNanos(pollDelayNanos);
        continue;
      }
      worker.throttleLoad(startNanos);
    }
    workerLock.lock();
    try {
      worker.close();
    } finally {
      workerLock.unlock();
    }
  }

  /**
   * Notices a new schema, and a database that has stopped changing. Returns false if it is
   * unreadable, or has no stable version to cache.
   */
  boolean pollDatabase() {
    workerLock.lock();
    try {
      if (closed || !worker.tryBeginBatch()) {
        return false;
      }
      boolean hasVersion = adoptVersion();
      worker.endBatch();
      return hasVersion || cache == null;
    } finally {
      workerLock.unlock();
    }
  }

  /** Passes the version of the open snapshot to the cache, and returns whether it has one. */
  private boolean adoptVersion() {
    StateWatch.Version version = worker.findVersion();
    if (version != null && cache != null) {
      cache.adoptVersion(version, worker.getSchema());
    }
    return version != null;
  }

  /** On a server, the waiting batches share the transaction and the statements of {@code first}. */
  private void runQueuedBatches(Batch first) {
    List<Batch> batches = new ArrayList<>(List.of(first));
    if (!worker.isEmbedded()) {
      List<Task> tasks = new ArrayList<>(first.tasks());
      for (Batch next; tasks.size() < MAX_SHARING_TASKS && (next = pollBatch()) != null; ) {
        batches.add(next);
        tasks.addAll(next.tasks());
      }
      worker.prefetchRows(tasks);
    }
    for (int index = 0; index < batches.size(); index++) {
      runBatch(batches.get(index), /* endsSnapshot= */ index == batches.size() - 1);
    }
  }

  private void runBatch(Batch batch, boolean endsSnapshot) {
    List<Completion> completions = batch.earlyCompletions();
    for (Task task : batch.tasks()) {

      boolean reduced = batch.arrivalNanos() - overrunNanos < SLICE_REDUCTION_NANOS;
      List<Completion> completed =
          worker.runTasks(
              List.of(task),
              /* mayWait= */ true,
              !worker.isEmbedded()
                  ? SERVER_SLICE_NANOS
                  : reduced ? QUICK_SLICE_NANOS / SLICE_REDUCTION : QUICK_SLICE_NANOS);
      if (completed != null) {
        completions.addAll(completed);
      } else {
        overrunNanos = System.nanoTime();
        slicedQueue.submitTask(task, batch.listener());
      }
    }
    if (endsSnapshot) {
      // Without a summary, a server gets the subqueries of all queries until the next poll.
      if (!worker.isEmbedded()
          && worker.hasSnapshot()
          && cache != null
          && cache.findContents() == null) {
        var _ = adoptVersion();
      }
      worker.endBatch();
    }
    if (!completions.isEmpty()) {
      batch.deliverCompletions(completions);
    }
  }

  /** The backlog of a single client or asking peer keeps no other out, since they take turns. */
  private static boolean shedsAsker(String asker, Set<String> lateClients) {
    if (lateClients.size() <= 1) {
      return lateClients.contains(asker);
    }
    List<String> latePeers = lateClients.stream().map(Askers::getPeer).distinct().limit(2).toList();
    return latePeers.size() > 1 || latePeers.contains(Askers.getPeer(asker));
  }

  /** Returns whether {@code batch} and the queue, which is not empty, have more than one client. */
  private boolean hasSeveralClients(Batch batch) {
    return queue.countClients() > 1
        || batch.tasks().stream().anyMatch(task -> !queue.hasClient(task.asker()));
  }

  private void enqueueBatch(Batch batch) {
    queuedTaskCount += batch.tasks().size();
    queue.addElement(batch.tasks().getFirst().asker(), batch);
  }

  private @Nullable Batch pollBatch() {
    synchronized (queue) {
      if (queue.isEmpty()) {
        return null;
      }
      Batch batch = queue.removeNext();
      queuedTaskCount -= batch.tasks().size();
      return batch;
    }
  }

  private void failQueuedBatches() {
    for (Batch batch = pollBatch(); batch != null; batch = pollBatch()) {
      batch.failTasks(UnreachedReason.UNREACHABLE);
    }
  }
}
