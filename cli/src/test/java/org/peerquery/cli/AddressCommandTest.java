package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandNetwork.checkSuccess;
import static org.peerquery.cli.CommandNetwork.listTitles;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.StateLocation;

/** Members that others cannot reach, and copies of a member's state directory. */
class AddressCommandTest {
  private CommandNetwork network;
  private String joinCommand;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    network = new CommandNetwork(directory);
    network.createNetwork("bonn");
    network.createCatalog("gotha");
    joinCommand = "join " + network.invitePeer("bonn", "gotha") + " ";
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void unreachableMemberIsToldAndWorksThroughAGateway() throws IOException {
    // The JVM refuses to look up an invalid IPv6 literal, so no DNS request is sent.
    assertThat(checkSuccess(network.createState("gotha", joinCommand + "--host 1:2:3")).err())
        .contains("warning: this peer is unreachable", "from peer bonn", "gateways=");
    network.startPeer("gotha");
    network.waitUntilPhase("gotha", "unreachable");
    CommandResult status = network.callPeer("gotha", "status");
    assertThat(status.exitStatus()).isEqualTo(Main.EXIT_PARTIAL);
    assertThat(status.out()).containsPattern("reachability +unreachable: .*does not resolve");
    assertThat(network.readLog("gotha")).contains("This peer is unreachable");

    network.killPeer("gotha");
    changeAddress("gotha", "gateways = bonn \r\n");
    startAndLink("gotha");
    assertThat(checkSuccess(network.callPeer("gotha", "status")).out())
        .containsPattern("reachability +reachable\\s+gateway +bonn: connected");
    assertThat(network.callPeer("bonn", "peer list").out()).containsPattern("gotha +via bonn");

    network.killPeer("bonn");
    network.waitUntilPhase("gotha", "unreachable");
    assertThat(network.callPeer("gotha", "status").out())
        .contains("bonn: not connected", "Connection refused");
  }

  @Test
  void gatewaysAreCheckedAtAJoinAndAtARemoval() throws IOException {
    assertThat(network.createState("gotha", joinCommand.strip()).err()).contains("either --host");
    assertThat(network.createState("gotha", joinCommand + "--gateway bonn,ulm").err())
        .contains("gateway 'ulm' is not another member");
    network.createCatalog("jena");
    String invitation = network.invitePeer("bonn", "jena");
    assertThat(network.createState("jena", "join " + invitation + " --host 127.0.0.1").err())
        .isEmpty();
    network.startPeer("jena");
    network.waitUntilReady("jena");
    assertThat(network.createState("gotha", joinCommand + "--gateway jena").err())
        .contains("peer invite gotha --gateway jena");
    invitation = network.invitePeer("bonn", "gotha --gateway jena");
    checkSuccess(network.createState("gotha", "join " + invitation + " --gateway jena"));

    assertThat(network.callPeer("jena", "peer leave jena").err()).contains("last gateway of gotha");
    assertThat(checkSuccess(network.callPeer("jena", "peer leave jena --mappings delete")).err())
        .contains("warning: peer 'jena' was the last gateway of peer 'gotha'");
  }

  @Test
  void memberFollowsTheReplacedKeyOfItsOnlyGateway() throws IOException {
    replaceKeyOfOnlyGateway();
    waitUntilCovered("gotha");
  }

  @Test
  void memberFollowsTheReplacedKeyOfItsOnlyGatewayWithACopyOfTheDirectory() throws IOException {
    replaceKeyOfOnlyGateway();
    network.killPeer("gotha");
    Files.write(
        network.resolveFile("gotha", "state/registry/members"),
        Files.readAllBytes(network.resolveFile("jena", "state/registry/members")));
    network.startPeer("gotha");
    waitUntilCovered("gotha");
  }

  private void replaceKeyOfOnlyGateway() throws IOException {
    network.createCatalog("jena");
    checkSuccess(
        network.createState(
            "jena", "join " + network.invitePeer("bonn", "jena") + " --host 127.0.0.1"));
    network.startPeer("jena");
    network.waitUntilReady("jena");
    String invitation = network.invitePeer("bonn", "gotha --gateway jena");
    checkSuccess(network.createState("gotha", "join " + invitation + " --gateway jena"));
    startAndLink("gotha");
    network.killPeer("jena");
    invitation = network.invitePeer("bonn", "jena --replace-key");
    checkSuccess(network.createState("jena", "join " + invitation + " --host 127.0.0.1"));
    network.startPeer("jena");
    network.waitUntilReady("jena");
  }

  @Test
  void answerListsAMemberThatHasJoinedAndNotStarted() throws IOException {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    assertThat(network.queryTitles("bonn", 1800).toString()).contains("gotha");
  }

  @Test
  void answerListsThePeersOfItsVersionBeforeAndAfterAFirstStart() throws IOException {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    assertAnswerListsPeers("bonn", "gotha");
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
    assertAnswerListsPeers("bonn", "gotha");
  }

  private void assertAnswerListsPeers(String... expectedPeers) throws IOException {
    JsonNode answer = network.queryTitles("bonn", 1800);
    List<String> listedPeers = new ArrayList<>(answer.path("covered").findValuesAsText("peer"));
    listedPeers.addAll(answer.path("unreached").findValuesAsText("peer"));
    for (JsonNode group : answer.path("excluded")) {
      group.path("peers").forEach(peer -> listedPeers.add(peer.asText()));
    }
    assertThat(listedPeers).containsExactlyInAnyOrder(expectedPeers);
    JsonNode listing = network.readNetwork("bonn", answer.path("version").asLong());
    List<String> members = new ArrayList<>(listing.path("peers").findValuesAsText("name"));
    members.addAll(listing.path("members_without_layout").findValuesAsText("name"));
    assertThat(members).containsExactly(expectedPeers);
  }

  @Test
  void leavingGatewayHandsTheVoterRoleToNoMemberBehindIt() throws IOException {
    Files.writeString(
        network.resolveFile("gotha", "peer.yaml"), "tables: [item]\nvolunteer: [voter]\n");
    checkSuccess(network.createState("gotha", joinCommand + "--gateway bonn"));
    startAndLink("gotha");
    assertThat(network.callPeer("bonn", "peer leave bonn --mappings delete").exitStatus())
        .isNotZero();
    checkSuccess(network.callPeer("bonn", "peer role grant voter gotha"));
    assertThat(network.callPeer("bonn", "peer leave bonn --mappings delete").err())
        .contains("last gateway of the voters gotha");
    checkSuccess(network.callPeer("bonn", "peer role revoke voter gotha"));

    network.createCatalog("jena");
    checkSuccess(
        network.createState(
            "jena", "join " + network.invitePeer("bonn", "jena") + " --host 127.0.0.1"));
    network.startPeer("jena");
    network.waitUntilReady("jena");
    checkSuccess(network.callPeer("bonn", "peer leave bonn --mappings delete"));
    assertThat(network.callPeer("jena", "peer list").out()).containsPattern("jena .*voter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--host 127.0.0.1", "--gateway bonn"})
  void copyOfARunningMemberNeitherStartsNorJoins(String addressOption) throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + addressOption));
    cloneState();
    startAndLink("gotha");
    String refusal = "another process with the key of peer gotha runs at";
    Process copy = network.startPeer("copy");
    waitUntil("the copy has exited", () -> !copy.isAlive());
    assertThat(network.readLog("copy")).contains(refusal);
    assertThat(network.createState("copy", joinCommand + "--host 127.0.0.1").err())
        .contains(refusal);
    assertThat(listTitles(network.queryTitles("bonn", 1800))).containsExactly("bonn", "gotha");
  }

  @Test
  void copyWithAnOutdatedDirectoryDoesNotReplaceTheAddress() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    cloneState();
    changeAddress("gotha", "gateways=bonn\n");
    startAndLink("gotha");
    network.startPeer("copy");
    waitUntil("the copy is refused", () -> network.readLog("copy").contains("another process"));
    network.waitUntilListening("copy");
    assertThat(network.callPeer("copy", "status").out()).containsPattern("reachability +duplicate");
    assertThat(listTitles(network.queryTitles("bonn", 1800))).containsExactly("bonn", "gotha");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--host 127.0.0.1", "--gateway bonn"})
  void pausedMemberRegainsItsAddressFromARunningCopy(String addressOption) throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + addressOption));
    cloneState();
    startAndLink("gotha");
    network.sendSignal("gotha", "STOP");
    network.startPeer("copy");
    network.waitUntilReady("copy");
    network.sendSignal("gotha", "CONT");
    network.waitUntilPhase("copy", "unreachable");
    network.waitUntilReady("gotha");
    waitUntilCovered("gotha");

    network.killPeer("gotha");
    assertThat(network.callPeer("copy", "status").out()).containsPattern("reachability +duplicate");
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
    waitUntilCovered("gotha");
  }

  @Test
  void pausedVoterRecoversTheEntriesThatItsCopyAcknowledged() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    startAndLink("gotha");
    network.createCatalog("jena");
    checkSuccess(
        network.createState(
            "jena", "join " + network.invitePeer("bonn", "jena") + " --host 127.0.0.1"));
    network.startPeer("jena");
    network.waitUntilReady("jena");
    checkSuccess(network.callPeer("bonn", "peer role grant voter gotha"));
    checkSuccess(network.callPeer("bonn", "peer role grant voter jena"));
    network.sendSignal("gotha", "STOP");
    cloneState();
    network.startPeer("copy");
    network.waitUntilReady("copy");
    // Without jena, an acknowledged change is in the log of gotha's process.
    network.sendSignal("jena", "STOP");
    network.invitePeer("bonn", "ulm");
    network.sendSignal("jena", "CONT");

    network.sendSignal("gotha", "CONT");
    waitUntil(
        "gotha has recovered its log again",
        () -> network.readLog("gotha").split("recovered the registry's log", -1).length > 2);
    network.killPeer("jena");
    assertThat(network.invitePeer("bonn", "trier")).isNotEmpty();
  }

  @Test
  void copyIsRefusedUntilItsOperatorDeletesTheLocationFile() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    startAndLink("gotha");
    network.killPeer("gotha");
    copyState();
    Path locationFile = network.resolveFile("copy", "state/location");
    assertThat(network.createState("copy", joinCommand + "--host 127.0.0.1").err())
        .contains("delete " + locationFile);
    Process copy = network.startPeer("copy");
    waitUntil("the copy has exited", () -> !copy.isAlive());
    assertThat(network.readLog("copy")).contains("delete " + locationFile);

    Files.delete(locationFile);
    network.startPeer("copy");
    network.waitUntilReady("copy");
    waitUntil(
        "the copy is covered",
        () -> listTitles(network.queryTitles("bonn", 1800)).equals(List.of("bonn", "copy")));
  }

  @Test
  void pausedMemberRestoresTheLayoutThatACopyWithItsAddressSaved() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    cloneState();
    startAndLink("gotha");
    appendSettings(
        "copy",
        "port=" + network.getPort("gotha") + "\nlisten_port=" + network.getPort("copy") + "\n");
    renameColumnOfCopy();
    network.sendSignal("gotha", "STOP");
    network.startPeer("copy");
    waitUntil(
        "the copy's layout is saved",
        () -> !checkSuccess(network.callPeer("bonn", "layout gotha")).out().contains("year"));
    network.killPeer("copy");
    network.sendSignal("gotha", "CONT");
    waitUntilCovered("gotha");
  }

  @Test
  void copyWithTheAddressOfARunningMemberSavesNothing() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    cloneState();
    // The copy's own probe misses the original, since its directory has the earlier port.
    int port = network.getPort("moved");
    changeAddress("gotha", "port=" + port + "\n");
    appendSettings("copy", "port=" + port + "\nlisten_port=" + network.getPort("copy") + "\n");
    startAndLink("gotha");
    renameColumnOfCopy();
    long version = network.queryTitles("bonn", 1800).path("version").asLong();
    network.startPeer("copy");
    waitUntil("the copy is refused", () -> network.readLog("copy").contains("another process"));
    assertThat(network.queryTitles("bonn", 1800).path("version").asLong()).isEqualTo(version);
  }

  private void renameColumnOfCopy() throws SQLException {
    try (Connection database =
            DriverManager.getConnection(
                "jdbc:sqlite:" + network.resolveFile("copy", "catalog.db"));
        Statement statement = database.createStatement()) {
      statement.execute("ALTER TABLE item RENAME COLUMN year TO made");
    }
  }

  @Test
  void copyWithoutLocationDoesNotAnswerForAStoppedMember() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    copyState();
    checkCopyExits();
  }

  @Test
  void copyFromBeforeTheUpgradeIsRefusedUntilItsOperatorDeletesTheLocationFile() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    cloneState();
    Files.deleteIfExists(network.resolveFile("copy", "state/location.written"));
    checkCopyExits();
    checkCopyExits();
    Files.delete(network.resolveFile("copy", "state/location"));
    network.startPeer("copy");
    network.waitUntilReady("copy");
  }

  @Test
  void copyFromBeforeTheUpgradeDoesNotJoinWithAnotherAddress() throws Exception {
    String join = joinCommand + "--host 127.0.0.1";
    checkSuccess(network.createState("gotha", join));
    cloneState();
    Files.delete(network.resolveFile("copy", "state/location.written"));
    assertThat(network.createState("copy", join).err()).contains("may be a copy");
    Files.delete(network.resolveFile("copy", "state/location"));
    checkSuccess(network.createState("copy", join));
  }

  @Test
  void cloneOfAMachineDoesNotAnswerForAStoppedMember() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    copyState();
    // On a clone, the file matches the host name, the machine id and the path.
    new StateLocation(new StateDirectory(network.resolveFile("copy", "state"))).saveLocation();
    checkCopyExits();
  }

  @Test
  @ExpectedToFail("a clone with the same gateways cannot be told from a restart of the original")
  void cloneWithTheSameGatewaysDoesNotAnswerForAStoppedMember() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--gateway bonn"));
    copyState();
    new StateLocation(new StateDirectory(network.resolveFile("copy", "state"))).saveLocation();
    checkCopyExits();
  }

  @Test
  void changeOfAddressNeedsOneDeletionOfTheLocationFile() throws Exception {
    checkSuccess(network.createState("gotha", joinCommand + "--host 127.0.0.1"));
    assertThat(network.createState("gotha", joinCommand + "--gateway bonn").err())
        .contains("its address has changed");
    changeAddress("gotha", "port=" + network.getPort("moved") + "\n");
    // Without the voter, the registry keeps the earlier address across the restart.
    network.killPeer("bonn");
    network.startPeer("gotha");
    network.waitUntilPhase("gotha", "waiting_for_registry");
    network.killPeer("gotha");
    network.startPeer("bonn");
    startAndLink("gotha");
  }

  @Test
  void recoveryAtAnotherAddressNeedsTheDeletionOfTheLocationFile() throws Exception {
    network.killPeer("bonn");
    appendSettings("bonn", "port=" + network.getPort("moved") + "\n");
    String command = "peer recover --accept-data-loss --state";
    Path state = network.resolveFile("bonn", "state");
    assertThat(CommandNetwork.runWords(command, state).err()).contains("its address has changed");
    Files.delete(state.resolve("location"));
    checkSuccess(CommandNetwork.runWords(command, state));
    network.startPeer("bonn");
    network.waitUntilReady("bonn");
  }

  private void changeAddress(String peer, String lines) throws IOException {
    appendSettings(peer, lines);
    Files.delete(network.resolveFile(peer, "state/location"));
  }

  private void checkCopyExits() throws IOException {
    Process copy = network.startPeer("copy");
    waitUntil(
        "the copy has exited or is ready",
        () -> !copy.isAlive() || network.readLog("copy").contains("is ready"));
    assertThat(copy.isAlive()).isFalse();
    assertThat(network.readLog("copy")).contains("may be a copy");
  }

  /** Makes a copy that its location does not expose. */
  private void cloneState() throws IOException {
    copyState();
    Files.deleteIfExists(network.resolveFile("copy", "state/location"));
  }

  private void startAndLink(String peer) throws IOException {
    network.startPeer(peer);
    network.waitUntilReady(peer);
    network.linkPeers("bonn", peer);
    waitUntilCovered(peer);
  }

  private void waitUntilCovered(String peer) throws IOException {
    waitUntil(
        peer + " is covered",
        () -> listTitles(network.queryTitles("bonn", 1800)).equals(List.of("bonn", peer)));
  }

  /** Gives the peer "copy" the state of "gotha", with other ports and another row. */
  private void copyState() throws IOException {
    network.createCatalog("copy");
    Path source = network.resolveFile("gotha", "state");
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, network.resolveFile("copy", "state").resolve(source.relativize(file)));
      }
    }
    int port = network.getPort("copy");
    appendSettings("copy", "port=" + port + "\nhttp_port=" + (port + 1) + "\n");
  }

  private void appendSettings(String peer, String lines) throws IOException {
    Files.writeString(
        network.resolveFile(peer, "state/peer.properties"), lines, StandardOpenOption.APPEND);
  }
}
