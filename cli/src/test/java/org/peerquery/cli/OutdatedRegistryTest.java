package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandNetwork.checkSuccess;
import static org.peerquery.cli.CommandNetwork.listTitles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running member that others, from an outdated registry, take for live. */
class OutdatedRegistryTest {
  private CommandNetwork network;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    network = new CommandNetwork(directory);
    network.createNetwork("bonn");
    network.createCatalog("gotha");
    checkSuccess(
        network.createState(
            "gotha", "join " + network.invitePeer("bonn", "gotha") + " --host 127.0.0.1"));
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
    network.linkPeers("bonn", "gotha");
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void memberThatHasLeftAnswersNoSubquery() throws IOException {
    network.killPeer("bonn");
    byte[] log = readRegistryFile("raft.log");
    byte[] members = readRegistryFile("members");
    network.startPeer("bonn");
    network.waitUntilReady("bonn");
    checkSuccess(network.callPeer("gotha", "peer leave gotha --mappings keep"));
    network.killPeer("bonn");
    // After this, bonn has a directory from before the leave, as a relay with a stalled poll does.
    recoverVoter(log, members);
    network.waitUntilReady("bonn");
    for (int index = 0; index < 10; index++) {
      assertThat(listTitles(network.queryTitles("bonn", 1800 + index))).doesNotContain("gotha");
    }
  }

  @Test
  void recoveryFromBeforeASwitchToSnapshotsPublishesOnlyOnCommand() throws IOException {
    network.killPeer("gotha");
    byte[] log = readRegistryFile("raft.log");
    byte[] members = readRegistryFile("members");
    Files.writeString(
        network.resolveFile("gotha", "peer.yaml"),
        "\npublish: snapshot\nrefresh: manual\n",
        StandardOpenOption.APPEND);
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
    checkSuccess(network.callPeer("gotha", "peer publish"));
    network.killPeer("bonn");
    recoverVoter(log, members);
    network.waitUntilReady("bonn");
    waitUntil(
        "gotha has published or suspended its refresh",
        () ->
            listTitles(network.queryTitles("bonn", 1800)).contains("gotha")
                || network.readLog("gotha").contains("nothing is published by itself"));
    assertThat(listTitles(network.queryTitles("bonn", 1801))).doesNotContain("gotha");
    checkSuccess(network.callPeer("gotha", "peer publish"));
    waitUntil(
        "gotha is covered",
        () -> listTitles(network.queryTitles("bonn", 1802)).equals(List.of("bonn", "gotha")));
  }

  private byte[] readRegistryFile(String name) throws IOException {
    return Files.readAllBytes(network.resolveFile("bonn", "state/registry/" + name));
  }

  private void recoverVoter(byte[] log, byte[] members) throws IOException {
    Files.write(network.resolveFile("bonn", "state/registry/raft.log"), log);
    Files.write(network.resolveFile("bonn", "state/registry/members"), members);
    checkSuccess(
        CommandNetwork.runWords(
            "peer recover --accept-data-loss --without-fence --state",
            network.resolveFile("bonn", "state")));
    network.startPeer("bonn");
  }
}
