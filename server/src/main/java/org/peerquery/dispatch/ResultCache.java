package org.peerquery.dispatch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/**
 * The recent small results of a relay's peers, encoded. Each belongs to one summary, whose id no
 * other state of any peer has. Those of an outdated summary are never looked up again, and age out.
 * Confined to the event loop.
 */
final class ResultCache {
  private static final int SUBQUERY_CHUNK_COUNT = 8;
  private static final int RESULT_CHUNK_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 6 / RingCache.CHUNK_BYTES, 2, 128);

  /** A subquery is larger than most of its results, so their keys hold an id instead. */
  private record Tables(RingCache subqueryIds, RingCache results) {}

  /** Allocated on first use, because most peers never relay. */
  private @Nullable Tables tables;

  private long lastId;

  byte @Nullable [] findResult(Target target, byte[] selection) {
    EncodedSubquery subquery = target.subquery();
    if (tables == null || subquery == null || target.summaryId() == 0) {
      return null;
    }
    byte[] subqueryId = tables.subqueryIds.findValue(subquery.hashCode(), subquery.getBytes());
    if (subqueryId == null) {
      return null;
    }
    byte[] key = createKey(target, subqueryId, selection);
    return tables.results.findValue(hashKey(target, subquery, selection), key);
  }

  /** {@code result} must be without a failure. */
  void offerResult(Target target, byte[] selection, byte[] result) {
    EncodedSubquery subquery = target.subquery();
    if (subquery == null || target.summaryId() == 0) {
      return;
    }
    if (tables == null) {
      tables = new Tables(new RingCache(SUBQUERY_CHUNK_COUNT), new RingCache(RESULT_CHUNK_COUNT));
    }
    byte[] subqueryId = tables.subqueryIds.findValue(subquery.hashCode(), subquery.getBytes());
    if (subqueryId == null) {
      // Most new subqueries are never sent again, so the first result of each is not kept.
      tables.subqueryIds.offerValue(
          subquery.hashCode(),
          subquery.getBytes(),
          ByteBuffer.allocate(Long.BYTES).putLong(++lastId).array());
    } else {
      tables.results.offerValue(
          hashKey(target, subquery, selection), createKey(target, subqueryId, selection), result);
    }
  }

  private static byte[] createKey(Target target, byte[] subqueryId, byte[] selection) {
    return ByteBuffer.allocate(Long.BYTES + subqueryId.length + selection.length)
        .putLong(target.summaryId())
        .put(subqueryId)
        .put(selection)
        .array();
  }

  private static int hashKey(Target target, EncodedSubquery subquery, byte[] selection) {
    return 1_000_003 * (Long.hashCode(target.summaryId()) + 31 * subquery.hashCode())
        + Arrays.hashCode(selection);
  }
}
