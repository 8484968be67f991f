package org.peerquery.registry;

/** A mapping into this member that needs its administrator. */
public record MappingProblem(String mapping, State state, String detail) {
  public enum State {
    /** An administrator took it out of the graph. */
    SUSPENDED,
    /** Some or all of its rules no longer fit a layout. */
    BROKEN,
    /** It is part of the conflict for which another member's change was refused. */
    SUSPECTED
  }
}
