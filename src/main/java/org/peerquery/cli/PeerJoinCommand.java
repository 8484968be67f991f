package org.peerquery.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.peerquery.registry.node.NetworkJoiner;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "join",
    description =
        "Creates this peer's key and joins a network with an invitation. Repeating it is harmless.")
final class PeerJoinCommand extends ReportingCommand {
  @Parameters(
      paramLabel = "INVITATION",
      description = "The output of 'peer invite', or - to read it from standard input.")
  String invitation = "";

  @Mixin PeerAddressOptions address = new PeerAddressOptions();

  @Override
  public Integer call() throws IOException {
    String text =
        invitation.equals("-")
            ? new String(System.in.readNBytes(1 << 16), StandardCharsets.UTF_8)
            : invitation;
    String name = Invitation.parseInvitation(text).peer();
    StateDirectory state = address.getState();
    PeerSettings settings = address.createSettings(name);
    NetworkJoiner.checkSameNetwork(text, state.path());
    long version =
        NetworkJoiner.joinNetwork(
            text, state.initializeFiles(settings), settings.host(), settings.port(), state.path());
    getOut()
        .println(
            "joined as "
                + name
                + " in version "
                + version
                + "; start the peer with 'peerquery peer run --state "
                + address.stateDirectory
                + " --config peer.yaml'");
    return Main.EXIT_SUCCESS;
  }
}
