package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandNetwork.checkSuccess;
import static org.peerquery.cli.CommandNetwork.listTitles;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorLeaveTest {
  /** Each member polls a random voter, and one that polls the leaving voter keeps its directory. */
  @Test
  void membersAnswerRightAfterTheirCoordinatorHasLeft(@TempDir Path directory) throws Exception {
    try (CommandNetwork network = new CommandNetwork(directory)) {
      network.createNetwork("bonn");
      List<String> others = List.of("gotha", "jena", "trier", "ulm", "weimar");
      for (String peer : others) {
        network.createCatalog(peer);
        checkSuccess(
            network.createState(
                peer, "join " + network.invitePeer("bonn", peer) + " --host 127.0.0.1"));
        network.startPeer(peer);
      }
      for (String peer : others) {
        network.waitUntilReady(peer);
      }
      checkSuccess(network.callPeer("bonn", "peer role grant coordinator bonn"));
      checkSuccess(network.callPeer("bonn", "peer leave bonn"));
      for (String peer : others) {
        assertThat(listTitles(network.queryTitles(peer, 1800))).containsExactly(peer);
      }
    }
  }
}
