package org.peerquery.coordinate;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;

/**
 * Chooses the member that runs queries while all coordinators are down.
 *
 * <p>All asking peers choose the same one, so that only one process loads the parser, compiles the
 * graph and plans each query shape. See journal/coordinator-choice.md.
 */
final class StandIns {
  /** Up to this many members, compiling the graph takes about a second. */
  private static final int MAX_NETWORK_SIZE = 64;

  /** A voter already holds the graph. */
  private static final Comparator<Member> PREFERENCE =
      Comparator.comparing((Member member) -> member.hasRole(Role.VOTER))
          .thenComparing(member -> !member.address().usesGateways())
          .thenComparing(Member::name);

  private StandIns() {}

  /** In a larger network only a voter stands in, once it confirms a {@link CoordinatorOutage}. */
  static boolean isSmallNetwork(AddressBook addressBook) {
    return addressBook.listMembers().size() <= MAX_NETWORK_SIZE;
  }

  static @Nullable String chooseStandIn(AddressBook addressBook, Predicate<String> isEligible) {
    boolean isSmall = isSmallNetwork(addressBook);
    List<Member> candidates =
        Releases.listCurrentMembers(addressBook.listMembers()).stream()
            .filter(member -> !member.hasRole(Role.COORDINATOR))
            .sorted(PREFERENCE.reversed())
            .toList();
    return Stream.concat(
            candidates.stream()
                .filter(member -> member.hasRole(Role.VOTER))
                .limit(Math.max(isSmall ? 0 : 1, countSpareVoters(addressBook))),
            candidates.stream().filter(member -> isSmall && !member.hasRole(Role.VOTER)))
        .map(Member::name)
        .filter(isEligible)
        .findFirst()
        .orElse(null);
  }

  /** Returns how many voters the load of standing in may end without costing their majority. */
  private static long countSpareVoters(AddressBook addressBook) {
    return (addressBook.listMembers().stream().filter(member -> member.hasRole(Role.VOTER)).count()
            - 1)
        / 2;
  }
}
