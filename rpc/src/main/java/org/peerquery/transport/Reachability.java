package org.peerquery.transport;

import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Who answers at this member's address.
 *
 * @param problem the cause and the remedy; empty if {@code state} is {@code REACHABLE}
 */
public record Reachability(State state, String problem) {
  public enum State {
    /** This process answers. */
    REACHABLE,
    UNREACHABLE,
    /** Another process with this member's key answers. */
    DUPLICATE,
    /** No other member could be asked. */
    UNKNOWN
  }

  public boolean hasProblem() {
    return state == State.UNREACHABLE || state == State.DUPLICATE;
  }

  public void checkNotDuplicate() {
    if (state == State.DUPLICATE) {
      throw new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, problem);
    }
  }
}
