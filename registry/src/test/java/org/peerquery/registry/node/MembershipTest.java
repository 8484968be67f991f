package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.OpenInvitation;
import org.peerquery.registry.Registry;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.security.Identity;
import org.peerquery.transport.Address;
import org.peerquery.transport.Role;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void admitsOneKeyForEachInvitation() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "bonn").startNodes("voter bonn")) {
      Registry bonn = network.getNode("bonn");
      assertFails(
          bonn.invitePeer("voter", false, List.of(), createDeadline()), ErrorCode.NAME_TAKEN);
      String invitation = bonn.invitePeer("jena", false, List.of(), createDeadline()).join();
      Identity identity = Identity.generateIdentity("jena");

      assertThatThrownBy(() -> network.joinPeer(invitation, Identity.generateIdentity("halle")))
          .hasMessageContaining("not for peer 'halle'");
      assertThatThrownBy(() -> network.joinPeer(invitation.substring(0, 100), identity))
          .hasMessageContaining("copy the whole output");
      network.joinPeer(
          "\uFEFF" + invitation.substring(0, 70) + "\r\n" + invitation.substring(70) + "\r\n",
          identity);
      assertThatThrownBy(() -> network.joinPeer(invitation, Identity.generateIdentity("jena")))
          .hasMessageContaining("used");

      network
          .startNodes("jena")
          .getNode("jena")
          .publishLayout(RegistryNetwork.LAYOUT, createDeadline())
          .join();
      network.putEdit("bonn", "jena", 0);
      assertThat(bonn.getCurrentGraph(createDeadline()).join().mappings())
          .containsOnlyKeys("bonn_to_jena");
      assertThat(Files.readString(network.resolveLog("voter"), StandardCharsets.ISO_8859_1))
          .contains("bonn_to_jena")
          .doesNotContain(Invitation.parseInvitation(invitation).secret());
    }
  }

  @Test
  void locksOutDepartedMemberAndVoidsItsInvitations() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter bonn jena")) {
      Registry jena = network.getNode("jena");
      network.putEdit("bonn", "jena", 0);
      network.putEdit("jena", "bonn", 0);
      String invitation = jena.invitePeer("halle", false, List.of(), createDeadline()).join();
      assertFails(jena.removePeer("bonn", createDeadline()), ErrorCode.FORBIDDEN);
      assertFails(
          jena.setRole("jena", Role.COORDINATOR, true, createDeadline()), ErrorCode.FORBIDDEN);

      long version = jena.removePeer("jena", createDeadline()).join().version();

      assertThat(network.getNode("bonn").listNetwork(NO_VERSION, createDeadline()).join())
          .isEqualTo(new NetworkListing(version, List.of("bonn", "voter"), List.of()));
      waitUntil(
          "bonn has learned of it",
          () -> network.getNode("bonn").getAddressBook().findMember("jena") == null);
      assertFails(
          jena.publishLayout(RegistryNetwork.LAYOUT, createDeadline()), ErrorCode.FORBIDDEN);
      assertThatThrownBy(() -> network.joinPeer(invitation, Identity.generateIdentity("halle")))
          .hasMessageContaining("ask a member");
      assertThat(network.getNode("voter").removePeer("bonn", createDeadline()).join().version())
          .isEqualTo(version + 1);
      assertFails(
          network.getNode("voter").removePeer("voter", createDeadline()),
          ErrorCode.INVALID_REQUEST);
    }
  }

  @Test
  void onlyAuthorAndVotersSeeAndRevokeInvitation() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter bonn jena")) {
      Registry bonn = network.getNode("bonn");
      Registry jena = network.getNode("jena");
      Registry voter = network.getNode("voter");
      String invitation = jena.invitePeer("halle", false, List.of(), createDeadline()).join();
      jena.invitePeer("ulm", false, List.of(), createDeadline()).join();
      List<OpenInvitation> invitations = jena.listInvitations(createDeadline()).join();
      assertThat(invitations).extracting(OpenInvitation::peer).containsExactly("halle", "ulm");
      assertThat(voter.listInvitations(createDeadline()).join()).isEqualTo(invitations);
      assertThat(bonn.listInvitations(createDeadline()).join()).isEmpty();
      assertFails(
          bonn.revokeInvitation(invitations.getFirst().id(), createDeadline()),
          ErrorCode.NOT_FOUND);

      jena.revokeInvitation(invitations.getFirst().id(), createDeadline()).join();
      voter.revokeInvitation(invitations.getLast().id(), createDeadline()).join();
      assertThat(jena.listInvitations(createDeadline()).join()).isEmpty();
      assertThatThrownBy(() -> network.joinPeer(invitation, Identity.generateIdentity("halle")))
          .hasMessageContaining("revoked");
    }
  }

  @Test
  void rejoinsUnderItsNameWithNewKey() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      network.putEdit("a", "jena", 0);
      String lostVoter = network.awaitLeader().equals("c") ? "b" : "c";
      network.stopNodes(lostVoter);
      Files.move(network.resolveState(lostVoter), directory.resolve("lost"));

      assertFails(
          network.getNode("jena").invitePeer(lostVoter, true, List.of(), createDeadline()),
          ErrorCode.FORBIDDEN);
      long version =
          network.joinPeer(
              network.getNode("a").invitePeer(lostVoter, true, List.of(), createDeadline()).join(),
              Identity.generateIdentity(lostVoter));

      network.startNodes(lostVoter).awaitVersion(lostVoter, version);
      assertThat(network.getNode(lostVoter).getCurrentGraph(createDeadline()).join().mappings())
          .containsOnlyKeys("a_to_jena");
    }
  }

  @Test
  void replacesExistingKeyAndVoidsItsInvitations() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "jena").startNodes("voter jena")) {
      String guestInvitation =
          network.getNode("jena").invitePeer("halle", false, List.of(), createDeadline()).join();
      network.stopNodes("jena");
      Registry voter = network.getNode("voter");
      String invitation = voter.invitePeer("jena", true, List.of(), createDeadline()).join();
      Path keyFile = network.resolveKeyFile("jena");
      Identity oldIdentity = Identity.loadFile(keyFile);
      // A join with the old key and another secret must not cancel the replacement.
      network.joinPeer(guestInvitation, oldIdentity);

      int port = RegistryNetwork.findFreePort();
      for (int attempt = 0; attempt < 2; attempt++) {
        NetworkJoiner.joinWithKeyFile(
            invitation,
            keyFile,
            new Address(RegistryNetwork.HOST, port),
            null,
            network.resolveState("jena"));
        assertThat(voter.getAddressBook().findMember("jena").fingerprint())
            .isEqualTo(Identity.loadFile(keyFile).getFingerprint())
            .isNotEqualTo(oldIdentity.getFingerprint());
        // The next attempt sees a crash between the saved join and the replacement of the file.
        Files.move(keyFile, keyFile.resolveSibling("jena.pem.new"));
        oldIdentity.saveFile(keyFile);
      }
      assertThatThrownBy(
              () -> network.joinPeer(guestInvitation, Identity.generateIdentity("halle")))
          .hasMessageContaining("ask a member");
    }
  }

  @Test
  void refusesKeyReplacementInvitedByFormerVoter() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c")) {
      String follower = network.awaitLeader().equals("c") ? "b" : "c";
      String invitation =
          network.getNode(follower).invitePeer("jena", true, List.of(), createDeadline()).join();
      network.getNode(follower).setRole(follower, Role.VOTER, false, createDeadline()).join();

      assertThatThrownBy(() -> network.joinPeer(invitation, Identity.generateIdentity("jena")))
          .hasMessageContaining("revoked");
    }
  }

  @Test
  void replacesAllVotersWithoutStaleConfirmation() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "d e f reader absent")
            .startNodes("a b c d e f reader")) {
      AtomicLong acknowledgedVersion = new AtomicLong(network.putEdit("a", "reader", 0));
      AtomicBoolean finished = new AtomicBoolean();
      CompletableFuture<Integer> editCount =
          CompletableFuture.supplyAsync(
              () -> {
                int editIndex = 1;
                for (; !finished.get(); editIndex++) {
                  acknowledgedVersion.set(network.putEdit("a", "reader", editIndex));
                  assertThat(network.confirmVersion("reader"))
                      .isGreaterThanOrEqualTo(acknowledgedVersion.get());
                }
                return editIndex;
              },
              task -> Thread.ofPlatform().daemon().start(task));
      try {
        assertFails(
            network.getNode("a").setRole("absent", Role.VOTER, true, createDeadline()),
            ErrorCode.UNAVAILABLE);
        for (List<String> pair : List.of(List.of("a", "d"), List.of("b", "e"), List.of("c", "f"))) {
          Registry oldVoter = network.getNode(pair.getFirst());
          oldVoter.setRole(pair.getLast(), Role.VOTER, true, createDeadline()).join();
          oldVoter.setRole(pair.getFirst(), Role.VOTER, false, createDeadline()).join();
        }
      } finally {
        finished.set(true);
      }

      assertThat(editCount.join()).isGreaterThan(1);
      waitUntil("a has retired its log", () -> !Files.exists(network.resolveLog("a")));
      assertThat(network.resolveLog("a").resolveSibling("raft.log.retired")).exists();
      // This member still lists only the former voters.
      assertThat(network.startNodes("absent").confirmVersion("absent"))
          .isGreaterThanOrEqualTo(acknowledgedVersion.get());
      assertThat(network.listVoters("absent")).containsExactly("d", "e", "f");
      long version =
          network.getNode("d").setRole("a", Role.VOTER, true, createDeadline()).join().version();
      network.awaitVersion("a", version);
    }
  }

  @Test
  void replacesEachOfTwoVotersThatLeaveAtOnce() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c d e", "f g").startNodes("a b c d e f g")) {
      network.putEdit("a", "b", 0);
      Stream.of("d", "e")
          .map(name -> network.getNode(name).removePeer(name, Deadline.afterMillis(120_000)))
          .toList()
          .forEach(CompletableFuture::join);
      assertThat(network.listVoters("a")).containsExactly("a", "b", "c", "f", "g");
    }
  }

  @Test
  void removalOfAVoterWithoutAMajorityTriesNoReplacement() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "d").startNodes("a b c d")) {
      network.putEdit("a", "b", 0);
      network.stopNodes("b c");
      assertFails(
          network.getNode("a").removePeer("b", RemovalMode.KEEP, createDeadline()),
          ErrorCode.VERSION_UNCONFIRMED);
    }
  }

  @Test
  void handsOverBeforeOnlyVoterLeaves() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn jena").startNodes("founder bonn jena")) {
      network.putEdit("bonn", "jena", 0);
      long version =
          network.getNode("founder").removePeer("founder", createDeadline()).join().version();
      network.stopNodes("founder");

      assertThat(network.putEdit("bonn", "jena", 1)).isEqualTo(version + 1);
      assertThat(network.listVoters("jena")).containsExactly("bonn");
    }
  }

  @Test
  void keyInvitationStaysVoidWhenItsAuthorRegainsTheVoterRole() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c")) {
      String leader = network.awaitLeader();
      String author = leader.equals("c") ? "b" : "c";
      Registry registry = network.getNode(leader);
      String invitation =
          network.getNode(author).invitePeer("jena", true, List.of(), createDeadline()).join();
      network.getNode(author).invitePeer("halle", false, List.of(), createDeadline()).join();
      registry.setRole(author, Role.VOTER, false, createDeadline()).join();
      assertThat(registry.listInvitations(createDeadline()).join())
          .extracting(OpenInvitation::peer)
          .containsExactly("halle");
      waitUntil(author + " has retired its log", () -> !Files.exists(network.resolveLog(author)));
      registry.setRole(author, Role.VOTER, true, createDeadline()).join();
      assertThatThrownBy(() -> network.joinPeer(invitation, Identity.generateIdentity("jena")))
          .hasMessageContaining("revoked");
    }
  }

  @Test
  void refusedLeaveOfLastGatewayAddsNoVoter() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn jena").startNodes("founder bonn jena")) {
      long version =
          network
              .getNode("jena")
              .publishAddress(Address.ofGateways(List.of("founder")), null, createDeadline())
              .join()
              .version();
      assertFails(
          network.getNode("founder").removePeer("founder", createDeadline()),
          ErrorCode.SPLITS_NETWORK);
      assertThat(network.listVoters("founder")).containsExactly("founder");
      assertThat(network.confirmVersion("founder")).isEqualTo(version);
    }
  }

  @Test
  void repeatedLeaveSucceeds() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "jena").startNodes("voter jena")) {
      Registry jena = network.getNode("jena");
      long version = jena.removePeer("jena", createDeadline()).join().version();
      assertThat(jena.removePeer("jena", createDeadline()).join().version()).isEqualTo(version);
    }
  }

  @Test
  void invitationOutlastsTheRoleOfItsVoters() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn").startNodes("founder bonn")) {
      Registry founder = network.getNode("founder");
      String invitation = founder.invitePeer("jena", false, List.of(), createDeadline()).join();
      founder.setRole("bonn", Role.VOTER, true, createDeadline()).join();
      long version =
          founder.setRole("founder", Role.VOTER, false, createDeadline()).join().version();
      waitUntil("founder has retired its log", () -> !Files.exists(network.resolveLog("founder")));
      assertThat(network.joinPeer(invitation, Identity.generateIdentity("jena")))
          .isGreaterThan(version);
    }
  }

  @Test
  void repeatedLeaveOfAVoterCompletesTheGrantToItsReplacement() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c d e", "f").startNodes("a b c d e f")) {
      List.of("a", "b", "c", "d", "e").forEach(voter -> network.awaitVersion(voter, 1));
      network.putEdit("a", "b", 0);
      byte[] refusal = new ChangeReply.Refused(ErrorCode.FORBIDDEN, "interrupted").encodeReply();
      String leader = network.awaitLeader();
      ChangeSender sender =
          network.createSender(
              "a",
              _ ->
                  network.listVoters(leader).contains("f")
                      ? CompletableFuture.completedFuture(refusal)
                      : null);
      assertThatThrownBy(
              () ->
                  sender.sendChange(
                      new ChangeCommand.SetRole("f", Role.VOTER, true, OptionalLong.empty()),
                      createDeadline()))
          .hasMessage("interrupted");
      network.getNode("a").removePeer("a", RemovalMode.DELETE, createDeadline()).join();
      waitUntil(
          "five members vote",
          () ->
              Set.copyOf(network.readStatus("b", "b").join().configuration().voters())
                  .equals(Set.of("b", "c", "d", "e", "f")));
    }
  }

  @Test
  void removalThatTheLeaderRefusesRevokesItsReplacementVoter() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn").startNodes("founder bonn")) {
      byte[] refusal =
          new ChangeReply.Refused(ErrorCode.UNAVAILABLE, "the disk is full").encodeReply();
      ChangeSender sender =
          network.createSender(
              "founder",
              payload ->
                  ChangeRequest.decodeRequest(payload).command()
                          instanceof ChangeCommand.RemoveMember
                      ? CompletableFuture.completedFuture(refusal)
                      : null);
      MemberChanges changes =
          new MemberChanges(
              "founder",
              (MemberDirectory) network.getNode("founder").getAddressBook(),
              sender,
              null,
              _ -> new Configuration(0, List.of("founder")));
      assertThatThrownBy(() -> changes.removePeer("founder", RemovalMode.DELETE, createDeadline()))
          .hasMessage("the disk is full");
      assertThat(network.listVoters("founder")).containsExactly("founder");
    }
  }

  @Test
  @ExpectedToFail("an invitation lists the voters as contacts, but not its author")
  void invitationHasAContactBesidesTheOnlyVoter() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn").startNodes("founder bonn")) {
      String invitation =
          network.getNode("bonn").invitePeer("jena", false, List.of(), createDeadline()).join();

      // Once founder has left, a join reaches the network only through another contact.
      assertThat(Invitation.parseInvitation(invitation).members())
          .extracting(member -> member.name())
          .contains("bonn");
    }
  }
}
