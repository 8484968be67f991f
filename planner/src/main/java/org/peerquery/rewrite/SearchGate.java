package org.peerquery.rewrite;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Bounds the searches that run at once. More would only slow each other, until all miss their
 * deadlines.
 */
final class SearchGate {
  private final Semaphore permits;
  private final int maxWaitingCount;

  SearchGate(int maxRunningCount, int maxWaitingCount) {
    permits = new Semaphore(maxRunningCount, true);
    this.maxWaitingCount = maxWaitingCount;
  }

  /**
   * Throws {@code OVERLOADED} if too many wait, or {@code search} cannot start within {@code
   * timeoutMillis}.
   */
  <T> T runSearch(long timeoutMillis, Supplier<T> search) {
    if (permits.getQueueLength() >= maxWaitingCount || !acquirePermit(timeoutMillis)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "more queries of new shapes are arriving than can be planned; retry later");
    }
    try {
      return search.get();
    } finally {
      permits.release();
    }
  }

  private boolean acquirePermit(long timeoutMillis) {
    try {
      return permits.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
