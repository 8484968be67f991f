package org.peerquery.dispatch;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/**
 * What a call asks of one peer.
 *
 * @param subquery null in a summary check, whose result is empty and has the id of the peer's
 *     current summary, or 0, as its state id
 * @param selection replaces that of the call
 * @param snapshotOwner unless it is empty, {@code peer} evaluates the snapshot of this member whose
 *     id is {@code snapshotId}
 * @param manifestRevision the revision of the manifest of {@code snapshotOwner}, or 0
 * @param hasOtherReplica whether the caller asks another replica if {@code peer} fails
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Target(
    String peer,
    @Nullable EncodedSubquery subquery,
    byte @Nullable [] selection,
    long snapshotId,
    String snapshotOwner,
    long manifestRevision,
    boolean hasOtherReplica) {
  /** A coordinator without a release number may append this to {@code snapshotOwner}. */
  private static final String IGNORED_SUFFIX = "/1";

  static Target ofSubquery(String peer, EncodedSubquery subquery, byte @Nullable [] selection) {
    return new Target(peer, subquery, selection, 0, "", 0, false);
  }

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
  Target redirectToSnapshot(String replica, long id, long revision, boolean hasOtherReplica) {
    return new Target(replica, subquery, selection, id, peer, revision, hasOtherReplica);
  }

  /** Returns what the peer needs to know, on a stream of its own that carries the selection. */
  Target reduceForPeer() {
    return new Target("", subquery, null, snapshotId, snapshotOwner, 0, false);
  }
}
