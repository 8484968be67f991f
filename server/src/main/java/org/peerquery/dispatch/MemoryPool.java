package org.peerquery.dispatch;

import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.model.MemoryBudget;

/** A bound on the heap that its users hold together. Thread-safe. */
public final class MemoryPool {
  /** Holds the large requests, dispatch buffers and rows of all queries in this process. */
  public static final MemoryPool SHARED = new MemoryPool(MemoryBudget.QUERIES.getBytes());

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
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

  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  private boolean tryReserveWithin(long byteCount, long limitBytes) {
    if (usedBytes.addAndGet(byteCount) <= limitBytes) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }
}
