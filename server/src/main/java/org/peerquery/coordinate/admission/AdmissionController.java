package org.peerquery.coordinate.admission;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleToIntFunction;
import java.util.function.Supplier;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.execute.ExecutionPermit;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.rewrite.SearchScheduler;

/**
 * Decides which queries, searches and large merges a coordinator runs, queues or refuses.
 * Thread-safe.
 *
 * <p>A query needs a permit of its client's {@link ClientShares share}, and one within the {@link
 * QueryLimit}. It holds neither while it waits for a plan or only for stragglers, so neither a new
 * shape nor a weak member takes the permits of other queries. See journal/admission.md.
 */
public final class AdmissionController {
  private static final int MIN_CORE_LIMIT = 2;
  private static final int MAX_IDLE_QUERY_COUNT = 8;
  private static final long LAG_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Smaller answers never count as the cause of a member's overload. */
  private static final int MIN_LARGE_ANSWER_BYTES = 16 << 10;

  private final QueryLimit queryLimit;
  private final ClientShares shares = new ClientShares(System::nanoTime);
  private final FairSemaphore queries;
  private final FairSemaphore searches;
  private final FairSemaphore largeQueries;
  private final Executor eventLoop;
  private final Executor backgroundExecutor;
  private final Semaphore backgroundPermits;
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();

  /** Written under this object's lock. */
  private volatile double meanWaitNanos;

  private long lastLagProbeNanos = System.nanoTime();
  private boolean isProbingLag;

  public AdmissionController(int coreCount, Executor backgroundExecutor, Executor eventLoop) {
    this(coreCount, backgroundExecutor, eventLoop, new QueryLimit(System::nanoTime));
  }

  /** A search or a large query takes a core for up to seconds, so the cores limit those. */
  AdmissionController(
      int coreCount, Executor backgroundExecutor, Executor eventLoop, QueryLimit queryLimit) {
    this.queryLimit = queryLimit;
    queries =
        createSemaphore(
            queryLimit::getLimit,
            0.75,
            "more queries are arriving than the network can answer; retry later");
    this.eventLoop = eventLoop;
    this.backgroundExecutor = backgroundExecutor;
    backgroundPermits = new Semaphore(Math.max(1, coreCount / 4));
    searches =
        createSemaphore(
            _ -> computeSearchLimit(coreCount),
            0.75,
            "more queries of new shapes are arriving than can be planned; retry later");
    largeQueries =
        createSemaphore(
            _ -> Math.max(MIN_CORE_LIMIT, coreCount / 2),
            0.5,
            "other queries with many rows are running; retry later, or add a condition or LIMIT");
  }

  /** Returns a permit that must be closed, or fails with {@code OVERLOADED}. */
  public CompletableFuture<Permit> admitQuery(String asker, long clientId, Deadline deadline) {
    probeLag();
    return new Permit(asker, clientId, deadline).acquirePermits();
  }

  /** Returns how long the queries of about the last 2 s have waited for a permit or a core. */
  public long getMeanWaitNanos() {
    return (long) meanWaitNanos;
  }

  /** Returns whether no search and few queries run. */
  public boolean isNearlyIdle() {
    return searches.getRunningCount() == 0 && queries.getRunningCount() < MAX_IDLE_QUERY_COUNT;
  }

  /**
   * On contended cores, more searches would only slow each other until some miss their deadlines,
   * and would starve the background searches that end an overload.
   */
  private int computeSearchLimit(int coreCount) {
    int limit = (queryLimit.isContended() ? 1 : 3) * coreCount / 4;
    return Math.min(Math.max(MIN_CORE_LIMIT, limit), queryLimit.getLagLimit());
  }

  private static FairSemaphore createSemaphore(
      DoubleToIntFunction limit, double askerShare, String refusalMessage) {
    return new FairSemaphore(
        limit, askerShare, FairSemaphore.createRefusal(refusalMessage), System::nanoTime);
  }

  /** Omits the collector's pauses, after which a lower limit would only prolong the backlog. */
  private void probeLag() {
    long startNanos = System.nanoTime();
    synchronized (this) {
      if (isProbingLag || startNanos - lastLagProbeNanos < LAG_PROBE_INTERVAL_NANOS) {
        return;
      }
      isProbingLag = true;
      lastLagProbeNanos = startNanos;
    }
    long startPauseNanos = measurePauseNanos();
    eventLoop.execute(
        () -> {
          long pauseNanos = measurePauseNanos() - startPauseNanos;
          queryLimit.recordLag(
              System.nanoTime() - startNanos - pauseNanos,
              queries.getRunningCount(),
              queries.getRefusedShare());
          synchronized (this) {
            isProbingLag = false;
          }
          queries.grantPermits();
          searches.grantPermits();
        });
  }

  private long measurePauseNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        collectors.stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  /** Averages over the answers of about 2 s. */
  private synchronized void recordWait(long waitNanos) {
    meanWaitNanos =
        meanWaitNanos + (waitNanos - meanWaitNanos) / (1 + 2 * queryLimit.getAnswerRate());
  }

  /** The right of one query to run. Confined to the query's thread once it is granted. */
  public final class Permit implements SearchScheduler, ExecutionPermit, AutoCloseable {
    private final String asker;
    private final long clientId;
    private final Deadline deadline;
    private final long maxWaitMillis;
    private final ClientShares.Share share;
    private final MemoryReservation answerRows = new MemoryReservation(MemoryPool.SHARED);

    /** When the query last began to wait for its permits, or got them. */
    private long changeNanos = System.nanoTime();

    /** Omits the wait for the client's share, which says nothing about this coordinator. */
    private long waitNanos;

    private long shareWaitNanos;
    private long heldNanos;
    private boolean isSuspended;
    private boolean holdsShare = true;
    private boolean hasSearched;
    private boolean isLarge;
    private boolean holdsLargePermit;

    private Permit(String asker, long clientId, Deadline deadline) {
      this.asker = asker;
      this.clientId = clientId;
      this.deadline = deadline;
      maxWaitMillis = QueryBudget.computeQueueMillis(deadline);
      share = shares.addQuery(asker, clientId);
    }

    private CompletableFuture<Permit> acquirePermits() {
      return share
          .permits
          .acquirePermit(asker, clientId, maxWaitMillis)
          .thenCompose(
              _ -> {
                shareWaitNanos = measureInterval();
                return queries
                    .acquirePermit(asker, clientId, computeWaitMillis())
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null) {
                            share.permits.releasePermit(asker);
                          }
                        });
              })
          .whenComplete(
              (_, failure) -> {
                waitNanos = measureInterval();
                if (failure != null) {
                  share.removeQuery();
                }
              })
          .thenApply(_ -> this);
    }

    /** Records that the query's thread has got a core. */
    public void recordStart() {
      long delayNanos = measureInterval();
      waitNanos += delayNanos;
      queryLimit.recordStartDelay(delayNanos);
    }

    public void recordAnswer(int byteCount, boolean hasOverloadedPeer) {
      queryLimit.recordAnswer();
      share.recordAnswer(
          heldNanos + (isSuspended ? 0 : measureInterval()),
          queryLimit.isContended(),
          hasOverloadedPeer && byteCount >= MIN_LARGE_ANSWER_BYTES);
    }

    /** A query resumes without waiting, because its work so far would be lost by a refusal. */
    @Override
    public void setSuspended(boolean suspends) {
      if (suspends == isSuspended) {
        return;
      }
      isSuspended = suspends;
      long intervalNanos = measureInterval();
      if (suspends) {
        heldNanos += intervalNanos;
        queries.releasePermit(asker);
        setShareHeld(share.overloadsMember());
      } else {
        queries.forcePermit(asker);
        setShareHeld(true);
        if (isLarge && !holdsLargePermit) {
          largeQueries.forcePermit(asker);
          holdsLargePermit = true;
        }
      }
    }

    @Override
    public void recordCacheMiss() {
      setSuspended(true);
    }

    /** Only the first search of a query waits. */
    @Override
    public <T> T runSearch(Supplier<T> search) {
      if (hasSearched) {
        searches.forcePermit(asker);
      } else {
        long startNanos = System.nanoTime();
        try {
          awaitPermit(searches, computeWaitMillis());
        } finally {
          waitNanos += System.nanoTime() - startNanos;
        }
        hasSearched = true;
      }
      try {
        return search.get();
      } finally {
        searches.releasePermit(asker);
      }
    }

    /** They take a quarter of the cores, or one. */
    @Override
    public void offerBackgroundSearch(Runnable search) {
      if (backgroundPermits.tryAcquire()) {
        try {
          backgroundExecutor.execute(
              () -> {
                try {
                  search.run();
                } finally {
                  backgroundPermits.release();
                }
              });
        } catch (RejectedExecutionException e) {
          backgroundPermits.release();
        }
      }
    }

    @Override
    public void acquireLargePermit() {
      if (!isLarge) {
        awaitPermit(largeQueries, QueryBudget.computeQueueMillis(deadline));
        isLarge = true;
        holdsLargePermit = true;
      }
    }

    @Override
    public void suspendLargePermit() {
      if (holdsLargePermit) {
        holdsLargePermit = false;
        largeQueries.releasePermit(asker);
      }
    }

    /** A trace has many answers, of which it keeps the first. */
    @Override
    public void retainRows(long byteCount) {
      if (answerRows.getHeldBytes() == 0) {
        // Writing the answer then fits an idle pool.
        answerRows.addBytes(Math.min(byteCount, MemoryPool.SHARED.getBulkLimit() / 2));
      }
    }

    @Override
    public void close() {
      answerRows.close();
      recordWait(waitNanos);
      probeLag();
      setShareHeld(true);
      share.removeQuery();
      if (!isSuspended) {
        queries.releasePermit(asker);
      }
      share.permits.releasePermit(asker);
      suspendLargePermit();
    }

    private void setShareHeld(boolean holds) {
      if (holds != holdsShare) {
        holdsShare = holds;
        share.addSuspendedCount(holds ? -1 : 1);
        if (holds) {
          share.permits.forcePermit(asker);
        } else {
          share.permits.releasePermit(asker);
        }
      }
    }

    /** The queues before a query's execution share one budget. */
    private long computeWaitMillis() {
      return Math.clamp(
          maxWaitMillis - TimeUnit.NANOSECONDS.toMillis(shareWaitNanos + waitNanos),
          0,
          QueryBudget.computeQueueMillis(deadline));
    }

    /** Returns the time since the last call. */
    private long measureInterval() {
      long startNanos = changeNanos;
      changeNanos = System.nanoTime();
      return changeNanos - startNanos;
    }

    private void awaitPermit(FairSemaphore queue, long timeoutMillis) {
      try {
        queue.acquirePermit(asker, clientId, timeoutMillis).join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof PeerQueryException refusal ? refusal : e;
      }
    }
  }
}
