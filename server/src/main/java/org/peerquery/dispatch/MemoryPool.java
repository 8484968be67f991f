package org.peerquery.dispatch;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.transport.NettyTransport;

/** A bound on the heap that its users hold together. Thread-safe. */
public final class MemoryPool {
  /**
   * Holds the large requests, rows and replies of all queries in this process. Unsent messages
   * count too, so a slow receiver stops the work for further ones.
   */
  public static final MemoryPool SHARED =
      new MemoryPool(MemoryBudget.QUERIES.getBytes(), NettyTransport::getUnsentBytes);

  /** A query or reply that holds more must stay within the {@link #getBulkLimit bulk limit}. */
  static final long MAX_SMALL_BYTES = 1 << 20;

  /** Up to this many large queries share the bulk limit in the order of their results. */
  private static final int MAX_UNRANKED_QUERY_COUNT = 8;

  /** Refused queries end quickly, so the count also dips while an overload lasts. */
  private static final long RANKING_MILLIS = 2_000;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger largeQueryCount = new AtomicInteger();
  private final LongSupplier externalBytes;
  private volatile Deadline rankingDeadline = Deadline.afterMillis(0);

  public MemoryPool(long capacityBytes) {
    this(capacityBytes, () -> 0);
  }

  private MemoryPool(long capacityBytes, LongSupplier externalBytes) {
    this.capacityBytes = capacityBytes;
    this.externalBytes = externalBytes;
  }

  /** Returns the share of one dispatch or request, which leaves room for others. */
  public long getDispatchLimit() {
    return capacityBytes / 3 * 2;
  }

  /** Returns the use up to which large queries may reserve. The rest is for small dispatches. */
  public long getBulkLimit() {
    return capacityBytes / 6 * 5;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  long getFreeBytes() {
    return capacityBytes - usedBytes.get();
  }

  public boolean tryReserve(long byteCount) {
    return tryReserveWithin(byteCount, capacityBytes);
  }

  public boolean tryReserveBulk(long byteCount) {
    return tryReserveWithin(byteCount, getBulkLimit());
  }

  /**
   * Reserves for a query that then holds {@code queryBytes}. While many large queries compete, one
   * may fill more of the pool the more it holds, so that some finish instead of none.
   */
  boolean tryReserveForQuery(long byteCount, long queryBytes) {
    if (queryBytes <= MAX_SMALL_BYTES) {
      return tryReserve(byteCount);
    }
    return rankingDeadline.isExpired()
        ? tryReserveBulk(byteCount)
        : tryReserveWithin(byteCount, Math.min(getBulkLimit(), capacityBytes / 3 + 2 * queryBytes));
  }

  void addLargeQueries(int count) {
    if (largeQueryCount.addAndGet(count) > MAX_UNRANKED_QUERY_COUNT) {
      rankingDeadline = Deadline.afterMillis(RANKING_MILLIS);
    }
  }

  /** Returns whether {@link #tryReserveBulk} would succeed. */
  boolean hasBulkSpace(long byteCount) {
    return usedBytes.get() + externalBytes.getAsLong() + byteCount <= getBulkLimit();
  }

  /** Counts {@code byteCount} that is already allocated, even beyond the capacity. */
  public void forceReserve(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  private boolean tryReserveWithin(long byteCount, long limitBytes) {
    if (usedBytes.addAndGet(byteCount) + externalBytes.getAsLong() <= limitBytes) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }
}
