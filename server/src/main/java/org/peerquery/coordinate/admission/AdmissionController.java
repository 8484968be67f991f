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
 * <p>The query limit follows from Little's law: as many run as finish within a target latency,
 * which is shorter while this process's threads wait for a core. No outcome of a query enters it. A
 * query does not count while it waits for a search or only for stragglers, so neither a new shape
 * nor a weak member takes the permits of other queries. See journal/admission.md.
 */
public final class AdmissionController {
  static final int MIN_LIMIT = 64;
  static final int MAX_LIMIT = 256;
  static final int MIN_SATURATED_LIMIT = 32;
  static final int LATE_READ_LIMIT = 8;

  private static final int MIN_SEARCH_LIMIT = 2;

  /** A shorter search can run within one time slice on a saturated machine too. */
  private static final long MIN_MEASURED_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_IDLE_QUERY_COUNT = 8;
  private static final double TARGET_LATENCY_SECONDS = 1;
  private static final double SATURATED_TARGET_LATENCY_SECONDS = 0.5;
  private static final long THROUGHPUT_WINDOW_SECONDS = 2;
  private static final long LATE_READ_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double SATURATED_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final double START_DELAY_WEIGHT = 1.0 / 32;

  private final FairQueue queries = new FairQueue(this::getQueryLimit, 0.75);
  private final FairQueue searches;
  private final FairQueue largeQueries;
  private final int maxSearchLimit;
  private final Executor backgroundExecutor;
  private final Semaphore backgroundPermit = new Semaphore(1);
  private volatile int searchLimit;

  /** Moving averages, which are written under this object's lock. */
  private volatile double queriesPerSecond;

  private volatile double startDelayNanos;
  private volatile double meanWaitNanos;
  private long lastFinishNanos = System.nanoTime();
  private volatile long lateReadEndNanos = System.nanoTime();

  /** Searches and large queries each take a core for up to seconds, so each get half the cores. */
  public AdmissionController(int coreCount, Executor backgroundExecutor) {
    this.backgroundExecutor = backgroundExecutor;
    int limit = Math.max(MIN_SEARCH_LIMIT, coreCount / 2);
    maxSearchLimit = limit;
    searchLimit = limit;
    searches = new FairQueue(this::getSearchLimit, 1);
    largeQueries = new FairQueue(() -> limit, 0.5);
  }

  /** Returns a permit that must be closed, or fails with {@code OVERLOADED}. */
  public CompletableFuture<Permit> admitQuery(String asker, long clientId, Deadline deadline) {
    long arrivalNanos = System.nanoTime();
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

  /**
   * Records that this peer read an HTTP request late. If its cores are saturated, it runs few
   * queries for a while, so that its own clients at least get their refusals.
   */
  public void recordLateRead() {
    if (isSaturated()) {
      lateReadEndNanos = System.nanoTime() + LATE_READ_PERIOD_NANOS;
    }
  }

  int getQueryLimit() {
    if (System.nanoTime() - lateReadEndNanos < 0) {
      return LATE_READ_LIMIT;
    }
    return isSaturated()
        ? computeLimit(SATURATED_TARGET_LATENCY_SECONDS, MIN_SATURATED_LIMIT)
        : computeLimit(TARGET_LATENCY_SECONDS, MIN_LIMIT);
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

  synchronized void recordStartDelay(long delayNanos) {
    startDelayNanos = startDelayNanos + START_DELAY_WEIGHT * (delayNanos - startDelayNanos);
  }

  private synchronized void recordFinish(long waitNanos) {
    long nowNanos = System.nanoTime();
    double decay =
        Math.exp(
            (double) (lastFinishNanos - nowNanos)
                / TimeUnit.SECONDS.toNanos(THROUGHPUT_WINDOW_SECONDS));
    lastFinishNanos = nowNanos;
    queriesPerSecond = decay * queriesPerSecond + 1.0 / THROUGHPUT_WINDOW_SECONDS;
    meanWaitNanos =
        meanWaitNanos
            + (waitNanos - meanWaitNanos) / (queriesPerSecond * THROUGHPUT_WINDOW_SECONDS);
  }

  private int computeLimit(double targetLatencySeconds, int minLimit) {
    return Math.clamp((long) (queriesPerSecond * targetLatencySeconds), minLimit, MAX_LIMIT);
  }

  private boolean isSaturated() {
    return startDelayNanos >= SATURATED_START_DELAY_NANOS;
  }

  /** The right of one query to run. Confined to the query's thread. */
  public final class Permit implements SearchScheduler, ExecutionPermit, AutoCloseable {
    private final String asker;
    private final long clientId;
    private final Deadline deadline;
    private final long grantNanos = System.nanoTime();
    private long waitNanos;
    private boolean isSuspended;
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
      recordStartDelay(delayNanos);
    }

    /** A query resumes without waiting, because its work so far would be lost by a refusal. */
    @Override
    public void setSuspended(boolean suspends) {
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

    /** Only one runs at a time. */
    @Override
    public void offerBackgroundSearch(Runnable search) {
      if (backgroundPermit.tryAcquire()) {
        try {
          backgroundExecutor.execute(
              () -> {
                try {
                  search.run();
                } finally {
                  backgroundPermit.release();
                }
              });
        } catch (RejectedExecutionException e) {
          backgroundPermit.release();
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
      recordFinish(waitNanos);
      setSuspended(true);
      suspendLargePermit();
    }

    private void awaitPermit(FairQueue queue, String refusalMessage) {
      try {
        queue.acquirePermit(asker, clientId, QueryBudget.computeQueueMillis(deadline)).join();
      } catch (CompletionException e) {
        throw new PeerQueryException(ErrorCode.OVERLOADED, refusalMessage, e);
      }
    }
  }
}
