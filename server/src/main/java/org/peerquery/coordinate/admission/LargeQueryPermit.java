package org.peerquery.coordinate.admission;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The second permit of a query, which it requests if it turns out large. Not thread-safe. */
public final class LargeQueryPermit implements AutoCloseable {
  private final Admission admission;
  private final String asker;
  private final Deadline deadline;
  private @Nullable CompletableFuture<Admission.Permit> permit;

  public LargeQueryPermit(Admission admission, String asker, Deadline deadline) {
    this.admission = admission;
    this.asker = asker;
    this.deadline = deadline;
  }

  /** Blocks until the query holds the permit, or throws {@code OVERLOADED}. Idempotent. */
  public void acquirePermit() {
    if (permit == null) {
      permit = admission.acquirePermit(asker, deadline.getRemainingMillis() / 3);
    }
    try {
      permit.join();
    } catch (CompletionException e) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "other queries with many rows are running; retry later, or add a condition or LIMIT",
          e);
    }
  }

  public boolean wasRequested() {
    return permit != null;
  }

  @Override
  public void close() {
    if (permit != null) {
      var _ = permit.thenAccept(granted -> admission.releasePermit(granted, LoadSignal.NONE));
    }
  }
}
