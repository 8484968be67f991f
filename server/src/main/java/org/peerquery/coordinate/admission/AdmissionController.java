package org.peerquery.coordinate.admission;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.peerquery.execute.ExecutionPermit;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.rewrite.SearchScheduler;
import org.peerquery.rewrite.search.CpuShare;

/**
 * Decides which queries, searches and large merges a coordinator runs, queues or refuses.
 * Thread-safe.
 *
 * <p>A query does not count toward the {@link QueryLimit} while it waits for a search or only for
 * stragglers, so neither a new shape nor a weak member takes the permits of other queries. See
 * journal/admission.md.
 */
public final class AdmissionController {

  private static final int MIN_SEARCH_LIMIT = 2;

  /** A shorter search can run within one time slice on a saturated machine too. */
  private static final long MIN_MEASURED_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_IDLE_QUERY_COUNT = 8;
  private static final long LAG_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final QueryLimit queryLimit = new QueryLimit(System::nanoTime);
  private final FairSemaphore queries = new FairSemaphore(queryLimit::getLimit, 0.75);
  private final Executor eventLoop;
  private final FairSemaphore searches;
  private final FairSemaphore largeQueries;
  private final int maxSearchLimit;
  private final Executor backgroundExecutor;
  private final Semaphore backgroundPermits;
  private volatile int searchLimit;

  /** Written under this object's lock. */
  private volatile double meanWaitNanos;

  private long lastLagProbeNanos = System.nanoTime();
  private boolean isProbingLag;

  /** Searches and large queries each take a core for up to seconds, so each get half the cores. */
  public AdmissionController(int coreCount, Executor backgroundExecutor, Executor eventLoop) {
    this.eventLoop = eventLoop;
    this.backgroundExecutor = backgroundExecutor;
    int limit = Math.max(MIN_SEARCH_LIMIT, coreCount / 2);
    maxSearchLimit = limit;
    backgroundPermits = new Semaphore(Math.max(1, coreCount / 4));
    searchLimit = limit;
    searches = new FairSemaphore(this::getSearchLimit, 1);
    largeQueries = new FairSemaphore(() -> limit, 0.5);
  }

  /** Returns a permit that must be closed, or fails with {@code OVERLOADED}. */
  public CompletableFuture<Permit> admitQuery(String asker, long clientId, Deadline deadline) {
    long arrivalNanos = System.nanoTime();
    probeLag();
    return queries
        .acquirePermit(asker, clientId, QueryBudget.computeQueueMillis(deadline))
        .thenApply(_ -> new Permit(asker, clientId, deadline, arrivalNanos));
  }

  /** Returns how long the queries of about the last 2 s have waited for a permit or a core. */
  public long getMeanWaitNanos() {
    return (long) meanWaitNanos;
  }

  /** Returns whether no search and few queries run. */
  public boolean isNearlyIdle() {
    return searches.getRunningCount() == 0 && queries.getRunningCount() < MAX_IDLE_QUERY_COUNT;
  }

  int getSearchLimit() {
    return searchLimit;
  }

  /**
   * Halves the search limit, down to a quarter of its maximum, if a search had to share its core,
   * and otherwise raises it by one. More searches than cores finish none in time, and keep the
   * event loop and the collector from running.
   */
  synchronized void recordSearchShare(double cpuShare) {
    if (cpuShare < CpuShare.CONTENDED) {
      searchLimit = Math.max(Math.max(MIN_SEARCH_LIMIT, maxSearchLimit / 4), searchLimit / 2);
    } else if (cpuShare >= CpuShare.UNCONTENDED) {
      searchLimit = Math.min(maxSearchLimit, searchLimit + 1);
    }
  }

  private void probeLag() {
    long startNanos = System.nanoTime();
    synchronized (this) {
      if (isProbingLag || startNanos - lastLagProbeNanos < LAG_PROBE_INTERVAL_NANOS) {
        return;
      }
      isProbingLag = true;
      lastLagProbeNanos = startNanos;
    }
    eventLoop.execute(
        () -> {
          queryLimit.recordLag(System.nanoTime() - startNanos, queries.getRunningCount());
          synchronized (this) {
            isProbingLag = false;
          }
          queries.grantPermits();
        });
  }

  /** Averages over the answers of about 2 s. */
  private synchronized void recordWait(long waitNanos) {
    meanWaitNanos =
        meanWaitNanos + (waitNanos - meanWaitNanos) / (1 + 2 * queryLimit.getAnswerRate());
  }

  /** The right of one query to run. Confined to the query's thread. */
  public final class Permit implements SearchScheduler, ExecutionPermit, AutoCloseable {
    private final String asker;
    private final long clientId;
    private final Deadline deadline;
    private final long grantNanos = System.nanoTime();
    private long waitNanos;
    private boolean isSuspended;
    private boolean isStraggling;
    private boolean hasSearched;
    private boolean isLarge;
    private boolean holdsLargePermit;

    private Permit(String asker, long clientId, Deadline deadline, long arrivalNanos) {
      waitNanos = grantNanos - arrivalNanos;
      this.asker = asker;
      this.clientId = clientId;
      this.deadline = deadline;
    }

    /** Records that the query's thread has got a core. */
    public void recordStart() {
      long delayNanos = System.nanoTime() - grantNanos;
      waitNanos += delayNanos;
      queryLimit.recordStartDelay(delayNanos);
    }

    public void recordAnswer() {
      queryLimit.recordAnswer();
    }

    /** A query resumes without waiting, because its work so far would be lost by a refusal. */
    @Override
    public void setSuspended(boolean suspends) {
      if (suspends != isStraggling) {
        isStraggling = suspends;
        queryLimit.addStragglingCount(suspends ? 1 : -1);
      }
      setPermitReleased(suspends);
    }

    private void setPermitReleased(boolean suspends) {
      if (suspends != isSuspended) {
        isSuspended = suspends;
        if (suspends) {
          queries.releasePermit(asker);
        } else {
          queries.forcePermit(asker);
          if (isLarge && !holdsLargePermit) {
            largeQueries.forcePermit(asker);
            holdsLargePermit = true;
          }
        }
      }
    }

    @Override
    public void recordCacheMiss() {
      setPermitReleased(true);
    }

    /** Only the first search of a query waits. */
    @Override
    public <T> T runSearch(Supplier<T> search) {
      if (hasSearched) {
        searches.forcePermit(asker);
      } else {
        long startNanos = System.nanoTime();
        try {
          awaitPermit(
              searches, "more queries of new shapes are arriving than can be planned; retry later");
        } finally {
          waitNanos += System.nanoTime() - startNanos;
        }
        hasSearched = true;
      }
      CpuShare cpu = new CpuShare();
      try {
        return search.get();
      } finally {
        if (cpu.getElapsedNanos() >= MIN_MEASURED_SEARCH_NANOS) {
          recordSearchShare(cpu.measureShare());
        }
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
        awaitPermit(
            largeQueries,
            "other queries with many rows are running; retry later, or add a condition or LIMIT");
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

    @Override
    public void close() {
      recordWait(waitNanos);
      probeLag();
      if (isStraggling) {
        setSuspended(false);
      }
      setPermitReleased(true);
      suspendLargePermit();
    }

    private void awaitPermit(FairSemaphore queue, String refusalMessage) {
      try {
        queue.acquirePermit(asker, clientId, QueryBudget.computeQueueMillis(deadline)).join();
      } catch (CompletionException e) {
        throw new PeerQueryException(ErrorCode.OVERLOADED, refusalMessage, e);
      }
    }
  }
}
