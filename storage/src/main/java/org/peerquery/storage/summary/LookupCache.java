package org.peerquery.storage.summary;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Lookup;

/**
 * Repeated lookups on one version of the database. Used by one thread at a time.
 *
 * <p>It admits a lookup when it sees it for the second time, and evicts none: replaced entries
 * would fill the old generation, whose collection pauses a small peer for tens of milliseconds. A
 * full cache starts again after many misses, in case other keys have become frequent.
 */
public final class LookupCache {
  private static final int SLOT_COUNT = 8192;
  private static final int MAX_PROBE_COUNT = 8;
  private static final long MAX_BYTES = 1 << 20;
  private static final long MAX_ENTRY_BYTES = 4096;
  private static final int MAX_REJECTION_COUNT = 100_000;

  private final @Nullable Lookup[] entries = new Lookup[SLOT_COUNT];
  private final int[] recentHashes = new int[SLOT_COUNT];
  private long bytes;
  private int rejectionCount;

  public @Nullable Lookup findLookup(Lookup request) {
    int slot = findSlot(request);
    return slot < 0 ? null : entries[slot];
  }

  /** {@code lookup} must have its rows, and be absent. */
  public void offerLookup(Lookup lookup) {
    int recentIndex = lookup.getHash() & (SLOT_COUNT - 1);
    if (recentHashes[recentIndex] != lookup.getHash()) {
      recentHashes[recentIndex] = lookup.getHash();
    } else if (bytes < MAX_BYTES) {
      int slot = findSlot(lookup);
      long entryBytes = lookup.estimateBytes();
      if (slot >= 0 && entryBytes <= MAX_ENTRY_BYTES) {
        entries[slot] = lookup;
        bytes += entryBytes;
      }
    } else if (++rejectionCount == MAX_REJECTION_COUNT) {
      clearEntries();
    }
  }

  public void clearEntries() {
    Arrays.fill(entries, null);
    bytes = 0;
    rejectionCount = 0;
  }

  /** Returns the slot that holds {@code request} or could, or -1. */
  private int findSlot(Lookup request) {
    for (int offset = 0; offset < MAX_PROBE_COUNT; offset++) {
      int slot = (request.getHash() + offset) & (SLOT_COUNT - 1);
      Lookup entry = entries[slot];
      if (entry == null || entry.isSameRequest(request)) {
        return slot;
      }
    }
    return -1;
  }
}
