package org.peerquery.cli.peer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.cli.TextTable;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.registry.node.NetworkJoiner;
import org.peerquery.registry.node.TemporaryTransport;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.security.Identity;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.StateLocation;
import org.peerquery.transport.Member;
import org.peerquery.transport.Reachability;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "join",
    description =
        "Creates this peer's key and joins a network with an invitation. Repeating it is harmless, and keeps the settings for which it has no option.")
final class PeerJoinCommand extends ReportingCommand {
  private static final int MAX_INVITATION_BYTES = 1 << 16;

  @Parameters(
      paramLabel = "INVITATION",
      description =
          "The output of 'peer invite', a file that holds it, or - to read it from standard input.")
  String invitation = "";

  @Option(
      names = "--gateway",
      split = ",",
      paramLabel = "MEMBER",
      description =
          "Instead of --host: the only members that this peer connects to. They carry all its connections, so it needs no inbound port. Name two or more.")
  List<String> gateways = new ArrayList<>();

  @Mixin PeerAddressOptions address = new PeerAddressOptions();

  @Override
  public Integer call() throws IOException {
    String text = readInvitation();
    String name = Invitation.parseInvitation(text).peer();
    StateDirectory state = address.getState();
    PeerSettings settings = address.createSettings(name, gateways);
    NetworkJoiner.checkSameNetwork(text, state.path());
    checkNotRunningElsewhere(state, settings);
    new StateLocation(state).checkNotCopied();
    state.createCredentials(name);
    long version =
        NetworkJoiner.joinWithKeyFile(
            text, state.getIdentityFile(), settings.address(), settings.proxy(), state.path());
    state.writeSettings(settings);
    new StateLocation(state).saveAddress(settings.address());
    new StateLocation(state).saveLocation();
    getOut()
        .println(
            "joined as "
                + name
                + " in version "
                + version
                + "; start the peer with '"
                + address.formatRunCommand()
                + "'");
    if (!settings.address().usesGateways()) {
      testInboundPort(state, settings);
    }
    return Main.EXIT_SUCCESS;
  }

  /**
   * A repeated join saves a new address, which must not be a copy's or replace that of a running
   * peer.
   */
  private static void checkNotRunningElsewhere(StateDirectory state, PeerSettings settings)
      throws IOException {
    MemberDirectory members;
    try {
      members = MemberDirectory.loadDirectory(state.path());
    } catch (PeerQueryException missingOrDamagedFile) {
      return;
    }
    Member saved = members.findMember(settings.name());
    if (saved != null
        && !saved.address().equals(settings.address())
        && Files.exists(state.getIdentityFile())) {
      TemporaryTransport.runAction(
              Identity.loadFile(state.getIdentityFile()),
              members,
              settings.getEgress(),
              transport -> transport.getAddressProber().probeAddress(saved).join())
          .checkNotDuplicate();
      new StateLocation(state).checkAddress(saved.address(), settings.address());
    }
  }

  /** Listens in place of the peer, and has a member connect. */
  private void testInboundPort(StateDirectory state, PeerSettings settings) throws IOException {
    MemberDirectory members = MemberDirectory.loadDirectory(state.path());
    Reachability result =
        TemporaryTransport.runAction(
            Identity.loadFile(state.getIdentityFile()),
            members,
            settings.getEgress(),
            transport -> {
              try {
                transport.bindPort(settings.getTransportHost(), settings.listenPort());
              } catch (PeerQueryException e) {
                return new Reachability(Reachability.State.UNKNOWN, String.valueOf(e.getMessage()));
              }
              return transport
                  .getAddressProber()
                  .requestProbe(Objects.requireNonNull(members.findMember(settings.name())))
                  .join();
            });
    if (result.state() != Reachability.State.REACHABLE) {
      getErr()
          .println(
              "warning: "
                  + (result.hasProblem()
                      ? "this peer is unreachable: "
                      : "the inbound port was not tested: ")
                  + TextTable.escapeControls(result.problem()));
    }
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
