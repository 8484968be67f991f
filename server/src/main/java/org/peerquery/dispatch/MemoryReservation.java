package org.peerquery.dispatch;

import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The bytes that one reply holds in a {@link MemoryPool}, until it is closed. Thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  private final MemoryPool pool;
  private long heldBytes;
  private boolean isLargeQuery;
  private boolean isClosed;

  public MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Reserves {@code byteCount} before it is allocated, or throws {@code OVERLOADED}. A small reply
   * is never refused.
   */
  public synchronized void reserveBytes(long byteCount) {
    if (isClosed || heldBytes + byteCount <= MemoryPool.MAX_SMALL_BYTES) {
      addBytes(byteCount);
    } else if (pool.tryReserveBulk(byteCount)) {
      heldBytes += byteCount;
    } else {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "other large queries hold the memory for this answer; retry later, or select fewer rows or columns");
    }
  }

  /** Counts {@code byteCount} that is already allocated, even beyond the pool's capacity. */
  public synchronized void addBytes(long byteCount) {
    if (!isClosed) {
      pool.forceReserve(byteCount);
      heldBytes += byteCount;
    }
  }

  /** Counts this reservation's query among the pool's large ones, until it is closed. */
  synchronized void markLargeQuery() {
    if (!isClosed && !isLargeQuery) {
      isLargeQuery = true;
      pool.addLargeQueries(1);
    }
  }

  public synchronized long getHeldBytes() {
    return heldBytes;
  }

  @Override
  public synchronized void close() {
    if (isLargeQuery && !isClosed) {
      pool.addLargeQueries(-1);
    }
    isClosed = true;
    pool.releaseBytes(heldBytes);
    heldBytes = 0;
  }
}
