package org.peerquery.dispatch;

import java.util.concurrent.atomic.AtomicLong;

/** A bound on the heap that unfinished dispatches hold. Thread-safe. */
final class MemoryBudget {
  /** The budget of the whole process, because its heap is what the bound protects. */
  static final MemoryBudget SHARED = new MemoryBudget(Runtime.getRuntime().maxMemory() / 4);

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the share of one dispatch, which leaves room for others. */
  long getDispatchLimit() {
    return capacityBytes / 3 * 2;
  }

  boolean tryReserve(long byteCount) {
    if (usedBytes.addAndGet(byteCount) <= capacityBytes) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
