package org.peerquery.cli.peer;

import java.io.IOException;
import java.nio.file.Path;
import org.peerquery.cli.JvmOptions;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.cluster.PeerLauncher;
import org.peerquery.cluster.RuntimeCache;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.StateLocation;
import org.peerquery.transport.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description =
        "Runs one peer in the foreground, until SIGTERM or Ctrl-C. Its log goes to standard error.")
final class PeerRunCommand extends ReportingCommand {
  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "The directory that 'peer join' or 'peer create' wrote.")
  Path stateDirectory = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The member's peer.yaml. Default: ${DEFAULT-VALUE}.")
  Path configFile = Path.of("peer.yaml");

  @Mixin JvmOptions jvmOptions = new JvmOptions();

  @Override
  public Integer call() throws IOException {
    StateDirectory state = new StateDirectory(stateDirectory);
    String name = state.readSettings().name();
    StateLocation location = new StateLocation(state);
    location.checkNotCopied();
    MemberDirectory members = MemberDirectory.loadDirectory(state.path());
    Member saved = members.findSavedMember(name);
    if (saved != null) {
      location.checkAddress(saved.address(), state.readSettings().address());
    }
    PeerLauncher launcher =
        new PeerLauncher(new RuntimeCache(state.path().resolve("cache")), jvmOptions.listEntries());
    throw ProcessImage.replaceWith(launcher.createProcessBuilder(name, members, state, configFile));
  }
}
