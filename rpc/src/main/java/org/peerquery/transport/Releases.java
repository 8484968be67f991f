package org.peerquery.transport;

import java.util.List;

/** Compares the release numbers that the member directory records. See docs/wire-format.md. */
public final class Releases {
  private Releases() {}

  /** Returns the network's minimum release, which is the lowest release number of a voter. */
  public static int getMinimum(List<Member> members) {
    return members.stream()
        .filter(member -> member.hasRole(Role.VOTER))
        .mapToInt(Member::releaseNumber)
        .min()
        .orElse(0);
  }

  /** Returns whether every member runs {@code releaseNumber} or a later release. */
  public static boolean isOnAllMembers(List<Member> members, int releaseNumber) {
    return members.stream().allMatch(member -> member.releaseNumber() >= releaseNumber);
  }

  /** Lists the members that are not below the network's minimum release. */
  public static List<Member> listCurrentMembers(List<Member> members) {
    int minimum = getMinimum(members);
    return members.stream().filter(member -> member.releaseNumber() >= minimum).toList();
  }

  /**
   * Lists the holders of {@code role} that are used in it. Those below the minimum release are not,
   * unless the network would otherwise have no coordinator.
   */
  public static List<String> listActiveHolders(List<Member> members, Role role) {
    List<String> currentHolders = listHolders(listCurrentMembers(members), role);
    return currentHolders.isEmpty() && role == Role.COORDINATOR
        ? listHolders(members, role)
        : currentHolders;
  }

  private static List<String> listHolders(List<Member> members, Role role) {
    return members.stream().filter(member -> member.hasRole(role)).map(Member::name).toList();
  }
}
