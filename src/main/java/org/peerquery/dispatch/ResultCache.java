package org.peerquery.dispatch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/**
 * The most recently used small results of a relay's peers, encoded. Each belongs to one summary of
 * one peer; those of an outdated summary are never looked up again, and age out. Confined to the
 * event loop.
 */
final class ResultCache {
  @SuppressWarnings("ArrayRecordComponent") // Compared by content.
  private record Key(long summaryId, long subqueryId, byte[] selection) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && summaryId == key.summaryId
          && subqueryId == key.subqueryId
          && Arrays.equals(selection, key.selection);
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(1_000_003 * summaryId + subqueryId) + Arrays.hashCode(selection);
    }
  }

  /** A subquery is larger than most of its results, so their keys hold an id instead. */
  private final LruMap<EncodedSubquery, Long> subqueryIds;

  private final LruMap<Key, byte[]> results;
  private long lastId;

  ResultCache(long capacityBytes) {
    this.subqueryIds = new LruMap<>(capacityBytes / 8, (subquery, _) -> subquery.getBytes().length);
    this.results =
        new LruMap<>(
            capacityBytes / 8 * 7, (key, result) -> (long) key.selection.length + result.length);
  }

  /** Returns an id that no other summary of any peer has. */
  long createSummaryId() {
    return ++lastId;
  }

  byte @Nullable [] findResult(long summaryId, EncodedSubquery subquery, byte[] selection) {
    Long subqueryId = subqueryIds.findValue(subquery);
    return subqueryId == null ? null : results.findValue(new Key(summaryId, subqueryId, selection));
  }

  /** {@code result} must be without a failure. */
  void offerResult(long summaryId, EncodedSubquery subquery, byte[] selection, byte[] result) {
    Long subqueryId = subqueryIds.findValue(subquery);
    if (subqueryId == null) {
      // Most new subqueries are never sent again, so the first result of each is not kept.
      subqueryIds.putIfAbsent(subquery, ++lastId);
    } else {
      results.putIfAbsent(new Key(summaryId, subqueryId, selection), result);
    }
  }
}
