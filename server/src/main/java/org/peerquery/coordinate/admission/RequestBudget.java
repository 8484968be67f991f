package org.peerquery.coordinate.admission;

import java.util.concurrent.CompletableFuture;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Bounds the total size of the large requests in progress. Parsed SQL and parameters take up to a
 * hundred times the heap of their text. Thread-safe.
 */
public final class RequestBudget {
  /** The number of smaller requests is bounded, so large ones never cause their refusal. */
  static final int MAX_SMALL_BYTES = 16 << 10;

  private final long capacityBytes;
  private long usedBytes;

  public RequestBudget() {
    this(Runtime.getRuntime().maxMemory() / 256);
  }

  public RequestBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Reserves {@code byteCount} until {@code response} completes, or throws {@code OVERLOADED}. A
   * single request always fits.
   */
  public void reserveBytes(int byteCount, CompletableFuture<?> response) {
    if (byteCount <= MAX_SMALL_BYTES) {
      return;
    }
    synchronized (this) {
      if (usedBytes > 0 && usedBytes + byteCount > capacityBytes) {
        throw new PeerQueryException(
            ErrorCode.OVERLOADED,
            "the large queries in progress exceed " + capacityBytes + " bytes; retry later");
      }
      usedBytes += byteCount;
    }
    var _ = response.whenComplete((_, _) -> releaseBytes(byteCount));
  }

  private synchronized void releaseBytes(int byteCount) {
    usedBytes -= byteCount;
  }
}
