package org.peerquery.dispatch;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;

/** A subquery and the peer that evaluates it. */
record Target(String peer, EncodedSubquery subquery) {

  // The generated methods go through method handles, which are slow without the C2 compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Target target
        && subquery.equals(target.subquery)
        && peer.equals(target.peer);
  }

  @Override
  public int hashCode() {
    return 31 * peer.hashCode() + subquery.hashCode();
  }
}
