package org.peerquery.registry;

import org.peerquery.transport.Role;

/** How many members should hold each role, if every member has its own machine. */
public final class RoleTargets {
  /** The size at which a network keeps its Raft group, if it has that many members. */
  public static final int VOTER_COUNT = 5;

  /** Below this size, a peer's own fan-out is cheaper than the hop through a relay. */
  public static final int LARGE_NETWORK_SIZE = 24;

  /** From this size, two warm coordinators spare every other peer the start of its own planner. */
  private static final int MIN_COORDINATED_SIZE = 4;

  private RoleTargets() {}

  public static int getTargetCount(Role role, int memberCount) {
    int groupCount =
        memberCount < LARGE_NETWORK_SIZE ? 0 : (int) Math.round(Math.sqrt(memberCount));
    return switch (role) {
      // An even number of voters tolerates no more failures than the odd number below it.
      case VOTER -> Math.min(VOTER_COUNT, memberCount - (memberCount + 1) % 2);
      case RELAY -> groupCount;
      case COORDINATOR -> memberCount < MIN_COORDINATED_SIZE ? 0 : Math.max(2, groupCount);
    };
  }
}
