package org.peerquery.storage.scheduler;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.NormalFormMonitor;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.connector.sqlite.ImmutableSession;
import org.peerquery.storage.operator.CompiledSubquery;
import org.peerquery.storage.operator.SubqueryCache;
import org.peerquery.storage.operator.SubqueryExecution;
import org.peerquery.storage.operator.TableReader;
import org.peerquery.storage.operator.ValueIndexes;
import org.peerquery.storage.operator.WordDictionaries;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on one connection, and turns every failure into a result. Used by one thread at a
 * time.
 */
public final class Worker implements AutoCloseable {
  private static final long MAX_LOCK_WAIT_MILLIS = 2000;

  /** Two lock conflicts that are further apart count as those of different writers. */
  private static final long MAX_CONFLICT_GAP_MILLIS = 1000;

  private static final long FIRST_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_LOCK_HOLD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_INVALID_SNAPSHOTS = 2;
  private static final long PREFETCH_TIMEOUT_MILLIS = 250;

  /** A check that each subquery's deadline cuts short would be repeated without end. */
  private static final long SPELLING_CHECK_TIMEOUT_MILLIS = 30_000;

  private static final long PREFETCH_BACKOFF_MILLIS = 500;
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long LOG_INTERVAL_MILLIS = 10_000;

  /** No budget limits the decoding of a subquery. */
  private static final int MAX_INLINE_SUBQUERY_BYTES = 8 << 10;

  private final Catalog catalog;
  private final EvaluatorCounters counters;
  private final Session session;
  private final long memoryLimit;
  private final WordDictionaries dictionaries;
  private final ValueIndexes valueIndexes;
  private final BooleanSupplier interruption = this::shouldInterrupt;
  private volatile @Nullable WorkBudget budget;
  private BooleanSupplier mayExtendSlice = () -> false;
  private @Nullable SubqueryCache cache;

  /** Why the latest task was stopped, or null. */
  private WorkBudget.@Nullable StopReason stopReason;

  /** Set during {@link #runInlineFetch}. */
  private @Nullable Long inlineEndNanos;

  private boolean inSnapshot;
  private boolean unavailable;

  /** When the batch began to wait for a lock, or null. */
  private @Nullable Long waitStartNanos;

  /** When the current lock counts as lasting. Meaningless once {@code conflictExpiry} is past. */
  private Deadline lockDeadline = Deadline.afterMillis(0);

  private @Nullable Deadline conflictExpiry;
  private Deadline logDeadline = Deadline.afterMillis(0);
  private Deadline prefetchBackoff = Deadline.afterMillis(0);
  private long resumeNanos = System.nanoTime();

  public Worker(Catalog catalog, EvaluatorCounters counters, long memoryLimit) {
    this(catalog, counters, memoryLimit, Catalog.createSession(catalog.getConfig()));
  }

  public Worker(Catalog catalog, EvaluatorCounters counters, long memoryLimit, Session session) {
    this(catalog, counters, memoryLimit, session, new WordDictionaries(), new ValueIndexes());
  }

  /** The workers of one database share {@code dictionaries} and {@code valueIndexes}. */
  Worker(
      Catalog catalog,
      EvaluatorCounters counters,
      long memoryLimit,
      Session session,
      WordDictionaries dictionaries,
      ValueIndexes valueIndexes) {
    this.valueIndexes = valueIndexes;
    this.dictionaries = dictionaries;
    this.catalog = catalog;
    this.counters = counters;
    this.memoryLimit = memoryLimit;
    this.session = session;
  }

  /**
   * Runs {@code tasks}, which belong to one query, together on the open snapshot or a new one.
   * Returns null if one needs more than {@code sliceNanos}, or if writers keep invalidating the
   * snapshot. The caller calls {@link #endBatch} before it runs a task that arrived later.
   *
   * @param mayWait whether an invalid snapshot may be replaced, which can wait for a lock
   */
  public @Nullable List<Completion> runTasks(List<Task> tasks, boolean mayWait, long sliceNanos) {
    Deadline deadline = tasks.getFirst().deadline();
    long startNanos = System.nanoTime();
    long lockHoldNanos = FIRST_LOCK_HOLD_NANOS;
    int invalidCount = 0;
    for (boolean retried = false; !unavailable; ) {
      if (deadline.isExpired() || Thread.currentThread().isInterrupted()) {
        return failTasks(tasks, UnreachedReason.TIMEOUT);
      }
      if (invalidCount > (mayWait ? MAX_INVALID_SNAPSHOTS : 0)
          && sliceNanos != WorkBudget.UNLIMITED) {
        counters.addCount(Counter.DEMOTIONS, 1);
        return null;
      }
      stopReason = null;
      long attemptNanos = System.nanoTime();
      var _ = session.takeSlowAccess();
      try {
        List<Completion> completions = attemptTasks(tasks, sliceNanos, lockHoldNanos);
        if (completions != null || inlineEndNanos != null) {
          return completions;
        }
        invalidCount++;
      } catch (WorkBudget.StoppedException e) {
        endSnapshot();
      } catch (SQLException | RuntimeException | VirtualMachineError e) {
        boolean hadSnapshot = inSnapshot;
        boolean isCausedByWriter =
            session.isCausedByWriter(e) || (hadSnapshot && isBriefLockConflict(e, startNanos));
        inSnapshot = false;
        session.abandonSnapshot(e);
        if (isCausedByWriter) {
          invalidCount++;
        } else if (!(e instanceof SQLException failure)) {
          return failTasks(tasks, reportFailure(e));
        } else if (stopReason == null) {
          // A second attempt on a new connection overcomes a server's restart and notices a new
          // schema.
          if (retried || session.isLockConflict(failure)) {
            // A later task with more time left can outlast a lock that this one could not.
            unavailable =
                !hadSnapshot && (!session.isLockConflict(failure) || lockDeadline.isExpired());
            return failTasks(tasks, reportFailure(e));
          }
          retried = true;
        }
      }
      if (inlineEndNanos != null && stopReason == WorkBudget.StopReason.TIME_SLICE) {
        return null;
      }
      if (System.nanoTime() - attemptNanos >= MIN_STALL_NANOS && cache != null) {
        counters
            .getStalls()
            .recordStall(
                isImmutable()
                    ? StallDiagnosis.HEAVY_SNAPSHOT_WORK
                    : StallDiagnosis.explainAccess(session.takeSlowAccess(), getSchema()));
      }
      if (stopReason == WorkBudget.StopReason.TIME_SLICE) {
        counters.addCount(Counter.DEMOTIONS, 1);
        return null;
      }
      if (stopReason == WorkBudget.StopReason.WAITING_WRITER) {
        waitForWriter(deadline, lockHoldNanos);
        lockHoldNanos = Math.min(2 * lockHoldNanos, MAX_LOCK_HOLD_NANOS);
      }
    }
    counters.addCount(Counter.DATABASE_ERRORS, 1);
    return failTasks(tasks, UnreachedReason.DATABASE_ERROR);
  }

  /**
   * Runs {@code task} if it is a small probe, as a record fetch is. Returns null if it is none,
   * needs more work than {@code sliceNanos}, or still runs at the {@link System#nanoTime} {@code
   * endNanos}.
   */
  @Nullable Completion runInlineFetch(Task task, long sliceNanos, long endNanos) {
    stopReason = null;
    Selection selection = task.selection();
    if (!selection.isProbe()
        || selection.snapshot() != null
        || task.subquery().getBytes().length > MAX_INLINE_SUBQUERY_BYTES) {
      return null;
    }
    inlineEndNanos = endNanos;
    try {
      List<Completion> completions = runTasks(List.of(task), /* mayWait= */ false, sliceNanos);
      return completions == null ? null : completions.get(0);
    } finally {
      inlineEndNanos = null;
    }
  }

  /**
   * Opens a snapshot and {@linkplain Session#prefetchRows prefetches} the rows of {@code tasks},
   * which arrived before this call. Any failure is left for the tasks themselves to meet.
   */
  void prefetchRows(List<Task> tasks) {
    if (tasks.size() < 2 || !prefetchBackoff.isExpired()) {
      return;
    }
    WorkBudget attempt =
        new WorkBudget(
            Deadline.afterMillis(PREFETCH_TIMEOUT_MILLIS),
            WorkBudget.UNLIMITED,
            WorkBudget.UNLIMITED,
            session);
    try {
      beginSnapshot();
      budget = attempt;
      List<CompiledSubquery> subqueries = new ArrayList<>();
      List<Session.RowReader> readers = new ArrayList<>();
      for (Task task : tasks) {
        CompiledSubquery subquery = task.deadline().isExpired() ? null : compileSubquery(task);
        if (subquery != null) {
          subqueries.add(subquery);
          readers.add(
              () ->
                  new SubqueryExecution(
                          subquery,
                          task.selection(),
                          // The task verifies the keys when it reads these rows again.
                          createReader(subquery, attempt, _ -> {}),
                          attempt,
                          memoryLimit)
                      .evaluateSubquery());
        }
      }
      prepareTables(subqueries);
      session.prefetchRows(readers);
      if (attempt.getStopReason() != null
          || !session.validateSnapshot()
          || session.isValidatedByRereading()) {
        endSnapshot();
      }
    } catch (SQLException | RuntimeException | VirtualMachineError e) {
      LoggerFactory.getLogger(Worker.class).debug("Each subquery runs its own statements", e);
      inSnapshot = false;
      session.abandonSnapshot(e);
      prefetchBackoff = Deadline.afterMillis(PREFETCH_BACKOFF_MILLIS);
    } finally {
      budget = null;
    }
  }

  /** Returns whether the latest task was stopped at the end of its time slice. */
  boolean hasUsedUpSlice() {
    return stopReason == WorkBudget.StopReason.TIME_SLICE;
  }

  /** See {@link WorkBudget#extendSliceWhile}. */
  void extendSlicesWhile(BooleanSupplier condition) {
    mayExtendSlice = condition;
  }

  /** See {@link Session#preferLocks}. */
  void preferLocks() {
    session.preferLocks();
  }

  /** Returns whether the next task can start without waiting for a lock. */
  boolean hasSnapshot() {
    return inSnapshot;
  }

  boolean isImmutable() {
    return session instanceof ImmutableSession;
  }

  boolean isEmbedded() {
    return session.isEmbedded();
  }

  /** See {@link Session#findVersion}. */
  StateWatch.@Nullable Version findVersion() {
    return session.findVersion();
  }

  /** Returns the schema of the open snapshot. */
  Schema getSchema() {
    return Objects.requireNonNull(cache).getSchema();
  }

  public void endBatch() {
    endSnapshot();
    unavailable = false;
    waitStartNanos = null;
  }

  /** Starts a batch without waiting for a lock, and returns whether the database could be read. */
  public boolean tryBeginBatch() {
    try {
      beginSnapshot();
      return true;
    } catch (SQLException | RuntimeException e) {
      if (!(e instanceof SQLException failure
          && session.isEmbedded()
          && session.isLockConflict(failure))) {
        close();
      }
      return false;
    }
  }

  /**
   * Sleeps so that the work since {@code startNanos} stays within the member's {@code
   * busy_percent}.
   */
  void throttleLoad(long startNanos) {
    int busyPercent = catalog.getConfig().loadLimit().busyPercent();
    if (busyPercent < 100) {
      long creditNanos = Math.min(startNanos - resumeNanos, IDLE_BURST_NANOS);
      resumeNanos = startNanos - creditNanos + (System.nanoTime() - startNanos) * 100 / busyPercent;
      while (resumeNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
        LockSupport.parkNanos(resumeNanos - System.nanoTime());
      }
    }
  }

  @Override
  public void close() {
    inSnapshot = false;
    session.close();
  }

  /** Returns null if the snapshot was invalid, or if an inline fetch would have to open one. */
  private @Nullable List<Completion> attemptTasks(
      List<Task> tasks, long sliceNanos, long lockHoldNanos) throws SQLException {
    if (!inSnapshot && inlineEndNanos != null && !isImmutable() && !resumeSnapshot()) {
      return null;
    }
    if (!inSnapshot) {
      waitForSnapshot(tasks.getFirst().deadline());
    }
    List<CompiledSubquery> subqueries = new ArrayList<>(tasks.size());
    for (Task task : tasks) {
      CompiledSubquery subquery = compileSubquery(task);
      if (subquery == null) {
        return failTasks(tasks, UnreachedReason.LAYOUT_CHANGED);
      }
      subqueries.add(subquery);
    }
    List<Completion> completions = new ArrayList<>(tasks.size());
    for (Task task : tasks) {
      WorkBudget attempt = new WorkBudget(task.deadline(), sliceNanos, lockHoldNanos, session);
      attempt.extendSliceWhile(mayExtendSlice);
      if (inlineEndNanos != null) {
        attempt.endSliceAt(inlineEndNanos);
      }
      budget = attempt;
      // A subquery on a server mostly waits for it.
      boolean occupiesCore = session.isEmbedded();
      if (occupiesCore) {
        SubqueryPriority.beginSubquery();
      }
      try {
        if (completions.isEmpty() && !session.isEmbedded()) {
          prepareTables(subqueries);
        }
        completions.add(evaluateTask(task, subqueries.get(completions.size()), attempt));
      } finally {
        if (occupiesCore) {
          SubqueryPriority.endSubquery();
        }
        budget = null;
        stopReason = attempt.getStopReason();
      }
      if (stopReason == WorkBudget.StopReason.ROW_LIMIT) {
        return finishTruncated(tasks, completions.getLast());
      }
    }
    boolean isValid = session.validateSnapshot();
    long stateId = session.getStateId();
    completions.replaceAll(done -> done.withStateId(stateId));
    if (!isValid || session.isValidatedByRereading()) {
      endSnapshot();
    }
    return isValid ? completions : null;
  }

  private @Nullable CompiledSubquery compileSubquery(Task task) {
    SubqueryCache subqueries = Objects.requireNonNull(cache);
    CompiledSubquery subquery = subqueries.findSubquery(task.subquery());
    if (subquery != null) {
      return subquery;
    }
    counters.addCount(Counter.COMPILATIONS, 1);
    return subqueries.compileSubquery(task.subquery());
  }

  private TableReader createReader(
      CompiledSubquery subquery, WorkBudget attempt, TableReader.KeyVerifier keyVerifier) {
    return new TableReader(
        session,
        getSchema(),
        subquery::getUsedColumns,
        attempt,
        dictionaries,
        valueIndexes,
        keyVerifier);
  }

  private Completion evaluateTask(Task task, CompiledSubquery subquery, WorkBudget attempt)
      throws SQLException {
    TableReader reader = createReader(subquery, attempt, this::verifyKey);
    NormalFormMonitor monitor =
        catalog.createNormalFormMonitor(getSchema(), session, () -> attempt.chargeRows(1));
    reader.setNormalFormMonitor(monitor);
    SubqueryExecution execution =
        new SubqueryExecution(subquery, task.selection(), reader, attempt, memoryLimit);

    try {
      verifySpellings(subquery, reader, attempt);
      SubqueryResult result = execution.evaluateSubquery();
      monitor.verifyKeys();
      if (session.isValidatedByRereading()) {
        // A table without transactions can have changed since the first check.
        verifySpellings(subquery, reader, attempt);
      }
      return new Completion(task.id(), result, 0);
    } catch (WorkBudget.StoppedException e) {
      if (attempt.getStopReason() != WorkBudget.StopReason.ROW_LIMIT) {
        throw e;
      }

      return new Completion(task.id(), execution.buildTruncatedResult());
    } finally {
      counters.addCount(Counter.SQL_EXECUTIONS, reader.getExecutionCount());
    }
  }

  /**
   * Ends the snapshot, whose transaction the row limit may have aborted. The rows of {@code
   * truncated} are kept only if they can still be validated.
   */
  private List<Completion> finishTruncated(List<Task> tasks, Completion truncated) {
    boolean keepsRows;
    try {
      keepsRows =
          tasks.size() == 1 && !truncated.result().rows().isEmpty() && session.validateSnapshot();
    } catch (SQLException aborted) {
      keepsRows = false;
    }
    Completion kept = new Completion(truncated.taskId(), truncated.result(), session.getStateId());
    endSnapshot();
    return keepsRows ? List.of(kept) : failTasks(tasks, UnreachedReason.ROW_LIMIT);
  }

  /** A server gives up on a lock early, so that it does not end the member's side of a deadlock. */
  private boolean isBriefLockConflict(Throwable failure, long startNanos) {
    return failure instanceof SQLException conflict
        && session.isLockConflict(conflict)
        && System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(MAX_LOCK_WAIT_MILLIS);
  }

  private static List<Completion> failTasks(List<Task> tasks, UnreachedReason reason) {
    return Completion.failTasks(tasks, reason);
  }

  /**
   * Waits for a writer's lock, but no longer once it has outlasted the limit. The batch's whole
   * wait takes at most half of the time until {@code deadline}, which leaves time to report the
   * lock.
   */
  private void waitForSnapshot(Deadline deadline) throws SQLException {
    while (true) {
      boolean isNewLock = conflictExpiry == null || conflictExpiry.isExpired();
      try {
        beginSnapshot();
        return;
      } catch (SQLException e) {
        if (!session.isLockConflict(e)) {
          throw e;
        }
        if (isNewLock) {
          lockDeadline = Deadline.afterMillis(MAX_LOCK_WAIT_MILLIS);
        }
        conflictExpiry = Deadline.afterMillis(MAX_CONFLICT_GAP_MILLIS);
        if (waitStartNanos == null) {
          waitStartNanos = System.nanoTime();
        }
        long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - waitStartNanos);
        if (lockDeadline.isExpired() || waitedMillis >= deadline.getRemainingMillis()) {
          throw e;
        }
        LockSupport.parkNanos(Catalog.LOCK_RETRY_NANOS);
      }
    }
  }

  /** Returns false if the snapshot would need a lock, a connection or another schema. */
  private boolean resumeSnapshot() throws SQLException {
    Schema schema = catalog.getSchema();
    Long digest =
        cache != null && cache.belongsTo(schema) ? session.resumeSnapshot(interruption) : null;
    if (digest == null) {
      return false;
    }
    inSnapshot = true;
    counters.addCount(Counter.SNAPSHOTS, 1);
    if (!catalog.matchesSnapshot(schema, session, digest)) {
      endSnapshot();
    }
    return inSnapshot;
  }

  private void beginSnapshot() throws SQLException {
    long digest = session.beginSnapshot(interruption);
    Schema schema = catalog.resolveSchema(session, digest);
    if (cache == null || !cache.belongsTo(schema)) {
      cache = new SubqueryCache(schema);
    }
    // The scan of a code table is no cause of a stall.
    var _ = session.takeSlowAccess();
    inSnapshot = true;
    conflictExpiry = null;
    waitStartNanos = null;
    counters.addCount(Counter.SNAPSHOTS, 1);
  }

  /** If that replaces the snapshot, the new one must have the same code rows. */
  private void prepareTables(List<CompiledSubquery> subqueries) throws SQLException {
    Schema schema = getSchema();
    List<PublishedTable> tables = new ArrayList<>(schema.codeTables());
    subqueries.forEach(subquery -> tables.addAll(TableReader.listTables(subquery, schema)));
    long stateId = session.getStateId();
    // Hashing a table reads all its columns.
    Set<Integer> tableIndexes = new HashSet<>();
    session.prepareTables(
        tables.stream().filter(table -> tableIndexes.add(table.index())).toList());
    if (session.getStateId() != stateId && !catalog.matchesCodeRows(schema, session)) {
      throw new SQLException("the rows of a code table changed");
    }
  }

  /** After a failure, the next snapshot has a schema without the key. */
  private void verifyKey(PublishedTable table) throws SQLException {
    if (!catalog.verifyKeys(getSchema(), session, List.of(table))) {
      throw new Session.RewrittenException();
    }
  }

  /** After a failure, the next snapshot has a schema with the current spellings. */
  private void verifySpellings(CompiledSubquery subquery, TableReader reader, WorkBudget attempt)
      throws SQLException {
    for (PublishedTable table : getSchema().tables()) {
      if (table.spellingChecks().isEmpty()) {
        continue;
      }
      boolean readsAllColumns = TableReader.readsIndirectly(subquery, getSchema(), table);
      if (!readsAllColumns && !subquery.readsTable(table.index())) {
        continue;
      }
      BitSet columns = readsAllColumns ? new BitSet() : reader.getReadColumns(table.index());
      if (!table.isVolatile() && (session.isEmbedded() || session.findVersion() != null)) {
        attempt.setSharedWorkDeadline(Deadline.afterMillis(SPELLING_CHECK_TIMEOUT_MILLIS));
      }
      try {
        if (!catalog.verifySpellings(
            session, table, column -> readsAllColumns || columns.get(column))) {
          throw new Session.RewrittenException();
        }
      } finally {
        attempt.setSharedWorkDeadline(null);
      }
    }
  }

  private void endSnapshot() {
    try {
      if (inSnapshot) {
        inSnapshot = false;
        session.endSnapshot();
      }
    } catch (SQLException e) {
      // The results are already read, and closing the connection ends the transaction too.
      close();
    }
  }

  private void waitForWriter(Deadline deadline, long timeoutNanos) {
    long startNanos = System.nanoTime();
    while (session.isBlockingWriter()
        && !deadline.isExpired()
        && System.nanoTime() - startNanos < timeoutNanos) {
      LockSupport.parkNanos(Catalog.LOCK_RETRY_NANOS);
    }
  }

  private boolean shouldInterrupt() {
    WorkBudget current = budget;
    return current != null && current.pollFromEngine();
  }

  private UnreachedReason reportFailure(Throwable failure) {
    if (failure instanceof PeerQueryException coded && coded.getCode() == ErrorCode.OVERLOADED) {
      return UnreachedReason.OVERLOADED;
    }
    counters.addCount(Counter.DATABASE_ERRORS, 1);
    boolean isLocked = failure instanceof SQLException conflict && session.isLockConflict(conflict);
    counters
        .getStalls()
        .recordStall(isLocked ? StallDiagnosis.LOCKED_DATABASE : StallDiagnosis.DATABASE_ERROR);
    if (logDeadline.isExpired()) {
      logDeadline = Deadline.afterMillis(LOG_INTERVAL_MILLIS);
      boolean expected = failure instanceof SQLException || failure instanceof PeerQueryException;
      LoggerFactory.getLogger(Worker.class)
          .warn(
              "A subquery on "
                  + catalog.getConfig().database()
                  + " failed: "
                  + failure.getMessage(),
              expected ? null : failure);
    }
    return failure instanceof OutOfMemoryError
        ? UnreachedReason.OVERLOADED
        : UnreachedReason.DATABASE_ERROR;
  }
}
