package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Release;
import org.peerquery.registry.NetworkStatus;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

class VolunteerTest {
  private static final Offer OFFER =
      new Offer(Set.of(Role.VOTER, Role.COORDINATOR), "it@example.org", "Stadtarchiv Görlitz", "");

  @TempDir Path directory;

  @BeforeEach
  void shortenReplacementDelay() {
    System.setProperty(RoleKeeper.DELAY_PROPERTY, "4");
  }

  @AfterEach
  void restoreReplacementDelay() {
    System.clearProperty(RoleKeeper.DELAY_PROPERTY);
  }

  @Test
  void growsToFiveVotersAndReplacesTheFounderWithoutLosingAChange() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "b c d e f g")) {
      network.startNodes("a b c d e f g");
      network.getNode("g").publishOffer(OFFER, createDeadline()).join();
      approveVolunteers(network, Role.VOTER, "b c d e f");
      List<Long> versions = new ArrayList<>();
      editUntilVotersAre(network, versions, voters -> voters.size() == 5);
      network.stopNodes("a");
      editUntilVotersAre(network, versions, Set.of("b", "c", "d", "e", "f")::equals);

      network.stopNodes("b c");
      assertThat(network.confirmVersion("g")).isGreaterThanOrEqualTo(versions.getLast());
      for (int index = 0; index < versions.size(); index++) {
        assertThat(
                network
                    .getNode("g")
                    .getMapping("a_to_g", OptionalLong.of(versions.get(index)), createDeadline())
                    .join()
                    .sql())
            .endsWith("-- " + index);
      }
    }
  }

  @Test
  void replacesALeaderThatWithdrawsItsOffer() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "b g")) {
      network.startNodes("a b g");
      approveVolunteers(network, Role.VOTER, "a b");
      network.getNode("a").publishOffer(Offer.NONE, createDeadline()).join();
      editUntilVotersAre(network, new ArrayList<>(), Set.of("b")::equals);
      assertThat(network.getNode("b").getAddressBook().findMember("a").approvedRoles())
          .containsExactly(Role.VOTER);
    }
  }

  @Test
  void replacesALostCoordinatorAndKeepsARevocation() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "b c d")) {
      network.startNodes("a b c d");
      approveVolunteers(network, Role.COORDINATOR, "b c");
      awaitCoordinators(network, "b", "c");
      approveVolunteers(network, Role.COORDINATOR, "d");
      network.stopNodes("b");
      awaitCoordinators(network, "c", "d");

      network.startNodes("b");
      network.getNode("a").setRole("c", Role.COORDINATOR, false, createDeadline()).join();
      awaitCoordinators(network, "b", "d");
      assertThat(network.getNode("a").getAddressBook().findMember("c").approvedRoles()).isEmpty();
    }
  }

  @Test
  void movesAVoterToASiteWithoutOne() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a b c", "d g")) {
      network.startNodes("a b c d g");
      for (String name : List.of("c", "b", "a", "d")) {
        String site = name.equals("d") ? "south" : name.equals("c") ? "west" : "north";
        network
            .getNode(name)
            .publishOffer(new Offer(Set.of(Role.VOTER), "", "", site), createDeadline())
            .join();
      }
      for (String name : List.of("b", "d")) {
        network.getNode("a").approveRole(name, Role.VOTER, createDeadline()).join();
      }
      editUntilVotersAre(network, new ArrayList<>(), Set.of("a", "c", "d")::equals);
    }
  }

  @Test
  void refusesAnApprovalWithoutAnOfferOrAVoter() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "b")) {
      network.startNodes("a b");
      RegistryNode volunteer = network.getNode("b");
      volunteer.publishOffer(OFFER, createDeadline()).join();
      assertFails(volunteer.approveRole("b", Role.VOTER, createDeadline()), ErrorCode.FORBIDDEN);
      assertFails(
          network.getNode("a").approveRole("b", Role.RELAY, createDeadline()),
          ErrorCode.INVALID_REQUEST);
      assertFails(
          volunteer.publishOffer(new Offer(Set.of(), "two\nlines", "", ""), createDeadline()),
          ErrorCode.INVALID_REQUEST);
    }
  }

  @Test
  void reportsTheMembersWithoutAMajority() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a b c", "d e")) {
      network.startNodes("a b c d");
      RegistryNode member = network.getNode("d");
      member.publishOffer(OFFER, createDeadline()).join();
      member.getAddressBook().refreshMembers().join();
      waitUntil(
          "only e is down",
          () ->
              member
                  .readNetworkStatus()
                  .join()
                  .listWarnings()
                  .contains("members that are down: e"));
      NetworkStatus.MemberStatus own = member.readNetworkStatus().join().members().get(3);
      assertThat(own.release()).isEqualTo(Release.VERSION);
      assertThat(own.member().offer()).isEqualTo(OFFER);
      assertThat(own.listUnapprovedRoles()).hasSameElementsAs(OFFER.roles());

      network.stopNodes("a b");
      assertThat(member.readNetworkStatus().join().listWarnings().getFirst())
          .startsWith("1 of 3 voters are live");
      network.stopNodes("c");
      assertThat(member.readNetworkStatus().join().members().getLast().liveness())
          .isEqualTo(NetworkStatus.Liveness.UNKNOWN);
    }
  }

  private static void approveVolunteers(RegistryNetwork network, Role role, String names) {
    for (String name : names.split(" ", -1)) {
      network.getNode(name).publishOffer(OFFER, createDeadline()).join();
      network.getNode("a").approveRole(name, role, createDeadline()).join();
    }
  }

  private static void editUntilVotersAre(
      RegistryNetwork network, List<Long> versions, Predicate<Set<String>> condition) {
    waitUntil(
        "the expected voters vote",
        () -> {
          versions.add(network.putEdit("a", "g", versions.size()));
          List<String> voters = network.listVoters("g");
          return condition.test(Set.copyOf(voters))
              && condition.test(
                  Set.copyOf(
                      network.readStatus("g", voters.getLast()).join().configuration().voters()));
        });
  }

  private static void awaitCoordinators(RegistryNetwork network, String... names) {
    waitUntil(
        "the coordinators are " + List.of(names),
        () ->
            network.getNode("a").getAddressBook().listMembers().stream()
                .filter(member -> member.hasRole(Role.COORDINATOR))
                .map(Member::name)
                .toList()
                .equals(List.of(names)));
  }
}
