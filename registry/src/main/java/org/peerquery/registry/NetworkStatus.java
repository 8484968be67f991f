package org.peerquery.registry;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;
import org.peerquery.transport.Sites;

/**
 * The health of the whole network, as the voters that answered know it.
 *
 * @param members sorted by name
 */
public record NetworkStatus(List<MemberStatus> members) {
  /** {@code UNKNOWN} means that no voter answered. */
  public enum Liveness {
    UP,
    DOWN,
    UNKNOWN
  }

  /**
   * The health of one member.
   *
   * @param voterState {@code NONE} unless it is a voter that answered
   * @param lastContactAge null if it has contacted none of the running voters
   * @param release empty if unknown
   * @param lacksSnapshot whether it is up, and its last poll reported that it lacks its snapshot
   * @param problems the broken and suspended mappings into it
   */
  public record MemberStatus(
      Member member,
      Liveness liveness,
      RegistryStatus.VoterState voterState,
      @Nullable Duration lastContactAge,
      String release,
      boolean lacksSnapshot,
      List<MappingProblem> problems) {
    public List<Role> listUnapprovedRoles() {
      return member.offer().roles().stream()
          .filter(role -> !member.approvedRoles().contains(role) && !member.hasRole(role))
          .toList();
    }
  }

  /** Returns null unless {@code members} have fewer voters than they should. */
  public static @Nullable String findVoterShortage(List<Member> members) {
    long voterCount = members.stream().filter(member -> member.hasRole(Role.VOTER)).count();
    int targetCount = RoleTargets.getTargetCount(Role.VOTER, members.size());
    return voterCount >= targetCount
        ? null
        : "the network of %d members has %d of %d voters, so the loss of %d stops all queries; approve volunteers with 'peerquery peer role approve voter NAME'"
            .formatted(members.size(), voterCount, targetCount, (voterCount + 1) / 2);
  }

  public long countHolders(Role role) {
    return members.stream().filter(status -> status.member.hasRole(role)).count();
  }

  public long countLiveHolders(Role role) {
    return members.stream()
        .filter(
            status ->
                status.member.hasRole(role)
                    && status.liveness == Liveness.UP
                    && (role != Role.VOTER
                        || status.voterState != RegistryStatus.VoterState.RECOVERING))
        .count();
  }

  /** Two relays or coordinators tolerate a failure. More add only capacity. */
  public int getMinimumCount(Role role) {
    int targetCount = RoleTargets.getTargetCount(role, members.size());
    return role == Role.VOTER ? targetCount : Math.min(2, targetCount);
  }

  /** Describes all that needs an administrator, the most urgent first. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (2 * countLiveHolders(Role.VOTER) <= countHolders(Role.VOTER)) {
      long runningCount =
          members.stream()
              .filter(status -> status.member.hasRole(Role.VOTER) && status.liveness == Liveness.UP)
              .count();
      warnings.add(
          "%d of %d voters are live, which is no majority, so queries and changes fail; start the others"
                  .formatted(countLiveHolders(Role.VOTER), countHolders(Role.VOTER))
              + (2 * runningCount > countHolders(Role.VOTER)
                  ? ". %d run, so if the absent members are lost, run 'peerquery peer resume' at a voter"
                      .formatted(runningCount)
                  : ""));
    }
    Optional.ofNullable(findVoterShortage(members.stream().map(MemberStatus::member).toList()))
        .ifPresent(warnings::add);
    boolean isKnown = members.stream().noneMatch(status -> status.liveness == Liveness.UNKNOWN);
    for (Role role : List.of(Role.COORDINATOR, Role.RELAY)) {
      if (isKnown && countLiveHolders(role) < getMinimumCount(role)) {
        warnings.add(
            "the network needs %d live %ss and has %d; approve volunteers with 'peerquery peer role approve %s NAME'"
                .formatted(
                    getMinimumCount(role),
                    role.getWireName(),
                    countLiveHolders(role),
                    role.getWireName()));
      }
    }
    addSiteWarning(warnings, Role.VOTER, (countHolders(Role.VOTER) + 1) / 2, 3);
    addSiteWarning(warnings, Role.COORDINATOR, countHolders(Role.COORDINATOR), 2);
    addWarning(
        warnings,
        "members that are down",
        members.stream()
            .filter(status -> status.liveness == Liveness.DOWN)
            .map(status -> status.member.name()));
    int minimumRelease = Releases.getMinimum(members.stream().map(MemberStatus::member).toList());
    addWarning(
        warnings,
        "members below the minimum release number %d, which need an upgrade"
            .formatted(minimumRelease),
        members.stream()
            .map(MemberStatus::member)
            .filter(member -> member.releaseNumber() < minimumRelease)
            .map(Member::name));
    addWarning(
        warnings,
        "members without their snapshot",
        members.stream().filter(MemberStatus::lacksSnapshot).map(status -> status.member.name()));
    addWarning(
        warnings,
        "broken mappings",
        members.stream()
            .flatMap(status -> status.problems.stream())
            .filter(problem -> problem.state() == MappingProblem.State.BROKEN)
            .map(MappingProblem::mapping));
    return warnings;
  }

  /**
   * Warns of a site with {@code criticalCount} holders, if the network has the {@code minSiteCount}
   * sites and holders to avoid that.
   */
  private void addSiteWarning(
      List<String> warnings, Role role, long criticalCount, int minSiteCount) {
    List<Member> all = members.stream().map(MemberStatus::member).toList();
    List<Member> holders = all.stream().filter(member -> member.hasRole(role)).toList();
    if (Math.min(holders.size(), Sites.countSites(all)) >= minSiteCount) {
      holders.stream()
          .filter(holder -> Sites.countColocated(holders, holder) >= criticalCount)
          .findFirst()
          .ifPresent(
              holder ->
                  warnings.add(
                      "site '%s' has %d of %d %ss, so its loss stops queries; approve volunteers at other sites"
                          .formatted(
                              holder.offer().site(),
                              Sites.countColocated(holders, holder),
                              holders.size(),
                              role.getWireName())));
    }
  }

  private static void addWarning(List<String> warnings, String label, Stream<String> names) {
    String list = names.collect(Collectors.joining(", "));
    if (!list.isEmpty()) {
      warnings.add(label + ": " + list);
    }
  }
}
