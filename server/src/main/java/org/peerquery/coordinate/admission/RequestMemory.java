package org.peerquery.coordinate.admission;

import java.util.concurrent.CompletableFuture;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Charges the parsed form of large requests to a {@link MemoryPool}. */
public final class RequestMemory {
  /** The number of smaller requests is bounded, so large ones never cause their refusal. */
  static final int MAX_SMALL_BYTES = 16 << 10;

  /** Parsed SQL and parameters take up to this many times the heap of their text. */
  private static final long EXPANSION_FACTOR = 100;

  private RequestMemory() {}

  /**
   * Reserves memory for a request of {@code byteCount} until {@code response} completes, or throws
   * {@code OVERLOADED}. A request of any size fits an idle pool.
   */
  public static void reserveRequest(MemoryPool pool, int byteCount, CompletableFuture<?> response) {
    if (byteCount <= MAX_SMALL_BYTES) {
      return;
    }
    long chargedBytes = Math.min(EXPANSION_FACTOR * byteCount, pool.getDispatchLimit());
    if (!pool.tryReserveBulk(chargedBytes)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "other large queries hold the memory for a request of "
              + byteCount
              + " bytes; retry later");
    }
    var _ = response.whenComplete((_, _) -> pool.releaseBytes(chargedBytes));
  }
}
