package org.peerquery.dispatch;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.storage.lookup.LookupReport;
import org.peerquery.storage.lookup.StoredLookups;
import org.peerquery.storage.operator.StoredEvaluation;

/**
 * The lookups that a relay's peers have reported, on which it evaluates the subqueries of all
 * askers. It holds one state of each member. Confined to the event loop.
 */
final class LookupCache {
  /** The lookups that the targets with {@code summaryId} may be evaluated on. */
  private static final class Entry {
    final long summaryId;

    /** A repaired snapshot keeps its id, so only this evicts the rows of a damaged file. */
    final long manifestRevision;

    final StoredLookups lookups;
    boolean isRecent = true;

    Entry(Target target, StoredLookups lookups) {
      this.summaryId = target.summaryId();
      this.manifestRevision = target.manifestRevision();
      this.lookups = lookups;
    }
  }

  private final long maxBytes;
  private final Map<String, Entry> entriesByOwner = new HashMap<>();
  private long byteCount;

  LookupCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the encoded result, or null if the peer has to compute it. */
  byte @Nullable [] findResult(Target target, RequestHeader header) {
    EncodedSubquery subquery = target.subquery();
    Entry entry = entriesByOwner.get(target.getOwner());
    if (subquery == null
        || entry == null
        || entry.summaryId != target.summaryId()
        || entry.manifestRevision < target.manifestRevision()) {
      return null;
    }
    entry.isRecent = true;
    SubqueryResult result =
        StoredEvaluation.evaluateSubquery(
            entry.lookups, subquery, header.selection(), header.deadline());
    return result == null ? null : Results.encodeResult(result);
  }

  /**
   * Stores what the peer has read for {@code target}, and drops the owner's other state. An upgrade
   * keeps the id of a state, so the wrong lookups of an earlier release would outlast it.
   */
  void addLookups(Target target, SubqueryProto.Lookups report) {
    if (target.summaryId() == 0 || report.getReadRevision() < LookupReport.READ_REVISION) {
      return;
    }
    Entry entry = removeEntry(target.getOwner());
    if (entry == null
        || entry.summaryId != target.summaryId()
        || entry.manifestRevision != target.manifestRevision()
        || !entry.lookups.hasStateOf(report)) {
      entry = new Entry(target, new StoredLookups(report));
    }
    entry.lookups.addLookups(report);
    entriesByOwner.put(target.getOwner(), entry);
    byteCount += entry.lookups.getByteCount();
    // The frequent lookups of the evicted member return within seconds, and its rare ones do not.
    while (byteCount > maxBytes) {
      removeEntry(
          Collections.max(
                  entriesByOwner.entrySet(),
                  Comparator.comparingLong(each -> each.getValue().lookups.getByteCount()))
              .getKey());
    }
  }

  /** Drops the lookups of {@code peer} unless {@code summaryId} is theirs. */
  void recordSummary(String peer, long summaryId) {
    Entry entry = entriesByOwner.get(peer);
    if (entry != null && entry.summaryId != summaryId) {
      removeEntry(peer);
    }
  }

  /**
   * Drops the states that no target has named since the previous call, such as those of a former
   * member.
   */
  void removeUnusedEntries() {
    for (Map.Entry<String, Entry> each : List.copyOf(entriesByOwner.entrySet())) {
      if (!each.getValue().isRecent) {
        removeEntry(each.getKey());
      }
      each.getValue().isRecent = false;
    }
  }

  private @Nullable Entry removeEntry(String owner) {
    Entry entry = entriesByOwner.remove(owner);
    byteCount -= entry == null ? 0 : entry.lookups.getByteCount();
    return entry;
  }
}
