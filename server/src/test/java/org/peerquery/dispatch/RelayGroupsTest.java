package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

class RelayGroupsTest {
  private static final int RELAY_COUNT = 28;

  private final List<Member> members =
      IntStream.range(0, 800)
          .mapToObj(
              index ->
                  new Member(
                      "archive" + index,
                      "localhost",
                      index,
                      index < RELAY_COUNT ? Set.of(Role.RELAY) : Set.of(),
                      ""))
          .sorted(Comparator.comparing(Member::name))
          .toList();
  private final RelayGroups groups = new RelayGroups(members);

  @Test
  void relayBelowTheMinimumReleaseIsAnOrdinaryPeer() {
    RelayGroups mixed =
        new RelayGroups(
            List.of(
                new Member("bonn", "localhost", 1, Set.of(Role.VOTER, Role.RELAY), ""),
                new Member("jena", "localhost", 2, Set.of(Role.RELAY), "")
                    .replaceReleaseNumber(0)));

    assertThat(mixed.getRelays()).containsExactly("bonn");
    assertThat(mixed.listServedPeers("bonn")).containsExactlyInAnyOrder("bonn", "jena");
  }

  @Test
  void groupsAreBalancedAndContainTheirRelay() {
    assertThat(
            members.stream()
                .collect(
                    Collectors.groupingBy(
                        member -> findRelay(groups, member.name()), Collectors.counting()))
                .values())
        .hasSize(RELAY_COUNT)
        .allMatch(size -> size >= 15 && size <= 33);
    assertThat(groups.getRelays()).allMatch(relay -> findRelay(groups, relay).equals(relay));
  }

  @Test
  void leaveMovesFewPeers() {
    for (Member departed : members.subList(0, 50)) {
      List<Member> remaining = members.stream().filter(member -> !member.equals(departed)).toList();
      RelayGroups changed = new RelayGroups(remaining);
      assertThat(remaining)
          .filteredOn(
              member -> !findRelay(groups, member.name()).equals(findRelay(changed, member.name())))
          .hasSizeLessThanOrEqualTo(departed.hasRole(Role.RELAY) ? 80 : 6);
    }
  }

  @Test
  void groupOfAFailedRelaySpreadsOverRelaysThatAreAlreadyConnected() {
    String failedRelay = groups.getRelays().getFirst();
    BitSet excluded = new BitSet();
    excluded.set(0);
    Set<String> substitutes = new HashSet<>();
    for (Member member : members) {
      if (findRelay(groups, member.name()).equals(failedRelay)
          && !member.name().equals(failedRelay)) {
        String substitute = groups.getRelays().get(groups.selectRelay(member.name(), excluded));
        assertThat(groups.listServedPeers(substitute)).contains(member.name());
        substitutes.add(substitute);
      }
    }
    assertThat(substitutes).hasSizeGreaterThan(8).doesNotContain(failedRelay);
    assertThat(groups.selectRelay(failedRelay, excluded))
        .as("the direct route")
        .isEqualTo(RELAY_COUNT);
  }

  private static String findRelay(RelayGroups routes, String peer) {
    return routes.getRelays().get(routes.selectRelay(peer, new BitSet()));
  }
}
