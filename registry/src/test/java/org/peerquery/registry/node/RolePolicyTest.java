package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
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
            .mapToObj(index -> createMember(index, states.charAt(index), role))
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
    assertThat(change == null ? "none" : (change.granted() ? "grant " : "revoke ") + change.peer())
        .isEqualTo(expected);
  }

  private static Member createMember(int index, char state, Role role) {
    Function<String, Set<Role>> selectRole =
        states -> states.indexOf(state) >= 0 ? Set.of(role) : Set.of();
    return new Member(String.valueOf(index), "localhost", 1, Set.of(), "key")
        .replaceRoles(selectRole.apply("HVLWPQRG"), selectRole.apply("VWPQc"))
        .replaceOffer(new Offer(selectRole.apply("VPQc"), "", ""));
  }

  private static List<String> listNames(String states, String selectedStates) {
    return IntStream.range(0, states.length())
        .filter(index -> selectedStates.indexOf(states.charAt(index)) >= 0)
        .mapToObj(String::valueOf)
        .toList();
  }
}
