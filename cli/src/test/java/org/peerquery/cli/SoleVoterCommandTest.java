package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandNetwork.checkSuccess;
import static org.peerquery.cli.CommandNetwork.listTitles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Outages of the only voter, bonn, which is also the only gateway of gotha. */
class SoleVoterCommandTest {
  private CommandNetwork network;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    network = new CommandNetwork(directory);
    network.createNetwork("bonn");
    network.createCatalog("gotha");
    checkSuccess(
        network.createState(
            "gotha", "join " + network.invitePeer("bonn", "gotha") + " --gateway bonn"));
    network.startPeer("gotha");
    network.waitUntilReady("gotha");
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void movedVoterStartsOnceItsMemberHasACopyOfItsDirectory() throws IOException {
    network.linkPeers("bonn", "gotha");
    network.killPeer("bonn");
    network.killPeer("gotha");
    Files.writeString(
        network.resolveFile("bonn", "state/peer.properties"),
        "port=" + network.getPort("moved") + "\n",
        StandardOpenOption.APPEND);
    Files.delete(network.resolveFile("bonn", "state/location"));
    network.startPeer("bonn");
    waitUntil("bonn waits for a member", () -> network.readLog("bonn").contains("too few"));

    Files.copy(
        network.resolveFile("bonn", "state/registry/members"),
        network.resolveFile("gotha", "state/registry/members"),
        StandardCopyOption.REPLACE_EXISTING);
    network.startPeer("gotha");
    network.waitUntilReady("bonn");
    network.waitUntilReady("gotha");
    waitUntil(
        "gotha is covered",
        () -> listTitles(network.queryTitles("bonn", 1800)).equals(List.of("bonn", "gotha")));
    assertThat(network.callPeer("gotha", "peer list").out())
        .containsPattern("bonn +127.0.0.1 +" + network.getPort("moved"));
  }

  @Test
  void acceptLayoutWithoutAMajorityFailsBeforeItsTimeout() throws IOException {
    network.killPeer("bonn");
    long startNanos = System.nanoTime();
    assertThat(network.callPeer("gotha", "peer accept-layout").err())
        .contains("once the voters can save it");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(20));
  }
}
