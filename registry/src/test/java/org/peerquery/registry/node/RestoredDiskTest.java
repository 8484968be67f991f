package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.LAYOUT;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.NetworkView;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.security.Identity;
import org.peerquery.transport.Role;

/** The members of a network without witnesses expose voters that were all restored. */
class RestoredDiskTest {
  @TempDir Path directory;
  private RegistryNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new RegistryNetwork(directory, "voter", "bonn jena");
    network.backUpState("voter");
    network.startNodes("voter jena");
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  @Test
  void restartedMemberRemembersAcknowledgedVersion() throws IOException {
    long version = network.putEdit("bonn", "jena", 0);
    network.stopNodes("voter jena");
    network.restoreState("voter");
    network.startNodes("jena voter").awaitOutage("jena", "peer 'jena' has seen version " + version);
  }

  @Test
  void restoredMemberFindsTheVoterThatHasMovedSinceItsBackup() throws IOException {
    network.stopNodes("voter jena");
    network.backUpState("jena");
    network.startNodes("jena").startAtNewAddress("voter").join();
    long version = network.awaitConfirmation("jena");
    network.stopNodes("jena");
    network.restoreState("jena");
    assertThat(network.startNodes("jena").awaitConfirmation("jena")).isEqualTo(version);
  }

  @Test
  void returningMemberStopsRestoredVoterUntilRecovery() throws IOException {
    long version = network.putEdit("bonn", "voter", 0);
    network.confirmVersion("jena");
    restoreVoterWithoutJena();
    network.startNodes("jena").awaitOutage("jena", "peer 'jena' has seen version " + version);
    network.awaitOutage("bonn", "peer 'jena' has seen version " + version);
    network.stopNodes("voter");
    long recoveredVersion = network.recoverNetwork("voter", true);
    assertThat(network.startNodes("voter").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
  }

  @Test
  void returningMemberExposesVersionThatWasReusedAndPassed() throws IOException {
    long version = network.putEdit("bonn", "jena", 0);
    restoreVoterWithoutJena();
    network.putEdit("jena", "bonn", 0);
    network.putEdit("jena", "bonn", 1);
    network.startNodes("jena").awaitOutage("jena", "saved version " + version + " twice");
  }

  @Test
  void returningMemberExposesDataVersionThatWasReusedAndPassed() throws IOException {
    commitManifest("jena", 0, 11);
    restoreVoterWithoutJena();
    commitManifest("bonn", 0, 12);
    commitManifest("bonn", 1, 13);
    network.startNodes("jena").awaitOutage("jena", "saved data version 1 twice");
  }

  @Test
  void runningMemberExposesReuseOfLowerDataVersion() throws IOException {
    commitManifest("jena", 0, 11);
    commitManifest("jena", 1, 12);
    network.getNode("jena").getCurrentView(createDeadline()).join();
    network.stopNodes("voter");
    network.restoreState("voter");
    network.getCutLinks().addAll(List.of(List.of("voter", "jena"), List.of("jena", "voter")));
    network.startNodes("bonn voter").awaitConfirmation("bonn");
    commitManifest("bonn", 0, 13);
    network.getCutLinks().clear();
    network.awaitOutage("jena", "peer 'jena' has seen data version 2");
  }

  @Test
  void recoveryFromOlderBackupPassesTheVersionsOfEarlierRecovery() throws IOException {
    network.stopNodes("voter");
    network.recoverNetwork("voter", true);
    network.startNodes("voter").awaitConfirmation("jena");
    long version = network.putEdit("bonn", "jena", 0);
    network.stopNodes("voter");
    network.restoreState("voter");
    long recoveredVersion = network.recoverNetwork("voter", true);
    assertThat(recoveredVersion).isGreaterThan(version);
    assertThat(network.startNodes("voter").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
  }

  @Test
  void runningMemberFollowsARecoveryFromABackupBeforeTwoOthers() throws IOException {
    for (int recoveryIndex = 0; recoveryIndex < 2; recoveryIndex++) {
      network.stopNodes("voter");
      network.recoverNetwork("voter", true);
      network.startNodes("voter").awaitConfirmation("jena");
    }
    network.startNodes("bonn").awaitConfirmation("bonn");
    network.getNode("voter").setRole("bonn", Role.VOTER, true, createDeadline()).join();
    network.awaitConfirmation("jena");
    network.stopNodes("voter bonn");
    network.restoreState("voter");
    long recoveredVersion = network.recoverNetwork("voter", true);
    assertThat(network.startNodes("voter").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
  }

  @Test
  void earlierVersionDoesNotReadTheSuccessorOfADepartedMember() throws IOException {
    RegistryNode voter = network.getNode("voter");
    long memberVersion = network.confirmVersion("voter");
    long linkVersion =
        voter.removePeer("bonn", RemovalMode.KEEP, createDeadline()).join().version();
    Files.move(network.resolveState("bonn"), directory.resolve("departed"));
    long joinVersion =
        network.joinPeer(
            voter.invitePeer("bonn", false, List.of(), createDeadline()).join(),
            Identity.generateIdentity("bonn"));
    NetworkView current = voter.getCurrentView(createDeadline()).join();
    for (long version : List.of(memberVersion, linkVersion, joinVersion)) {
      assertThat(
              current
                  .replaceGraph(voter.getGraph(version, createDeadline()).join())
                  .unreadablePeers())
          .isEqualTo(
              version == joinVersion ? Map.of() : Map.of("bonn", UnreachedReason.UNREACHABLE));
    }
  }

  @Test
  void manyChangesWithoutAMajorityFailInLessThanTheSumOfTheirWaits() throws IOException {
    network.stopNodes("voter");
    // The changes run 16 at a time, so a wait of 2 s for a leader in each would take 40 s.
    List<? extends CompletableFuture<?>> changes =
        IntStream.range(0, 320)
            .mapToObj(
                index ->
                    network
                        .getNode("jena")
                        .deleteMapping("m" + index, RegistryNetwork.NO_VERSION, createDeadline()))
            .toList();
    assertThat(
            Tasks.awaitCompletion(
                CompletableFuture.allOf(changes.toArray(CompletableFuture<?>[]::new)), 25_000))
        .isTrue();
    changes.forEach(change -> RegistryNetwork.assertFails(change, ErrorCode.UNAVAILABLE));
  }

  @Test
  void recoveryIsRefusedAtFormerVoter() throws IOException {
    network.getNode("voter").setRole("jena", Role.VOTER, true, createDeadline()).join();
    network.getNode("jena").setRole("voter", Role.VOTER, false, createDeadline()).join();
    network.stopNodes("voter");
    network.restoreState("voter");
    assertThatThrownBy(() -> network.recoverNetwork("voter", true))
        .hasMessageContaining("is no voter");
  }

  private void restoreVoterWithoutJena() throws IOException {
    network.stopNodes("voter jena");
    network.restoreState("voter");
    network.startNodes("bonn voter").awaitConfirmation("bonn");
  }

  private void commitManifest(String member, long baseVersion, long snapshotId) {
    network
        .getNode(member)
        .commitManifest(
            baseVersion,
            Manifest.createDraft(member, snapshotId, snapshotId, 0, 0, MirrorSet.NONE),
            LAYOUT,
            createDeadline())
        .join();
  }

  @Test
  void membersFollowFormerVoterOnceTheyHaveItsDirectory() throws IOException {
    network.getNode("voter").setRole("jena", Role.VOTER, true, createDeadline()).join();
    network.startNodes("bonn").listVoters("bonn");
    network.stopNodes("voter jena");
    network.recoverNetwork("voter", true);
    network.startNodes("voter").awaitConfirmation("bonn");
    network.stopNodes("voter");
    long recoveredVersion = network.recoverNetwork("jena", false);
    network.stopNodes("bonn");
    MemberDirectory.copyDirectory(network.resolveState("jena"), network.resolveState("bonn"));
    assertThat(network.startNodes("jena bonn").awaitConfirmation("bonn"))
        .isEqualTo(recoveredVersion);
  }

  @Test
  void recoveryMakesRunningMemberPublishAgain() throws IOException {
    AtomicInteger noticeCount = new AtomicInteger();
    RegistryNode jena = network.getNode("jena");
    jena.addOwnVersionListener(noticeCount::incrementAndGet);
    // The first poll only tells the member its version.
    for (int capacity = 1; noticeCount.get() == 0; capacity++) {
      jena.offerMirrorCapacity(capacity, createDeadline()).join();
    }
    network.stopNodes("voter");
    network.restoreState("voter");
    network.recoverNetwork("voter", true);
    noticeCount.set(0);
    network.startNodes("voter");
    waitUntil("jena is told to publish again", () -> noticeCount.get() > 0);
  }

  @Test
  void repeatedRecoveryKeepsTheFirstLog() throws IOException {
    network.putEdit("bonn", "jena", 0);
    network.stopNodes("voter");
    byte[] log = Files.readAllBytes(network.resolveLog("voter"));
    network.recoverNetwork("voter", true);
    network.recoverNetwork("voter", true);
    assertThat(network.resolveLog("voter").resolveSibling("raft.log.retired.1"))
        .hasBinaryContent(log);
  }

  @Test
  void laterVersionDoesNotHideLostDataVersion() throws IOException {
    commitManifest("jena", 0, 11);
    restoreVoterWithoutJena();
    network.putEdit("jena", "bonn", 0);
    network.startNodes("jena").awaitOutage("jena", "peer 'jena' has seen data version 1");
    network.stopNodes("voter");
    network.startNodes("voter").awaitOutage("bonn", "peer 'jena' has seen data version 1");
  }

  @Test
  void reusedDataVersionIsExposedAfterRestartUntilRecovery() throws IOException {
    commitManifest("jena", 0, 11);
    restoreVoterWithoutJena();
    // After 128 entries, the log no longer has that of data version 1.
    for (int baseVersion = 0; baseVersion < 130; baseVersion++) {
      commitManifest("bonn", baseVersion, 12 + baseVersion);
    }
    network.stopNodes("voter");
    network.startNodes("voter").awaitConfirmation("bonn");
    network.startNodes("jena").awaitOutage("jena", "saved data version 1 twice");

    network.stopNodes("voter jena");
    long recoveredVersion = network.recoverNetwork("voter", true);
    assertThat(network.startNodes("voter jena").awaitConfirmation("jena"))
        .isEqualTo(recoveredVersion);
  }

  @Test
  void memberThatJoinedAfterTheBackupStopsRestoredVoterUntilRecovery() throws IOException {
    long version = joinHalle();
    restoreVoterWithoutJena();
    network.startNodes("halle");
    waitUntil("the voter stops", () -> !network.readStatus("bonn", "voter").join().canConfirm());
    network.awaitOutage("bonn", "peer 'halle' has seen version " + version);

    network.stopNodes("voter halle");
    long recoveredVersion = network.recoverNetwork("voter", true);
    waitUntil(
        "halle is locked out", network.startNodes("voter halle").getNode("halle")::isLockedOut);
    sendJoinReceipt(readJoinReceipt());
    assertThat(network.awaitConfirmation("bonn")).isEqualTo(recoveredVersion);
  }

  @Test
  void expelledMemberStopsNoVoterWithItsReceiptOrAnAlteredOne() throws IOException {
    joinHalle();
    long version = network.getNode("voter").removePeer("halle", createDeadline()).join().version();
    network.startNodes("halle");
    RegistryProto.JoinReceipt.Builder receipt = readJoinReceipt().toBuilder();
    sendJoinReceipt(receipt.build());
    receipt.getAppliedBuilder().setVersion(version + 1);
    sendJoinReceipt(receipt.build());
    assertThat(network.confirmVersion("jena")).isEqualTo(version);
  }

  @Test
  void receiptOfAnEarlierNetworkStopsNoVoterWithTheSameKey() throws IOException {
    joinHalle();
    byte[] receipt = readJoinReceipt().toByteArray();
    Path newDirectory = Files.createDirectory(directory.resolve("new"));
    Files.copy(network.resolveKeyFile("voter"), newDirectory.resolve("voter.pem"));
    try (RegistryNetwork founded =
        new RegistryNetwork(newDirectory, "voter", "jena").startNodes("voter jena")) {
      founded
          .getTransport("jena")
          .sendRequest("voter", Protocol.JOIN_RECEIPT, receipt, createDeadline())
          .join();
      assertThat(founded.readStatus("jena", "voter").join().canConfirm()).isTrue();
    }
  }

  @Test
  void receiptOfAnEarlierNetworkStopsNoVoterThatJoinedWithTheSameKey() throws IOException {
    Identity identity = Identity.generateIdentity("halle");
    byte[] receipt;
    try (RegistryNetwork earlier = createNetworkWithJoinedVoter("earlier", identity)) {
      earlier.joinPeer(
          earlier.getNode("halle").invitePeer("ulm", false, List.of(), createDeadline()).join(),
          Identity.generateIdentity("ulm"));
      receipt =
          RecordFile.readRecords(earlier.resolveLog("ulm").resolveSibling("join-receipt"))
              .getFirst();
    }
    try (RegistryNetwork later = createNetworkWithJoinedVoter("later", identity)) {
      later
          .getTransport("founder")
          .sendRequest("halle", Protocol.JOIN_RECEIPT, receipt, createDeadline())
          .join();
      assertThat(later.readStatus("founder", "halle").join().canConfirm()).isTrue();
    }
  }

  private RegistryNetwork createNetworkWithJoinedVoter(String name, Identity identity)
      throws IOException {
    RegistryNetwork created =
        new RegistryNetwork(Files.createDirectory(directory.resolve(name)), "founder", "");
    RegistryNode founder = created.startNodes("founder").getNode("founder");
    String voter = identity.getName();
    created.joinPeer(
        founder.invitePeer(voter, false, List.of(), createDeadline()).join(), identity);
    created.startNodes(voter);
    founder.setRole(voter, Role.VOTER, true, createDeadline()).join();
    founder.setRole("founder", Role.VOTER, false, createDeadline()).join();
    created.awaitConfirmation(voter);
    return created;
  }

  @Test
  void founderRestoredFromBeforeAllJoinsStopsAlthoughNoMemberPollsIt() throws IOException {
    try (RegistryNetwork founded =
        new RegistryNetwork(Files.createDirectory(directory.resolve("new")), "founder", "")) {
      founded.backUpState("founder");
      RegistryNode founder = founded.startNodes("founder").getNode("founder");
      founded.joinPeer(
          founder.invitePeer("halle", false, List.of(), createDeadline()).join(),
          Identity.generateIdentity("halle"));
      RegistryNode halle = founded.startNodes("halle").getNode("halle");
      founder.setRole("halle", Role.VOTER, true, createDeadline()).join();
      halle.setRole("founder", Role.VOTER, false, createDeadline()).join();
      restoreFounderAndAwaitStop(founded, "halle");
    }
  }

  @Test
  void restoredFounderWithoutOtherMembersStartsOnlyOnCommand() throws IOException {
    try (RegistryNetwork founded =
        new RegistryNetwork(Files.createDirectory(directory.resolve("new")), "founder", "")) {
      long version = founded.startNodes("founder").awaitConfirmation("founder");
      founded.stopNodes("founder");
      founded.backUpState("founder");
      founded.restoreState("founder");

      founded.startNodes("founder").awaitOutage("founder", "lists no other member");

      founded.getNode("founder").resumeVoters(createDeadline()).join();
      founded.stopNodes("founder");
      assertThat(founded.startNodes("founder").awaitConfirmation("founder")).isEqualTo(version);
    }
  }

  @Test
  void restoredFounderWaitsAlthoughItHasRewrittenItsMemberFile() throws IOException {
    try (RegistryNetwork founded =
        new RegistryNetwork(Files.createDirectory(directory.resolve("new")), "founder", "")) {
      founded.startNodes("founder").awaitConfirmation("founder");
      founded.stopNodes("founder");
      founded.backUpState("founder");
      founded.restoreState("founder");

      // A start at a new address saves the file before the voter checks its stamp.
      MemberDirectory.loadDirectory(founded.resolveState("founder")).saveFile("founder", null);

      founded.startNodes("founder").awaitOutage("founder", "lists no other member");
    }
  }

  @Test
  void restoredFounderStopsAlthoughItSignedTheJoinOfNoVoter() throws IOException {
    try (RegistryNetwork founded =
        new RegistryNetwork(Files.createDirectory(directory.resolve("new")), "founder", "")) {
      founded.backUpState("founder");
      founded.startNodes("founder");
      String voter = "founder";
      for (String successor : List.of("halle", "ulm")) {
        founded.joinPeer(
            founded.getNode(voter).invitePeer(successor, false, List.of(), createDeadline()).join(),
            Identity.generateIdentity(successor));
        founded.startNodes(successor);
        founded.getNode(voter).setRole(successor, Role.VOTER, true, createDeadline()).join();
        founded.getNode(successor).setRole(voter, Role.VOTER, false, createDeadline()).join();
        voter = successor;
      }
      founded.stopNodes("halle ulm");
      founded.startNodes("halle ulm");
      restoreFounderAndAwaitStop(founded, "ulm");
    }
  }

  private static void restoreFounderAndAwaitStop(RegistryNetwork founded, String voter)
      throws IOException {
    founded.stopNodes("founder");
    founded.revertFileSystem("founder");
    founded.startNodes("founder");
    // The founder counts as down 50 s after its last poll.
    Deadline deadline = Deadline.afterMillis(150_000);
    while (!founded
        .readStatus("founder", "founder")
        .join()
        .problem()
        .contains("peer '" + voter + "' has seen")) {
      assertThat(deadline.isExpired()).as("the founder never got the receipt").isFalse();
      Tasks.sleepMillis(100);
    }
  }

  private long joinHalle() throws IOException {
    return network.joinPeer(
        network.getNode("voter").invitePeer("halle", false, List.of(), createDeadline()).join(),
        Identity.generateIdentity("halle"));
  }

  private RegistryProto.JoinReceipt readJoinReceipt() throws IOException {
    return RegistryProto.JoinReceipt.parseFrom(
        RecordFile.readRecords(network.resolveLog("halle").resolveSibling("join-receipt"))
            .getFirst());
  }

  private void sendJoinReceipt(RegistryProto.JoinReceipt receipt) {
    network
        .getTransport("halle")
        .sendRequest("voter", Protocol.JOIN_RECEIPT, receipt.toByteArray(), createDeadline())
        .join();
  }
}
