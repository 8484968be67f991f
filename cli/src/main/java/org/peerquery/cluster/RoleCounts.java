package org.peerquery.cluster;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.RoleTargets;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Sites;

/** The number of members that get each role. A null count is chosen by the size of the network. */
public record RoleCounts(
    @Nullable Integer voters, @Nullable Integer relays, @Nullable Integer coordinators) {
  public static final RoleCounts AUTOMATIC = new RoleCounts(null, null, null);

  /**
   * On a shared host, further coordinators add no capacity. Each compiles the same code, and
   * repeats the others' plans and fetches; see journal/first-engine-runs.md.
   */
  private static final int CORES_PER_COORDINATOR = 16;

  /** A relay sends and evaluates on one thread; see journal/tail-latency.md. */
  private static final int CORES_PER_RELAY = 4;

  /**
   * Each relay costs every query two more messages, and each further JVM compiles the query path
   * again; see journal/postgres-fdw.md.
   */
  private static final int MEMBERS_PER_ROLE_HOLDER = 50;

  /** Leaves spare capacity even if each host has one core; see journal/real-machines.md. */
  private static final int HOSTS_PER_COORDINATOR = 10;

  /**
   * Returns the roles by member index. Each role takes the sites in turn, and otherwise the next
   * consecutive members, which lie on different hosts.
   */
  List<Set<Role>> assignRoles(List<Member> members, int hostCount) {
    int memberCount = members.size();
    int groupCount = computeCount(Role.RELAY, CORES_PER_RELAY, memberCount, hostCount);
    int coordinatorCount =
        Math.max(
            computeCount(Role.COORDINATOR, CORES_PER_COORDINATOR, memberCount, hostCount),
            Math.min(hostCount, memberCount) / HOSTS_PER_COORDINATOR);
    int oddCount = RoleTargets.getTargetCount(Role.VOTER, memberCount);
    List<Set<Role>> roles =
        Stream.<Set<Role>>generate(() -> EnumSet.noneOf(Role.class)).limit(memberCount).toList();
    List<Member> candidates = new ArrayList<>(members);
    for (Role role : List.of(Role.VOTER, Role.RELAY, Role.COORDINATOR)) {
      int count =
          switch (role) {
            case VOTER -> Objects.requireNonNullElse(voters, oddCount);
            case RELAY -> Objects.requireNonNullElse(relays, groupCount);
            case COORDINATOR -> Objects.requireNonNullElse(coordinators, coordinatorCount);
          };
      int minimum = role == Role.VOTER ? 1 : 0;
      if (count < minimum || count > memberCount) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "--"
                + role.name().toLowerCase(Locale.ROOT)
                + "s is "
                + count
                + "; it must lie between "
                + minimum
                + " and the peer count, "
                + memberCount);
      }
      List<Member> holders = Sites.spreadMembers(candidates, List.of()).subList(0, count);
      holders.forEach(holder -> roles.get(members.indexOf(holder)).add(role));
      candidates.removeAll(holders);
      candidates.addAll(holders);
    }
    return roles;
  }

  private static int computeCount(Role role, int coresPerHolder, int memberCount, int hostCount) {
    int maxCountOnSharedHosts =
        Math.min(
            hostCount * Parallel.CORE_COUNT / coresPerHolder,
            memberCount / MEMBERS_PER_ROLE_HOLDER);
    int maxCount = Math.max(2, Math.max(hostCount / 2, maxCountOnSharedHosts));
    return Math.min(maxCount, RoleTargets.getTargetCount(role, memberCount));
  }
}
