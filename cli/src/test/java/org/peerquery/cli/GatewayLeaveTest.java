package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandNetwork.checkSuccess;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayLeaveTest {
  @Test
  void lastGatewayOfAVoterLeavesOnlyIfAMajorityRunsWithoutThatVoter(@TempDir Path directory)
      throws Exception {
    try (CommandNetwork network = new CommandNetwork(directory)) {
      network.createNetwork("bonn");
      joinPeer(network, "jena", "", "--host 127.0.0.1");
      joinPeer(network, "ulm", "", "--host 127.0.0.1");
      joinPeer(network, "gotha", " --gateway jena", "--gateway jena");
      checkSuccess(network.callPeer("bonn", "peer role grant voter ulm"));
      checkSuccess(network.callPeer("bonn", "peer role grant voter gotha"));

      network.killPeer("ulm");
      assertThat(network.callPeer("jena", "peer leave jena --mappings keep").err())
          .contains("only [bonn] of the voters");

      network.startPeer("ulm");
      network.waitUntilReady("ulm");
      checkSuccess(network.callPeer("jena", "peer leave jena --mappings keep"));
    }
  }

  private static void joinPeer(
      CommandNetwork network, String peer, String inviteOptions, String joinOptions)
      throws IOException {
    network.createCatalog(peer);
    String invitation = network.invitePeer("bonn", peer + inviteOptions);
    checkSuccess(network.createState(peer, "join " + invitation + " " + joinOptions));
    network.startPeer(peer);
    network.waitUntilReady(peer);
  }
}
