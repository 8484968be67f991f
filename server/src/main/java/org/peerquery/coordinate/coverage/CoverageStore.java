package org.peerquery.coordinate.coverage;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The references of an asking peer's recent answers. It evicts the oldest. Thread-safe. */
public final class CoverageStore {
  static final long LIFETIME_MINUTES = 10;

  private record Key(long clientId, String id) {}

  private record Entry(CoverageReference reference, long byteCount, long expiryNanos) {}

  private final long maxBytes;
  private final LongSupplier clock;
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();
  private long totalBytes;

  /** {@code clock} returns nanoseconds. */
  public CoverageStore(long maxBytes, LongSupplier clock) {
    this.maxBytes = maxBytes;
    this.clock = clock;
  }

  /** Keeps {@code reference} until a later one is added, even if it exceeds the budget alone. */
  public synchronized void addReference(long clientId, CoverageReference reference) {
    long nowNanos = clock.getAsLong();
    boolean sharesNames =
        !entries.isEmpty()
            && entries.lastEntry().getValue().reference().getNames().equals(reference.getNames());
    long byteCount =
        reference.estimateBytes() + (sharesNames ? 0 : reference.getNames().estimateBytes());
    totalBytes += byteCount;
    while (!entries.isEmpty()
        && (totalBytes > maxBytes
            || nowNanos - entries.firstEntry().getValue().expiryNanos() > 0)) {
      totalBytes -= entries.pollFirstEntry().getValue().byteCount();
    }
    entries.put(
        new Key(clientId, reference.getId()),
        new Entry(reference, byteCount, nowNanos + TimeUnit.MINUTES.toNanos(LIFETIME_MINUTES)));
  }

  /** Throws {@code NOT_FOUND} if {@code id} has expired, or belongs to another client. */
  public synchronized CoverageReference getReference(long clientId, String id) {
    Entry entry = entries.get(new Key(clientId, id));
    if (entry == null || clock.getAsLong() - entry.expiryNanos() > 0) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "this coverage_id has expired, or is of another peer or token; repeat the query with the field coverage set to \"full\" or \"compact\"");
    }
    return entry.reference();
  }
}
