package org.peerquery.dispatch;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/**
 * The most recently used small results of a relay's peers, encoded. Those of an outdated summary
 * are never looked up again, and age out. Confined to the event loop.
 */
final class ResultCache {
  private static final int MAX_ENTRY_BYTES = 32 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** A request, and the version of one peer's database that it is asked of. */
  static final class Key {
    private final long summaryId;
    private final EncodedSubquery subquery;
    private final byte[] selection;
    private final int hash;

    Key(long summaryId, EncodedSubquery subquery, byte[] selection) {
      this.summaryId = summaryId;
      this.subquery = subquery;
      this.selection = selection;
      this.hash =
          31 * (31 * Long.hashCode(summaryId) + subquery.hashCode()) + Arrays.hashCode(selection);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && summaryId == key.summaryId
          && subquery.equals(key.subquery)
          && Arrays.equals(selection, key.selection);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final LinkedHashMap<Key, byte[]> results = new LinkedHashMap<>(16, 0.75f, true);
  private final long capacityBytes;
  private long usedBytes;
  private long lastSummaryId;

  ResultCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns an id that no other summary of any peer has. */
  long createSummaryId() {
    return ++lastSummaryId;
  }

  byte @Nullable [] findResult(Key key) {
    return results.get(key);
  }

  void offerResult(Key key, byte[] result) {
    if (measureEntry(key, result) > MAX_ENTRY_BYTES || results.putIfAbsent(key, result) != null) {
      return;
    }
    usedBytes += measureEntry(key, result);
    while (usedBytes > capacityBytes) {
      Map.Entry<Key, byte[]> oldest = results.pollFirstEntry();
      usedBytes -= measureEntry(oldest.getKey(), oldest.getValue());
    }
  }

  private static long measureEntry(Key key, byte[] result) {
    return (long) ENTRY_OVERHEAD_BYTES
        + key.subquery.getBytes().length
        + key.selection.length
        + result.length;
  }
}
