package org.peerquery.cli.peer;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.node.NetworkBootstrap;
import org.peerquery.security.Identity;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.StateLocation;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "create",
    description = "Founds a new network with this peer as its first member and only voter.")
final class PeerCreateCommand extends ReportingCommand {
  @Parameters(paramLabel = "NAME", description = "The peer's name, which mappings use.")
  String name = "";

  @Mixin PeerAddressOptions address = new PeerAddressOptions();

  @Override
  public Integer call() throws IOException {
    StateDirectory state = address.getState();
    if (state.hasRegistryFiles()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          state.path()
              + " already belongs to a network; start it with 'peer run', or pass a new --state directory");
    }
    PeerSettings settings = address.createSettings(name, List.of());
    Identity identity = state.initializeFiles(settings);
    Member founder =
        new Member(
            name,
            settings.address().host(),
            settings.address().port(),
            Set.of(Role.VOTER),
            identity.getFingerprint());
    NetworkBootstrap.createNetwork(new LintGraphValidator(), List.of(founder), Map.of(), Map.of())
        .writeState(name, state.path());
    new StateLocation(state).saveAddress(settings.address());
    new StateLocation(state).saveLocation();
    getOut()
        .println(
            "created a network with the member "
                + name
                + "; start it with '"
                + address.formatRunCommand()
                + "'");
    return Main.EXIT_SUCCESS;
  }
}
