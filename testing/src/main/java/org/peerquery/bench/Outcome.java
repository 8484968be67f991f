package org.peerquery.bench;

/** How one query ended. */
enum Outcome {
  COMPLETE,
  /** Right, and every unreached peer was down during the query or the 2 s before it. */
  PARTIAL,
  /** Right, but no outage explains an unreached peer. */
  UNEXPLAINED_PARTIAL,
  /** An error status, a failed connection or no response. */
  REFUSED,
  WRONG;

  boolean isSuccess() {
    return this == COMPLETE || this == PARTIAL;
  }
}
