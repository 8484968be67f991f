package org.peerquery.storage.snapshot;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;
import org.peerquery.storage.summary.DataSummary;

/**
 * The recently used summaries from the snapshot files of this process. A mirror holds more
 * snapshots than their summaries would fit in its heap. Thread-safe.
 */
final class StoredSummaries {
  private static final long MAX_BYTES = MemoryBudget.SNAPSHOT_SUMMARIES.getBytes();
  private static final LinkedHashMap<RequestedFilters, DataSummary> SUMMARIES =
      new LinkedHashMap<>(4, 0.75f, /* accessOrder= */ true);
  private static long heldBytes;

  private StoredSummaries() {}

  static synchronized @Nullable DataSummary findSummary(RequestedFilters owner) {
    return SUMMARIES.get(owner);
  }

  /** Evicts the least recently used ones, but never {@code summary}. */
  static synchronized void putSummary(RequestedFilters owner, DataSummary summary) {
    removeSummary(owner);
    heldBytes += summary.getHeapByteCount();
    while (heldBytes > MAX_BYTES && !SUMMARIES.isEmpty()) {
      heldBytes -= SUMMARIES.pollFirstEntry().getValue().getHeapByteCount();
    }
    SUMMARIES.put(owner, summary);
  }

  static synchronized void removeSummary(RequestedFilters owner) {
    DataSummary removed = SUMMARIES.remove(owner);
    heldBytes -= removed == null ? 0 : removed.getHeapByteCount();
  }
}
