package org.peerquery.dispatch;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/**
 * What a call asks of one peer.
 *
 * @param subquery null in a summary check, whose result is empty and has the id of the peer's
 *     current summary, or 0, as its state id
 * @param selection replaces that of the call
 * @param summaryId unless it is 0, a relay may reply from the lookups of earlier such targets, and
 *     the caller must confirm that result
 * @param snapshotOwner unless it is empty, {@code peer} evaluates the snapshot of this member whose
 *     id is {@code summaryId}
 * @param manifestRevision the revision of the manifest of {@code snapshotOwner}, or 0
 * @param hasOtherReplica whether the caller asks another replica if {@code peer} fails
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Target(
    String peer,
    @Nullable EncodedSubquery subquery,
    byte @Nullable [] selection,
    long summaryId,
    String snapshotOwner,
    long manifestRevision,
    boolean hasOtherReplica) {
  /** A coordinator without a release number may append this to {@code snapshotOwner}. */
  private static final String IGNORED_SUFFIX = "/1";

  static Target ofCheck(String peer) {
    return new Target(peer, null, null, 0, "", 0, false);
  }

  /** Returns the member whose rows this reads. */
  String getOwner() {
    return snapshotOwner.isEmpty()
        ? peer
        : snapshotOwner.endsWith(IGNORED_SUFFIX)
            ? snapshotOwner.substring(0, snapshotOwner.length() - IGNORED_SUFFIX.length())
            : snapshotOwner;
  }

  /** Returns the target that asks {@code replica} for a snapshot of this target's peer. */
  Target redirectToSnapshot(
      String replica, long snapshotId, long revision, boolean hasOtherReplica) {
    return new Target(replica, subquery, selection, snapshotId, peer, revision, hasOtherReplica);
  }

  /** Returns what the peer needs to know, on a stream of its own that carries the selection. */
  Target reduceForPeer() {
    return new Target(
        "", subquery, null, snapshotOwner.isEmpty() ? 0 : summaryId, snapshotOwner, 0, false);
  }
}
