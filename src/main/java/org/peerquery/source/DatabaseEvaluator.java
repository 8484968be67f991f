package org.peerquery.source;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.UnreachedReason;
import org.peerquery.source.EvaluatorCounters.Counter;

/**
 * Evaluates subqueries on a {@link Catalog}, in up to three lanes. Thread-safe.
 *
 * <p>Each batch runs in the quick lane, on one thread and one snapshot. A task that uses up its
 * time slice starts again in a lane with a longer one, and then in a lane with none, so a heavy
 * task delays only other heavy tasks. While idle, the quick lane polls the schema.
 */
public final class DatabaseEvaluator implements SubqueryEvaluator, AutoCloseable {
  private static final int MAX_QUEUED_TASKS = 8192;
  private static final long MAX_INLINE_FILE_BYTES = 256 << 20;

  /** Decoding and compiling a subquery cannot be interrupted, and take time by its size. */
  static final int MAX_INLINE_SUBQUERY_BYTES = 16 << 10;

  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SCHEMA_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Batches notice a new schema themselves, so a busy peer seldom wakes to poll. */
  private static final long BUSY_SCHEMA_POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long QUICK_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SERVER_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MEDIUM_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * After a task overran, slices are this many times shorter for a while, since more such tasks are
   * likely.
   */
  private static final int SLICE_REDUCTION = 10;

  private static final long SLICE_REDUCTION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Catalog catalog;
  private final EvaluatorCounters counters = new EvaluatorCounters();
  private final ConcurrentLinkedQueue<Batch> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedTaskCount = new AtomicInteger();
  private final SlowLane slowLane;
  private final @Nullable VersionedCache cache;
  private final Thread thread;
  private final boolean embedded;
  private final boolean inline;

  /** Guards {@code worker}, {@code inlineBudget} and {@code overrunNanos}. */
  private final ReentrantLock workerLock = new ReentrantLock();

  private final Worker worker;
  private final InlineBudget inlineBudget = new InlineBudget(System.nanoTime());

  /** The session of {@code worker}, if the database is an SQLite file. */
  private final @Nullable OptimisticSession optimisticSession;

  private long overrunNanos = System.nanoTime() - SLICE_REDUCTION_NANOS;
  private volatile boolean closed;

  /** Whether a batch arrived since the last schema poll was due. */
  private volatile boolean active;

  public DatabaseEvaluator(Catalog catalog) {
    this(
        catalog,
        Runtime.getRuntime().maxMemory() / 2 / (catalog.getConfig().loadLimit().connections() + 1),
        fitsPageCache(catalog.getConfig()));
  }

  /**
   * @param memoryLimit the most bytes of one result
   * @param inline whether an idle quick lane runs in the caller's thread, which saves two wake-ups
   */
  DatabaseEvaluator(Catalog catalog, long memoryLimit, boolean inline) {
    this.catalog = catalog;
    this.embedded = Catalog.isEmbedded(catalog.getConfig());
    PeerConfig.LoadLimit limit = catalog.getConfig().loadLimit();
    // Neither path is throttled.
    boolean unthrottled = embedded && limit.busyPercent() == 100;
    this.inline = inline && unthrottled;
    this.cache = unthrottled ? new VersionedCache(catalog, counters) : null;
    Supplier<Worker> workerFactory = () -> new Worker(catalog, counters, memoryLimit);
    SlowLane heavyLane =
        new SlowLane(
            workerFactory,
            counters,
            Math.max(1, limit.connections() - 2),
            WorkBudget.UNLIMITED,
            null);
    this.slowLane =
        limit.connections() > 2
            ? new SlowLane(workerFactory, counters, 1, MEDIUM_SLICE_NANOS, heavyLane)
            : heavyLane;
    this.optimisticSession =
        embedded ? new OptimisticSession(Catalog.resolveFile(catalog.getConfig())) : null;
    this.worker =
        optimisticSession == null
            ? workerFactory.get()
            : new Worker(catalog, counters, memoryLimit, optimisticSession);
    this.thread = Thread.ofPlatform().name("subquery").daemon().unstarted(this::runBatches);
    thread.start();
  }

  public EvaluatorCounters getCounters() {
    return counters;
  }

  /**
   * Opens the connection, and loads and compiles the subquery path with a few lookups. Blocks for
   * up to a second.
   */
  public void warmUp() {
    pollDatabase();
    WarmUp.runLookups(catalog.getLayout(), this);
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    counters.addCount(Counter.SUBQUERIES, tasks.size());
    active = true;
    Batch batch = createBatch(tasks, listener);
    if (batch.tasks().isEmpty()) {
      batch.deliverCompletions(batch.earlyCompletions());
    } else {
      scheduleBatch(batch);
    }
  }

  @Override
  public @Nullable DataSummary findCurrentSummary() {
    active = true;
    return cache == null ? null : cache.findCurrentSummary();
  }

  /** Completes the tasks that need no SQL. */
  private Batch createBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    List<Completion> completions = new ArrayList<>(tasks.size());
    List<Task> remaining = new ArrayList<>();
    VersionedCache.Contents contents = cache == null ? null : cache.getContents();
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      if (contents != null
          && contents.summary().excludesRequest(task.subquery(), task.selection())) {
        completions.add(new Completion(task.id(), SubqueryResult.EMPTY));
      } else {
        remaining.add(task);
      }
    }
    if (cache != null
        && contents != null
        && !completions.isEmpty()
        && !cache.confirmContents(contents)) {
      completions.clear();
      remaining = new ArrayList<>(tasks);
    }
    counters.addCount(Counter.CACHED_SUBQUERIES, completions.size());
    return new Batch(remaining, listener, completions, System.nanoTime());
  }

  private void scheduleBatch(Batch batch) {
    List<Task> tasks = batch.tasks();
    Batch oldest = queue.peek();
    if (oldest == null && inline && !closed && runInline(batch)) {
      return;
    }
    if (oldest != null
        && (queuedTaskCount.get() + tasks.size() > MAX_QUEUED_TASKS
            || batch.arrivalNanos() - oldest.arrivalNanos() > MAX_QUEUE_DELAY_NANOS)) {
      counters.addCount(Counter.REFUSALS, tasks.size());
      batch.failTasks(UnreachedReason.OVERLOADED);
      return;
    }
    enqueueBatch(batch);
  }

  private void enqueueBatch(Batch batch) {
    queuedTaskCount.addAndGet(batch.tasks().size());
    queue.add(batch);
    if (closed) {
      failQueuedBatches();
    } else {
      LockSupport.unpark(thread);
    }
  }

  /**
   * Fails the waiting tasks and interrupts the running ones. The threads close their connections as
   * they end.
   */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    slowLane.closeLane();
    if (cache != null) {
      cache.closeCache();
    }
    failQueuedBatches();
  }

  private boolean runInline(Batch batch) {
    if (workerLock.isHeldByCurrentThread() || !workerLock.tryLock()) {
      return false;
    }
    long startNanos = System.nanoTime();
    inlineBudget.beginEvaluation(startNanos);
    try {
      if (closed || !inlineBudget.hasCredit(startNanos) || !worker.tryBeginBatch()) {
        return false;
      }
      runBatch(batch, /* isInline= */ true);
      return true;
    } finally {
      inlineBudget.endEvaluation(System.nanoTime());
      workerLock.unlock();
    }
  }

  private void runBatches() {
    for (long pollNanos = System.nanoTime() + SCHEMA_POLL_NANOS; !closed; ) {
      Batch batch = pollBatch();
      long startNanos = System.nanoTime();
      if (batch == null && startNanos - pollNanos < 0) {
        LockSupport.parkNanos(pollNanos - startNanos);
        continue;
      }
      if (batch == null) {
        pollNanos = startNanos + (active ? BUSY_SCHEMA_POLL_NANOS : SCHEMA_POLL_NANOS);
        active = false;
      }
      workerLock.lock();
      try {
        if (batch != null) {
          runBatch(batch, /* isInline= */ false);
        } else {
          pollDatabase();
        }
      } finally {
        workerLock.unlock();
      }
      worker.throttleLoad(startNanos);
    }
    workerLock.lock();
    try {
      worker.close();
      if (optimisticSession != null) {
        optimisticSession.closeWatch();
      }
    } finally {
      workerLock.unlock();
    }
  }

  /** Notices a new schema, and a file that has stopped changing. */
  private void pollDatabase() {
    workerLock.lock();
    try {
      if (!closed && worker.tryBeginBatch()) {
        if (optimisticSession != null) {
          optimisticSession.observeVersion();
        }
        worker.endBatch();
      }
    } finally {
      workerLock.unlock();
    }
  }

  private boolean mayRunInline(Task task) {
    return worker.hasSnapshot()
        && task.subquery().getBytes().length <= MAX_INLINE_SUBQUERY_BYTES
        && inlineBudget.hasCredit(System.nanoTime());
  }

  /** If {@code isInline}, queues the tasks that could block the caller for long. */
  private void runBatch(Batch batch, boolean isInline) {
    List<Task> tasks = batch.tasks();
    List<Completion> completions = batch.earlyCompletions();
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      if (isInline && !mayRunInline(task)) {
        enqueueBatch(batch.skipTasks(index));
        break;
      }
      boolean reduced = batch.arrivalNanos() - overrunNanos < SLICE_REDUCTION_NANOS;
      SubqueryResult result =
          worker.runTask(
              task,
              !embedded
                  ? SERVER_SLICE_NANOS
                  : reduced ? QUICK_SLICE_NANOS / SLICE_REDUCTION : QUICK_SLICE_NANOS);
      if (result != null) {
        completions.add(new Completion(task.id(), result));
      } else {
        overrunNanos = System.nanoTime();
        slowLane.submitTask(task, batch.listener());
      }
    }
    worker.endBatch();
    if (!completions.isEmpty()) {
      batch.deliverCompletions(completions);
    }
  }

  private @Nullable Batch pollBatch() {
    Batch batch = queue.poll();
    if (batch != null) {
      queuedTaskCount.addAndGet(-batch.tasks().size());
    }
    return batch;
  }

  private void failQueuedBatches() {
    for (Batch batch = pollBatch(); batch != null; batch = pollBatch()) {
      batch.failTasks(UnreachedReason.UNREACHABLE);
    }
  }

  /**
   * A small SQLite file stays in the page cache, so reading it does not block the caller on a disk.
   */
  private static boolean fitsPageCache(PeerConfig config) {
    return Catalog.isEmbedded(config)
        && Catalog.resolveFile(config).toFile().length() <= MAX_INLINE_FILE_BYTES;
  }
}
