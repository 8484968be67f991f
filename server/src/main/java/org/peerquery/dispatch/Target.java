package org.peerquery.dispatch;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/**
 * What a call asks of one peer.
 *
 * @param subquery null in a summary check, whose result is empty and has the id of the peer's
 *     current summary, or 0, as its state id
 * @param selection replaces that of the call
 * @param summaryId unless it is 0, a relay may reply with the result of an equal target, which the
 *     caller must confirm
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Target(
    String peer, @Nullable EncodedSubquery subquery, byte @Nullable [] selection, long summaryId) {
  static Target ofCheck(String peer) {
    return new Target(peer, null, null, 0);
  }

  static Target ofSubquery(String peer, EncodedSubquery subquery) {
    return new Target(peer, subquery, null, 0);
  }
}
