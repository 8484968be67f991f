package org.peerquery.registry.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Release;
import org.peerquery.registry.NetworkStatus;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Address;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/** The registry must tolerate the loss of any one site, unless the network's status warns. */
class SiteQuorumTest {
  private final List<Member> members = new ArrayList<>();

  @Test
  @ExpectedToFail("the warning needs a member at a third site")
  void statusWarnsOfVotersAtOnlyTwoSites() {
    addSite("north", 2, 2);
    addSite("south", 2, 1);

    assertThat(hasSiteWarning()).isTrue();
  }

  @Test
  void lossOfOneOfThreeEqualSitesLeavesAWriteQuorum() {
    addSite("north", 4, 2);
    addSite("south", 4, 2);
    addSite("west", 4, 1);

    assertThat(listVotersWithoutWriteQuorum("north")).isEmpty();
  }

  @Test
  @ExpectedToFail("one site holds over three of nine witnesses, and the warning ignores witnesses")
  void lossOfTheLargestSiteLeavesAWriteQuorumUnlessStatusWarns() {
    addSite("north", 8, 2);
    addSite("south", 2, 2);
    addSite("west", 2, 1);

    assertThat(hasSiteWarning() || listVotersWithoutWriteQuorum("north").isEmpty()).isTrue();
  }

  private void addSite(String site, int memberCount, int voterCount) {
    for (int index = 0; index < memberCount; index++) {
      members.add(
          new Member(
              site + index,
              new Address("127.0.0.1", 1),
              index < voterCount ? Set.of(Role.VOTER) : Set.of(),
              "",
              0,
              new Offer(Set.of(), "", "", site),
              Set.of(),
              Release.NUMBER));
    }
  }

  private boolean hasSiteWarning() {
    NetworkStatus status =
        new NetworkStatus(
            members.stream()
                .map(
                    member ->
                        new NetworkStatus.MemberStatus(
                            member,
                            NetworkStatus.Liveness.UP,
                            RegistryStatus.VoterState.NONE,
                            Duration.ZERO,
                            Release.VERSION,
                            false,
                            List.of()))
                .toList());
    return status.listWarnings().stream().anyMatch(warning -> warning.contains("site"));
  }

  /** Lists the voters outside {@code lostSite} whose marks have too few running holders. */
  private List<String> listVotersWithoutWriteQuorum(String lostSite) {
    Directory directory = new Directory(1, members);
    List<String> allNames = members.stream().map(Member::name).toList();
    List<String> runningNames =
        allNames.stream().filter(name -> !name.startsWith(lostSite)).toList();
    return runningNames.stream()
        .filter(directory::hasVoter)
        .filter(
            voter -> {
              WitnessGroup group = new WitnessSelector(directory, voter).selectGroup(allNames);
              return !group.hasWitnessQuorum(runningNames)
                  && !group.hasFallbackQuorum(runningNames)
                  && !group.hasReserveQuorum(runningNames);
            })
        .toList();
  }
}
