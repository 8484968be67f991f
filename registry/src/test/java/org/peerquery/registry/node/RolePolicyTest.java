package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

class RolePolicyTest {
  /**
   * One letter describes each member. H holds the role by a grant, V as a volunteer, L is lost, R
   * is lost and replaced, W has withdrawn its offer, P does not vote yet, Q is lost before it
   * voted, G likewise after a grant. c is a candidate, and a dot any other member.
   */
  @ParameterizedTest
  @CsvSource({
    "VOTER, Hc.., none",
    "VOTER, Hcc, grant 1",
    "VOTER, HVc, grant 2",
    "VOTER, HVVc, none",
    "VOTER, HVVcc, grant 3",
    "VOTER, HVVVVc, none",
    "VOTER, LLVVV, none",
    "VOTER, WVVVV, none",
    "VOTER, LVVVVc, grant 5",
    "VOTER, LVVVVV, revoke 0",
    "VOTER, LVVc, grant 3",
    "VOTER, LVVV, revoke 0",
    "VOTER, WLVVVV, revoke 1",
    "VOTER, HHHHHHVc, none",
    "VOTER, LHHHHHHc, none",
    "VOTER, LVVVVP, grant 5",
    "VOTER, LVVVVQ, revoke 5",
    "VOTER, W., none",
    "VOTER, VVVVVG, revoke 5",
    "COORDINATOR, ccc, none",
    "COORDINATOR, Vcc., grant 1",
    "COORDINATOR, LV.., none",
    "COORDINATOR, LVc., grant 2",
    "COORDINATOR, RVV., revoke 0",
    "COORDINATOR, LVV., none",
    "COORDINATOR, WVV., revoke 0",
    "RELAY, cccc, none",
    "RELAY, VVVVc..................., grant 4",
    "RELAY, VVVVVc.................., none"
  })
  void choosesTheNextChange(Role role, String states, String expected) {
    List<Member> members =
        IntStream.range(0, states.length())
            .mapToObj(index -> createMember(index, states.charAt(index), role, ""))
            .toList();
    ChangeCommand.SetRole change =
        new RolePolicy(
                new Directory(7, members),
                role,
                Set.copyOf(listNames(states, "LQRG")),
                Set.copyOf(listNames(states, "R")),
                Set.copyOf(listNames(states, "PQG")),
                listNames(states, "c"))
            .chooseChange();
    assertThat(formatChange(change)).isEqualTo(expected);
  }

  /** The second text has the site of each member, or a dot for none. */
  @ParameterizedTest
  @CsvSource({
    "VOTER, VVVVVc, aaabbc, grant 5",
    "VOTER, VVVVVV, aaabbc, revoke 0",
    "VOTER, VVVVVc, aabbcc, none",
    "VOTER, VVVVVV, aabbcc, none",
    "VOTER, VVVVVc, aaabbb, none",
    "VOTER, VVVVVc, aaabb., none",
    "VOTER, HHHVVc, aaabcd, none",
    "VOTER, HHVVVV, aaabcd, revoke 2",
    "VOTER, VVVLVc, aaabbc, none",
    "VOTER, VVVVVV, ......, none",
    "COORDINATOR, VVcc, aaab, grant 3",
    "COORDINATOR, VVcV, aaab, revoke 0",
    "COORDINATOR, VcVc, aabb, none"
  })
  void movesVolunteersToSitesWithFewerHolders(
      Role role, String states, String sites, String expected) {
    List<Member> members =
        IntStream.range(0, states.length())
            .mapToObj(
                index ->
                    createMember(
                        index,
                        states.charAt(index),
                        role,
                        sites.substring(index, index + 1).replace(".", "")))
            .toList();
    RolePolicy policy =
        new RolePolicy(
            new Directory(7, members),
            role,
            Set.copyOf(listNames(states, "L")),
            Set.of(),
            Set.of(),
            listNames(states, "c"));
    assertThat(formatChange(policy.chooseMove())).isEqualTo(expected);
  }

  private static String formatChange(ChangeCommand.@Nullable SetRole change) {
    return change == null ? "none" : (change.granted() ? "grant " : "revoke ") + change.peer();
  }

  private static Member createMember(int index, char state, Role role, String site) {
    Function<String, Set<Role>> selectRole =
        states -> states.indexOf(state) >= 0 ? Set.of(role) : Set.of();
    return new Member(String.valueOf(index), "localhost", 1, Set.of(), "key")
        .replaceRoles(selectRole.apply("HVLWPQRG"), selectRole.apply("VWPQc"))
        .replaceOffer(new Offer(selectRole.apply("VPQc"), "", "", site));
  }

  private static List<String> listNames(String states, String selectedStates) {
    return IntStream.range(0, states.length())
        .filter(index -> selectedStates.indexOf(states.charAt(index)) >= 0)
        .mapToObj(String::valueOf)
        .toList();
  }
}
