package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.logic.Domain;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

/**
 * The dispatches of one attempt at a query and the peers that they failed to reach.
 *
 * <p>Replies arrive on any thread, but every future that this class returns completes inside {@link
 * #awaitFuture} on the query's own thread. Joins therefore overlap their round trips without locks.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
final class Execution {
  /** How long past the deadline a dispatcher may take before its pending peers time out. */
  private static final long GRACE_MILLIS = 20;

  /** A database that fails after this long has probably waited for a lock, and would wait again. */
  private static final long MIN_SLOW_FAILURE_MILLIS = 50;

  /** A request for all rows that straggles for this long has probably stalled. */
  private static final long MIN_STALL_MILLIS = 400;

  private static final int MIN_STRAGGLER_COUNT = 4;
  private static final int STRAGGLER_SHARE_DIVISOR = 10;

  /** A query that holds or requests more rows than this is large. */
  private static final int MAX_SMALL_ROW_COUNT = 20_000;

  /**
   * The rate of merging, sorting and writing rows on a busy machine. With few cores, the collector
   * and the compiler take most of the time; see journal/heavy-queries.md.
   */
  static final long MERGED_ROWS_PER_MILLI =
      Math.min(100, 25L * Runtime.getRuntime().availableProcessors());

  /** Merging and writing this many cells takes as long as one more row. */
  private static final int CELLS_PER_ROW_COST = 20;

  private final Dispatcher dispatcher;
  private final ReadLog readLog;
  private final String asker;
  private final Coverage coverage;
  private final ExecutionLimits limits;
  private final MemoryAccount memory;
  private final ExecutionPermit permit;
  private final Deadline answerDeadline;

  /** The end of the peers' time, which leaves some to merge a partial answer. */
  private Deadline deadline;

  private final boolean hasSeveralRounds;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Set<Runnable> timeoutActions = new HashSet<>();
  private final IdentityHashMap<Object, List<PeerSubquery>> stragglingDispatches =
      new IdentityHashMap<>();
  private final SortedMap<String, UnreachedReason> unreached = new TreeMap<>();
  private final Set<String> timedOutPeers = new HashSet<>();
  private final Map<String, UnreachedReason> skippedPeers = new HashMap<>();
  private final Set<List<PeerSubquery>> dispatchedLists =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<RootGoal, Set<Row>> codeRows = new HashMap<>(0);
  private int largestTableSize;
  private long largestCellCount;

  /** The outstanding dispatches that are no probes, and so can bring many rows. */
  private int fullDispatchCount;

  Execution(
      Dispatcher dispatcher,
      ReadLog readLog,
      String asker,
      Coverage coverage,
      ExecutionLimits limits,
      MemoryAccount memory,
      ExecutionPermit permit,
      Deadline answerDeadline,
      boolean hasSeveralRounds) {
    this.dispatcher = dispatcher;
    this.readLog = readLog;
    this.asker = asker;
    this.coverage = coverage;
    this.limits = limits;
    this.memory = memory;
    this.permit = permit;
    this.answerDeadline = answerDeadline;
    this.deadline = QueryBudget.createPeerDeadline(answerDeadline);
    this.hasSeveralRounds = hasSeveralRounds;
  }

  static CompletableFuture<Void> combineFutures(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  ExecutionLimits getLimits() {
    return limits;
  }

  SortedMap<String, UnreachedReason> getUnreached() {
    return unreached;
  }

  Set<String> getTimedOutPeers() {
    return timedOutPeers;
  }

  boolean isExpired() {
    return deadline.isExpired();
  }

  /** Throws once no client waits for the answer. */
  void checkAnswerDeadline() {
    if (answerDeadline.isExpired()) {
      throw new PeerQueryException(
          ErrorCode.DEADLINE_EXCEEDED,
          "the rows were not merged within timeout_ms; raise it, or select fewer rows or columns");
    }
  }

  /** Gives repeated reads some time, even if a slow peer has used up that of the last round. */
  void extendDeadlineForRepetition() {
    deadline = QueryBudget.createRepetitionDeadline(answerDeadline, deadline);
  }

  /** Returns, for each root goal that requires only code tables, its rows in the layout. */
  Map<RootGoal, Set<Row>> getCodeRows() {
    return codeRows;
  }

  /** Queues {@code task} for the query's thread. Thread-safe. */
  void enqueueTask(Runnable task) {
    tasks.add(task);
  }

  /** Runs tasks until no dispatch is outstanding, and returns the value of {@code future}. */
  <T extends @Nullable Object> T awaitFuture(CompletableFuture<T> future) {
    try {
      while (!tasks.isEmpty() || !timeoutActions.isEmpty()) {
        boolean awaitsStragglers = tasks.isEmpty() && awaitsOnlyStragglers();
        boolean awaitsStalledProbes = awaitsStragglers && fullDispatchCount == 0;
        permit.setSuspended(awaitsStragglers);
        PhaseTimer.startPhase(PhaseTimer.Phase.FETCH);
        Runnable task = awaitsStragglers ? pollOrSuspendLargePermit(awaitsStalledProbes) : null;
        if (task == null) {
          task = tasks.poll(computeWaitMillis(awaitsStalledProbes), TimeUnit.MILLISECONDS);
        }
        PhaseTimer.startPhase(PhaseTimer.Phase.MERGE);
        if (task != null) {
          task.run();
        } else if (deadline.isExpired()) {
          List.copyOf(timeoutActions).forEach(Runnable::run);
        } else {
          // The dispatcher then delivers the results that it has.
          deadline.cancel();
        }
      }
      return future.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "the peer is shutting down; retry the query", e);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * A dispatch to one peer straggles as soon as it is slow. If many such peers are slow, the
   * query's own requests are the likely cause, so it still puts load on the network.
   */
  private boolean awaitsOnlyStragglers() {
    return stragglingDispatches.size() == timeoutActions.size()
        && stragglingDispatches.values().stream()
                .filter(subqueries -> subqueries.size() == 1)
                .map(subqueries -> subqueries.getFirst().peer())
                .distinct()
                .count()
            <= Math.max(MIN_STRAGGLER_COUNT, coverage.getPeers().size() / STRAGGLER_SHARE_DIVISOR);
  }

  /** Returns the next task, or frees the large permit and returns null if the stragglers stall. */
  private @Nullable Runnable pollOrSuspendLargePermit(boolean awaitsStalledProbes)
      throws InterruptedException {
    long waitMillis =
        awaitsStalledProbes
            ? 0
            : Math.min(MIN_STALL_MILLIS, computeWaitMillis(false) - GRACE_MILLIS);
    Runnable task = tasks.poll(waitMillis, TimeUnit.MILLISECONDS);
    if (task == null) {
      permit.suspendLargePermit();
    }
    return task;
  }

  /**
   * Returns how long peers can be waited for, so that the accepted rows are merged in time. A
   * stalled probe also gives way to the other results of its round, and to the cells of wide rows.
   */
  private long computeWaitMillis(boolean awaitsStalledProbes) {
    long rowCost =
        largestTableSize
            + (awaitsStalledProbes
                ? largestTableSize / 2 + largestCellCount / CELLS_PER_ROW_COST
                : 0);
    long spareMillis = answerDeadline.getRemainingMillis() - rowCost / MERGED_ROWS_PER_MILLI;
    return GRACE_MILLIS + Math.clamp(spareMillis, 0, deadline.getRemainingMillis());
  }

  /** Returns one result for each subquery. The caller passes each to {@link #acceptResult}. */
  CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      List<PeerSubquery> subqueries, Selection selection) {
    return dispatchSubqueries(subqueries, selection, _ -> {});
  }

  /** Also passes early {@code ROW_LIMIT} failures to {@code overflowListener}, on this thread. */
  CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      List<PeerSubquery> subqueries, Selection selection, Consumer<PeerSubquery> overflowListener) {
    dispatchedLists.add(subqueries);
    ReadLog.Sender sender =
        (sent, sentSelection) -> sendSubqueries(sent, sentSelection, overflowListener);
    if (skippedPeers.isEmpty()) {
      return readLog.readResults(subqueries, selection, sender);
    }
    // A peer that used up one round is unreached already, and would use up this round too.
    Map<String, UnreachedReason> skipped = Map.copyOf(skippedPeers);
    List<PeerSubquery> sent =
        subqueries.stream().filter(subquery -> !skipped.containsKey(subquery.peer())).toList();
    return readLog
        .readResults(sent, selection, sender)
        .thenApply(
            results -> {
              Iterator<SubqueryResult> remaining = results.iterator();
              List<SubqueryResult> all = new ArrayList<>(subqueries.size());
              for (PeerSubquery subquery : subqueries) {
                UnreachedReason reason = skipped.get(subquery.peer());
                all.add(reason == null ? remaining.next() : SubqueryResult.ofFailure(reason));
              }
              return all;
            });
  }

  /**
   * Records the failure of {@code result}, and adds its rows to {@code target} if they fit. Returns
   * why they do not, or null.
   */
  @Nullable UnreachedReason acceptResult(String peer, SubqueryResult result, SourcedRows target) {
    UnreachedReason failure = result.failure();
    if (failure != null) {
      markUnreached(peer, failure);
    }
    if (result.rows().isEmpty()) {
      return null;
    }
    UnreachedReason refusal =
        checkRowCount(target.size() + result.rows().size(), MERGED_ROWS_PER_MILLI);
    if (refusal == null) {
      refusal = memory.reserveRows(result.rows());
    }
    if (refusal != null) {
      markUnreached(peer, refusal);
      return refusal;
    }
    BitSet sources = new BitSet();
    int peerIndex = coverage.findPeerIndex(peer);
    // The code rows of a link have no member as their source.
    if (peerIndex >= 0) {
      sources.set(peerIndex);
    }
    for (Row row : result.rows()) {
      target.addRow(row, sources);
    }
    largestTableSize = Math.max(largestTableSize, target.size());
    largestCellCount =
        Math.max(largestCellCount, (long) target.size() * result.rows().getFirst().size());
    return null;
  }

  /** Returns why a join result of {@code rowCount} rows must not grow, or null. */
  @Nullable UnreachedReason checkJoinSize(int rowCount) {
    // About half of the work on a row is done by now.
    UnreachedReason refusal = checkRowCount(rowCount, 2 * MERGED_ROWS_PER_MILLI);
    return refusal != null ? refusal : memory.reserveJoinRows(rowCount);
  }

  void markUnreached(String peer, UnreachedReason reason) {
    unreached.putIfAbsent(peer, reason);
    if (reason == UnreachedReason.TIMEOUT) {
      timedOutPeers.add(peer);
      skippedPeers.putIfAbsent(peer, reason);
    }
  }

  void markSourcesUnreached(BitSet sources, UnreachedReason reason) {
    listPeers(sources).forEach(peer -> unreached.putIfAbsent(peer, reason));
  }

  List<String> listPeers(BitSet sources) {
    List<String> peers = new ArrayList<>(sources.cardinality());
    for (int index = sources.nextSetBit(0); index >= 0; index = sources.nextSetBit(index + 1)) {
      peers.add(coverage.getPeers().get(index));
    }
    return peers;
  }

  /**
   * Asks each peer that only a skipped round involves for no rows, because a peer is covered only
   * once it has replied.
   */
  void confirmSkippedPeers(QueryPlan plan) {
    if (plan.goalPlans().values().stream()
        .allMatch(goalPlan -> dispatchedLists.contains(goalPlan.subqueries()))) {
      return;
    }
    Set<String> askedPeers = new HashSet<>(unreached.keySet());
    dispatchedLists.forEach(list -> list.forEach(subquery -> askedPeers.add(subquery.peer())));
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    plan.goalPlans()
        .forEach(
            (root, goalPlan) -> {
              List<PeerSubquery> skipped = new ArrayList<>();
              for (PeerSubquery subquery : goalPlan.subqueries()) {
                if (askedPeers.add(subquery.peer())) {
                  skipped.add(subquery);
                }
              }
              Filters noRows =
                  root.goal().columnCount() == 0
                      ? Filters.NONE
                      : Filters.NONE.withDomain(0, Domain.ofPoints(List.of()));
              replies.add(RowFetch.fetchRows(this, skipped, noRows, new SourcedRows()));
            });
    awaitFuture(combineFutures(replies));
  }

  /** Blocks until the query may work on {@code rowCount} rows, or throws {@code OVERLOADED}. */
  void admitRowCount(int rowCount) {
    if (rowCount > MAX_SMALL_ROW_COUNT) {
      permit.acquireLargePermit();
    }
  }

  /** Refuses more rows than the limit, or than can still be merged and written in time. */
  private @Nullable UnreachedReason checkRowCount(int rowCount, long rowsPerMilli) {
    if (rowCount > limits.maxRowCount()) {
      return UnreachedReason.ROW_LIMIT;
    }
    admitRowCount(rowCount);
    return rowCount > rowsPerMilli * (GRACE_MILLIS + answerDeadline.getRemainingMillis())
        ? UnreachedReason.TIMEOUT
        : null;
  }

  private void recordSlowFailures(List<PeerSubquery> subqueries, List<SubqueryResult> results) {
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).failure() == UnreachedReason.DATABASE_ERROR) {
        skippedPeers.putIfAbsent(subqueries.get(index).peer(), UnreachedReason.DATABASE_ERROR);
      }
    }
  }

  /** Bypasses the {@link ReadLog}. */
  CompletableFuture<List<SubqueryResult>> sendSubqueries(
      List<PeerSubquery> subqueries, Selection selection, Consumer<PeerSubquery> overflowListener) {
    List<SubqueryResult> timeouts =
        Collections.nCopies(subqueries.size(), SubqueryResult.ofFailure(UnreachedReason.TIMEOUT));
    if (subqueries.isEmpty() || deadline.isExpired()) {
      return CompletableFuture.completedFuture(timeouts);
    }
    CompletableFuture<List<SubqueryResult>> delivered = new CompletableFuture<>();
    Deadline slowThreshold = Deadline.afterMillis(MIN_SLOW_FAILURE_MILLIS);
    List<Runnable> expiryActions = new ArrayList<>(1);
    AtomicReference<String> lastPeer = new AtomicReference<>("");
    long startNanos = System.nanoTime();
    PhaseTimer.startPhase(PhaseTimer.Phase.ROUTING);
    CompletableFuture<List<SubqueryResult>> reply =
        dispatcher.dispatchSubqueries(
            asker,
            subqueries,
            selection,
            hasSeveralRounds ? QueryBudget.createRoundDeadline(deadline) : deadline,
            new Dispatcher.ProgressListener() {
              @Override
              public Executor getExecutor() {
                return tasks::add;
              }

              @Override
              public MemoryReservation getMemory() {
                return memory.getDeliveredRows();
              }

              @Override
              public void setExpiryAction(Runnable action) {
                expiryActions.add(action);
              }

              @Override
              public void handleOverflow(PeerSubquery subquery) {
                enqueueTask(() -> overflowListener.accept(subquery));
              }

              @Override
              public void handleLastResult(PeerSubquery subquery) {
                lastPeer.set(subquery.peer());
              }

              @Override
              public void handleAssembledSubquery() {
                readLog.recordAssembledSubquery();
              }

              @Override
              public void handleStragglers() {
                enqueueTask(
                    () -> {
                      if (!delivered.isDone()) {
                        stragglingDispatches.put(delivered, subqueries);
                      }
                    });
              }
            });
    PhaseTimer.startPhase(PhaseTimer.Phase.MERGE);

    Runnable timeoutAction =
        () -> {
          expiryActions.forEach(Runnable::run);
          reply.complete(timeouts);
        };
    timeoutActions.add(timeoutAction);
    fullDispatchCount += selection.isProbe() ? 0 : 1;
    var _ =
        reply.whenCompleteAsync(
            (results, failure) -> {
              PhaseTimer.recordDispatch(startNanos, Objects.requireNonNull(lastPeer.get()));
              timeoutActions.remove(timeoutAction);
              fullDispatchCount -= selection.isProbe() ? 0 : 1;
              stragglingDispatches.remove(delivered);
              permit.setSuspended(false);
              if (failure == null) {
                if (slowThreshold.isExpired()) {
                  recordSlowFailures(subqueries, results);
                }
                delivered.complete(results);
              } else {
                delivered.completeExceptionally(failure);
              }
            },
            this::enqueueTask);
    return delivered;
  }
}
