package org.peerquery.transport;

import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Who answers at this member's address.
 *
 * @param problem the cause and the remedy; empty if {@code state} is {@code REACHABLE}
 * @param hasPrecedence whether this process had the member's address before the duplicate did
 */
public record Reachability(State state, String problem, boolean hasPrecedence) {
  public Reachability(State state, String problem) {
    this(state, problem, false);
  }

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
