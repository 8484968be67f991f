package org.peerquery.storage.scheduler;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.connector.server.ServerWatch;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch;
import org.peerquery.storage.operator.ValueIndexes;
import org.peerquery.storage.operator.WordDictionaries;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;
import org.peerquery.storage.summary.SummaryFile;
import org.peerquery.storage.summary.VersionedCache;
import org.slf4j.LoggerFactory;

/**
 * Evaluates subqueries on a {@link Catalog}, in a multilevel queue of up to three levels.
 * Thread-safe.
 *
 * <p>Each batch runs in the batch queue, on one thread and one snapshot. A task that uses up its
 * time slice starts again in a queue with a longer one, and then in a queue with none, so a heavy
 * task delays only other heavy tasks.
 */
public final class DatabaseEvaluator implements SubqueryEvaluator, AutoCloseable {

  private static final long REBUILD_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long MEDIUM_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  // A process can have many snapshots open, whose large results must fit its heap together.
  private static final Semaphore IMMUTABLE_SLICED_PERMITS = new Semaphore(1, true);
  private static final Semaphore IMMUTABLE_HEAVY_PERMITS = new Semaphore(1, true);

  private final Catalog catalog;
  private final EvaluatorCounters counters;
  private final boolean isImmutable;
  private final @Nullable VersionedCache cache;
  private final @Nullable ServerWatch serverWatch;
  private final BatchQueue batchQueue;
  private final SharedSnapshots sharedSnapshots;
  private final ValueIndexes valueIndexes = new ValueIndexes();

  public DatabaseEvaluator(Catalog catalog) {
    this(catalog, null, new EvaluatorCounters());
  }

  /** {@code summaryFile} keeps the filters of an SQLite database across restarts. */
  public DatabaseEvaluator(
      Catalog catalog, @Nullable Path summaryFile, EvaluatorCounters counters) {
    this(catalog, summaryFile, computeMemoryLimit(catalog), counters, null);
  }

  /**
   * @param memoryLimit the most bytes of one result
   */
  public DatabaseEvaluator(Catalog catalog, @Nullable Path summaryFile, long memoryLimit) {
    this(catalog, summaryFile, memoryLimit, new EvaluatorCounters(), null);
  }

  /** Returns an evaluator of data that never changes, which {@code sessions} read. */
  public static DatabaseEvaluator forImmutableData(
      Catalog catalog, Supplier<Session> sessions, EvaluatorCounters counters) {
    return new DatabaseEvaluator(catalog, null, computeMemoryLimit(catalog), counters, sessions);
  }

  private static long computeMemoryLimit(Catalog catalog) {
    return MemoryBudget.EVALUATION.getBytes() / (catalog.getConfig().loadLimit().connections() + 1);
  }

  private DatabaseEvaluator(
      Catalog catalog,
      @Nullable Path summaryFile,
      long memoryLimit,
      EvaluatorCounters counters,
      @Nullable Supplier<Session> immutableSessions) {
    this.catalog = catalog;
    this.counters = counters;
    this.isImmutable = immutableSessions != null;
    PeerConfig config = catalog.getConfig();
    PeerConfig.LoadLimit limit = config.loadLimit();
    ServerWatch tokens = isImmutable || Catalog.isEmbedded(config) ? null : new ServerWatch(config);
    this.serverWatch = tokens;
    Supplier<Session> sessions =
        immutableSessions != null ? immutableSessions : () -> Catalog.createSession(config, tokens);
    WordDictionaries dictionaries = new WordDictionaries();
    Supplier<Worker> workerFactory =
        () ->
            new Worker(catalog, counters, memoryLimit, sessions.get(), dictionaries, valueIndexes);
    WorkerQueue heavyQueue =
        new WorkerQueue(
            workerFactory,
            counters,
            Math.max(1, limit.connections() - 2),
            WorkBudget.UNLIMITED,
            null);
    WorkerQueue slicedQueue =
        limit.connections() > 2
            ? new WorkerQueue(workerFactory, counters, 1, MEDIUM_SLICE_NANOS, heavyQueue)
            : heavyQueue;
    if (isImmutable) {
      slicedQueue.sharePermits(IMMUTABLE_SLICED_PERMITS);
      heavyQueue.sharePermits(IMMUTABLE_HEAVY_PERMITS);
    }
    this.sharedSnapshots = new SharedSnapshots(slicedQueue, heavyQueue);
    if (isImmutable) {
      this.cache = null;
      this.batchQueue = new BatchQueue(workerFactory.get(), counters, slicedQueue, null);
      return;
    }
    StateWatch watch =
        tokens != null ? tokens : SqliteFileWatch.forPath(Catalog.resolveFile(config));
    // Filter builds are not throttled.
    boolean unthrottled = limit.busyPercent() == 100;
    this.cache =
        unthrottled
            ? new VersionedCache(
                catalog, counters, watch, summaryFile == null ? null : new SummaryFile(summaryFile))
            : null;
    this.batchQueue = new BatchQueue(workerFactory.get(), counters, slicedQueue, cache);
  }

  public EvaluatorCounters getCounters() {
    return counters;
  }

  /**
   * Opens the connection, and loads and compiles the subquery path with a few lookups. Blocks for
   * up to a second.
   */
  public void runWarmUp() {
    batchQueue.pollDatabase();
    SubqueryWarmUp.runLookups(catalog.getLayout(), /* hasWordIndexes= */ isImmutable, this);
  }

  /**
   * Builds in the calling thread the {@link ValueIndexes} that {@code previous} has needed, so that
   * no subquery waits for them. {@code session} must read this evaluator's immutable data.
   */
  public void rebuildIndexes(DatabaseEvaluator previous, Session session) {
    WorkBudget budget =
        new WorkBudget(
            Deadline.afterMillis(REBUILD_TIMEOUT_MILLIS),
            WorkBudget.UNLIMITED,
            WorkBudget.UNLIMITED,
            session);
    try {
      session.beginSnapshot(budget::pollFromEngine);
      valueIndexes.rebuildIndexes(
          previous.valueIndexes, session, catalog.getSchema().tables(), budget);
    } catch (SQLException | PeerQueryException | WorkBudget.StoppedException e) {
      LoggerFactory.getLogger(DatabaseEvaluator.class).debug("A subquery builds the indexes", e);
    }
  }

  /**
   * Repeats the lookups through {@code route}, which must lead to this evaluator, so that they get
   * compiled. Blocks for up to three seconds.
   */
  public void repeatWarmUp(SubqueryEvaluator route) {
    SubqueryWarmUp.repeatLookups(catalog.getLayout(), route);
    batchQueue.pollDatabase();
  }

  /** See {@link VersionedCache#startFirstScan}. Call it after the warm-up. */
  public void startFirstScan() {
    if (cache != null) {
      cache.startFirstScan();
    }
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    submitTasks(tasks, listener, /* mayRunInline= */ false);
  }

  @Override
  public void submitInlineBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    // A throttled database has no cache, and a server would keep the caller waiting.
    submitTasks(tasks, listener, isImmutable || (cache != null && serverWatch == null));
  }

  private void submitTasks(
      List<Task> tasks, Consumer<List<Completion>> listener, boolean mayRunInline) {
    counters.addCount(Counter.SUBQUERIES, tasks.size());
    batchQueue.recordActivity();
    List<Task> independentTasks = new ArrayList<>(tasks.size());
    for (Task task : tasks) {
      Selection.SharedSnapshot snapshot = task.selection().snapshot();
      // All tasks on immutable data read one state, so only a release is not evaluated.
      if (snapshot == null || (isImmutable && (snapshot.groupSize() > 0 || snapshot.isHeld()))) {
        independentTasks.add(task);
      } else {
        sharedSnapshots.submitTask(task, snapshot, listener);
      }
    }
    if (independentTasks.isEmpty()) {
      return;
    }
    screenTasks(independentTasks, listener, mayRunInline);
  }

  @Override
  public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
    batchQueue.recordActivity();
    VersionedCache.Contents contents = findContents();
    if (cache == null || contents == null) {
      listener.accept(null);
    } else {
      cache.confirmContents(contents, listener);
    }
  }

  @Override
  public void awaitChange(Consumer<@Nullable StateChange> listener) {
    if (cache == null) {
      listener.accept(null);
    } else {
      cache.awaitChange(listener);
    }
  }

  private VersionedCache.@Nullable Contents findContents() {
    VersionedCache.Contents contents = cache == null ? null : cache.findContents();
    if (cache != null && contents == null) {
      batchQueue.shortenPollInterval();
    }
    return contents;
  }

  /** Completes the tasks that need no SQL, and queues the others. */
  private void screenTasks(
      List<Task> tasks, Consumer<List<Completion>> listener, boolean mayRunInline) {
    List<Completion> completions = new ArrayList<>(tasks.size());
    List<Task> remaining = new ArrayList<>();
    VersionedCache.Contents contents = findContents();
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      if (contents != null
          && contents.summary().excludesRequest(task.subquery(), task.selection())) {
        completions.add(
            new Completion(task.id(), SubqueryResult.EMPTY, contents.summary().getStateId()));
      } else {
        remaining.add(task);
      }
    }
    if (cache == null || contents == null || completions.isEmpty()) {
      queueTasks(tasks, listener, completions, mayRunInline);
    } else {
      cache.confirmContents(
          contents,
          summary ->
              queueTasks(
                  summary != null ? remaining : tasks,
                  listener,
                  summary != null ? completions : new ArrayList<>(),
                  mayRunInline));
    }
  }

  private void queueTasks(
      List<Task> tasks,
      Consumer<List<Completion>> listener,
      List<Completion> completions,
      boolean mayRunInline) {
    counters.addCount(Counter.CACHED_SUBQUERIES, completions.size());
    long arrivalNanos = System.nanoTime();
    Batch batch = new Batch(tasks, listener, completions, arrivalNanos);
    int count = mayRunInline ? batchQueue.runInline(batch) : 0;
    if (count < tasks.size()) {
      batchQueue.submitBatch(
          new Batch(tasks.subList(count, tasks.size()), listener, completions, arrivalNanos));
    } else if (!completions.isEmpty()) {
      batch.deliverCompletions(completions);
    }
  }

  /**
   * Fails the waiting tasks and interrupts the running ones, and waits for their connections to
   * close.
   */
  @Override
  public void close() {
    batchQueue.closeQueue();
    valueIndexes.dropIndexes();
    if (cache != null) {
      cache.closeCache();
    }
    if (serverWatch != null) {
      serverWatch.close();
    } else if (!isImmutable) {
      SqliteFileWatch.forPath(Catalog.resolveFile(catalog.getConfig())).removeKeptLog();
    }
  }
}
