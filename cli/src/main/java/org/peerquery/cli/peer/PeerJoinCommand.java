package org.peerquery.cli.peer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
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
  private static final int MAX_INVITATION_BYTES = 1 << 16;

  @Parameters(
      paramLabel = "INVITATION",
      description =
          "The output of 'peer invite', a file that holds it, or - to read it from standard input.")
  String invitation = "";

  @Mixin PeerAddressOptions address = new PeerAddressOptions();

  @Override
  public Integer call() throws IOException {
    String text = readInvitation();
    String name = Invitation.parseInvitation(text).peer();
    StateDirectory state = address.getState();
    PeerSettings settings = address.createSettings(name);
    NetworkJoiner.checkSameNetwork(text, state.path());
    state.initializeFiles(settings);
    long version =
        NetworkJoiner.joinWithKeyFile(
            text, state.getIdentityFile(), settings.host(), settings.port(), state.path());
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

  private String readInvitation() throws IOException {
    boolean isFile = Files.isRegularFile(Path.of(invitation));
    if (!isFile && !invitation.equals("-")) {
      return invitation;
    }
    try (InputStream input = isFile ? Files.newInputStream(Path.of(invitation)) : System.in) {
      return new String(input.readNBytes(MAX_INVITATION_BYTES), StandardCharsets.UTF_8);
    }
  }
}
