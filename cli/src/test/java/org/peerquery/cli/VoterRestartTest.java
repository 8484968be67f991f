package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandNetwork.checkSuccess;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterRestartTest {
  @Test
  void restartedVoterIsReadyOnlyAfterItsRecoveryWhileAnotherIsSilent(@TempDir Path directory)
      throws Exception {
    try (CommandNetwork network = new CommandNetwork(directory)) {
      network.createNetwork("bonn");
      List<String> others = List.of("gotha", "jena", "trier", "ulm");
      for (String peer : others) {
        network.createCatalog(peer);
        checkSuccess(
            network.createState(
                peer, "join " + network.invitePeer("bonn", peer) + " --host 127.0.0.1"));
        network.startPeer(peer);
      }
      for (String peer : others) {
        network.waitUntilReady(peer);
        checkSuccess(network.callPeer("bonn", "peer role grant voter " + peer));
      }
      network.sendSignal("ulm", "STOP");
      for (String peer : List.of("gotha", "jena", "trier")) {
        network.killPeer(peer);
        network.startPeer(peer);
        network.waitUntilReady(peer);
        assertThat(network.readLog(peer)).contains("recovered the registry's log");
      }
    }
  }
}
