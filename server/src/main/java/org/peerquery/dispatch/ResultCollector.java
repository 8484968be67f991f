package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.operator.MemoryEstimates;

/**
 * Gathers the results of one dispatch until all have arrived, the deadline ends, or they exceed the
 * memory bound. The first result of a subquery counts. Confined to the event loop once started.
 */
final class ResultCollector {
  private static final int CELL_OVERHEAD_BYTES = 40;

  /** Decoding allocates before the rows can be counted. Every result takes this many times more. */
  private static final int MIN_EXPANSION_FACTOR = 2;

  /** The last tenth of the asked peers are stragglers once they take this much longer. */
  private static final long STRAGGLER_DELAY_MILLIS = 100;

  private final @Nullable SubqueryResult[] results;
  private final MemoryPool budget;
  private final CompletableFuture<List<SubqueryResult>> future = new CompletableFuture<>();
  private final List<Runnable> cancellations = new ArrayList<>();
  private IntConsumer overflowListener = _ -> {};
  private IntConsumer lastResultListener = _ -> {};
  private Runnable stragglerListener = () -> {};
  private @Nullable EventLoop timerLoop;
  private int pendingCount;
  private int maxStragglerCount;
  private boolean isWatchingStragglers;
  private final @Nullable MemoryReservation queryMemory;

  // Guarded by this object's monitor.
  private long reservedBytes;
  private long @Nullable [] resultBytes;

  private @Nullable List<SubqueryResult> finalResults;

  /** Differs from the state of {@code future}, which a caller that times out completes itself. */
  private volatile boolean isFinished;

  ResultCollector(int subqueryCount, MemoryPool budget) {
    this(subqueryCount, budget, null);
  }

  /** {@code queryMemory} takes over the delivered rows, and holds those of earlier dispatches. */
  ResultCollector(int subqueryCount, MemoryPool budget, @Nullable MemoryReservation queryMemory) {
    this.queryMemory = queryMemory;
    this.results = new SubqueryResult[subqueryCount];
    this.pendingCount = subqueryCount;
    this.budget = budget;
  }

  /** Sets the receiver of the index of each result that arrives with {@code ROW_LIMIT}. */
  void setOverflowListener(IntConsumer listener) {
    overflowListener = listener;
  }

  void setLastResultListener(IntConsumer listener) {
    lastResultListener = listener;
  }

  void setStragglerListener(Runnable listener) {
    stragglerListener = listener;
  }

  /** Runs {@code dispatch} on {@code eventLoop}, and returns the results by {@code deadline}. */
  CompletableFuture<List<SubqueryResult>> collectResults(
      EventLoop eventLoop, Deadline deadline, Runnable dispatch) {
    if (pendingCount == 0 || deadline.isExpired() || eventLoop.isShuttingDown()) {
      failPending(UnreachedReason.TIMEOUT);
      return future;
    }
    Runnable expiry = () -> failPending(UnreachedReason.TIMEOUT);
    eventLoop.execute(
        () -> {
          timerLoop = eventLoop;
          maxStragglerCount = Math.max(1, pendingCount / 10);
          scheduleTask(expiry, deadline.getRemainingMillis());
          watchStragglers();
          dispatch.run();
        });
    deadline.addCancelListener(
        () -> {
          if (!isFinished) {
            eventLoop.execute(expiry);
          }
        });
    return future;
  }

  /** Runs {@code cancellation} when the dispatch ends, at once if it has. */
  void addCancellation(Runnable cancellation) {
    if (pendingCount == 0) {
      cancellation.run();
    } else {
      cancellations.add(cancellation);
    }
  }

  /** Runs {@code task} after {@code delayMillis}, unless the started dispatch has ended by then. */
  void scheduleTask(Runnable task, long delayMillis) {
    Future<?> timer =
        Objects.requireNonNull(timerLoop).schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    addCancellation(() -> timer.cancel(false));
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean isPending(int index) {
    return results[index] == null;
  }

  /** Sets a result before {@link #collectResults}. */
  void presetResult(int index, SubqueryResult result) {
    if (isPending(index)) {
      results[index] = result;
      pendingCount--;
    }
  }

  /** Reserves memory for a result. Returns null if none is left, or the subquery has a result. */
  @Nullable SubqueryResult decodeResult(int index, byte[] encodedResult) {
    if (!isPending(index)) {
      return null;
    }
    if (Results.isEmpty(encodedResult)) {
      return Results.decodeResult(encodedResult);
    }
    long decodingBytes = (long) MIN_EXPANSION_FACTOR * encodedResult.length;
    if (!checkReservation(tryReserve(decodingBytes))) {
      return null;
    }
    SubqueryResult result = Results.decodeOrFail(encodedResult);
    recordResultBytes(index, estimateBytes(result.rows()));
    return checkReservation(tryReserve(estimateOverhead(result.rows()))) ? result : null;
  }

  /**
   * Reserves memory for a result that was computed from records. Returns why it does not fit, or
   * null. Thread-safe.
   */
  @Nullable UnreachedReason tryReserveRows(int index, SubqueryResult result) {
    if (result.rows().isEmpty()) {
      return null;
    }
    long byteCount = estimateBytes(result.rows());
    recordResultBytes(index, byteCount);
    return tryReserve(byteCount);
  }

  /** Ends the dispatch if there is a {@code refusal}. Returns whether it goes on. */
  boolean checkReservation(@Nullable UnreachedReason refusal) {
    if (refusal != null) {
      failPending(refusal);
    }
    return !isFinished;
  }

  private static long estimateOverhead(List<Row> rows) {
    return rows.isEmpty() ? 0 : CELL_OVERHEAD_BYTES * (rows.getFirst().size() + 1L) * rows.size();
  }

  private static long estimateBytes(List<Row> rows) {
    long byteCount = estimateOverhead(rows);
    for (Row row : rows) {
      for (int column = 0; column < row.size(); column++) {
        byteCount +=
            row.get(column) instanceof String text ? MemoryEstimates.estimateTextBytes(text) : 0;
      }
    }
    return byteCount;
  }

  private synchronized void recordResultBytes(int index, long byteCount) {
    if (resultBytes == null) {
      resultBytes = new long[results.length];
    }
    resultBytes[index] = byteCount;
  }

  private void watchStragglers() {
    if (!isWatchingStragglers && pendingCount <= maxStragglerCount) {
      isWatchingStragglers = true;
      scheduleTask(stragglerListener, STRAGGLER_DELAY_MILLIS);
    }
  }

  private synchronized @Nullable UnreachedReason tryReserve(long byteCount) {
    if (isFinished || byteCount == 0) {
      return null;
    }
    long queryBytes =
        reservedBytes + byteCount + (queryMemory == null ? 0 : queryMemory.getHeldBytes());
    if (reservedBytes + byteCount > budget.getDispatchLimit()
        || queryBytes > budget.getBulkLimit()) {
      return UnreachedReason.ROW_LIMIT;
    }
    if (queryMemory != null && queryBytes > MemoryPool.MAX_SMALL_BYTES) {
      queryMemory.markLargeQuery();
    }
    if (!budget.tryReserveForQuery(byteCount, queryBytes)) {
      return UnreachedReason.OVERLOADED;
    }
    reservedBytes += byteCount;
    return null;
  }

  private synchronized void releaseMemory(List<SubqueryResult> delivered) {
    if (queryMemory != null && resultBytes != null) {
      long byteCount = 0;
      for (int index = 0; index < resultBytes.length; index++) {
        byteCount += delivered.get(index).rows().isEmpty() ? 0 : resultBytes[index];
      }
      queryMemory.addBytes(byteCount);
    }
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  void setResult(int index, SubqueryResult result) {
    if (!isPending(index)) {
      return;
    }
    synchronized (this) {
      results[index] = result;
    }
    if (result.failure() == UnreachedReason.ROW_LIMIT) {
      overflowListener.accept(index);
    }
    if (--pendingCount == 0) {
      lastResultListener.accept(index);
      failPending(UnreachedReason.TIMEOUT);
    } else {
      watchStragglers();
    }
  }

  /** Ends the dispatch. Subqueries without a result fail for {@code reason}. */
  void failPending(UnreachedReason reason) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    List<SubqueryResult> delivered = freezeResults(reason);
    Arrays.fill(results, SubqueryResult.EMPTY);
    pendingCount = 0;
    cancellations.forEach(Runnable::run);
    cancellations.clear();
    releaseMemory(delivered);
    future.complete(delivered);
  }

  /** Completes the future with the results so far, however busy the event loop is. Thread-safe. */
  void deliverArrivedResults() {
    future.complete(freezeResults(UnreachedReason.TIMEOUT));
  }

  /** Every call returns the list of the first. */
  private synchronized List<SubqueryResult> freezeResults(UnreachedReason reason) {
    if (finalResults == null) {
      SubqueryResult failure = SubqueryResult.ofFailure(reason);
      finalResults = new ArrayList<>(results.length);
      for (SubqueryResult result : results) {
        finalResults.add(Objects.requireNonNullElse(result, failure));
      }
    }
    return finalResults;
  }
}
