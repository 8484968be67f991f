package org.peerquery.registry;

import org.jspecify.annotations.Nullable;

/**
 * What one process knows about the registry.
 *
 * @param highestVersion the highest version that this process has seen; it may be stale
 * @param leader the Raft leader, which only a voter knows
 */
public record RegistryStatus(long highestVersion, VoterState voterState, @Nullable String leader) {
  /** The state of this process's replica of the log. */
  public enum VoterState {
    /** The process holds no replica. */
    NONE,
    /** The replica is being compared with the others, or is catching up. */
    RECOVERING,
    FOLLOWER,
    LEADER
  }
}
