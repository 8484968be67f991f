package org.peerquery.cli.peer;

import java.nio.file.Path;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.registry.node.NetworkBootstrap;
import org.peerquery.registry.voter.InitialLog;
import org.peerquery.server.StateDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "Restarts a registry whose voters can never form a majority again. This stopped voter becomes the only one.",
      "Stop all voters first. Run it at one only: the one whose log has the highest term and, within that term, the highest index. Changes that its log lacks are lost."
    })
final class PeerRecoverCommand extends ReportingCommand {
  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "The state directory of the stopped voter.")
  Path stateDirectory = Path.of("");

  @Option(
      names = "--accept-data-loss",
      description =
          "Rewrites the log. Without it, the command only prints the last term and index of the log.")
  boolean acceptsDataLoss;

  @Override
  public Integer call() throws Exception {
    StateDirectory state = new StateDirectory(stateDirectory);
    String name = state.readSettings().name();
    try (var _ = state.acquireLock()) {
      if (acceptsDataLoss) {
        getOut()
            .println(
                name
                    + " is the only voter as of version "
                    + NetworkBootstrap.recoverNetwork(name, state.path())
                    + "; start it, then the other peers, and grant the voter role to four of them");
      } else {
        getOut()
            .println(
                "the log of "
                    + name
                    + " reached "
                    + InitialLog.describeLog(state.path())
                    + "; if no other voter's log has a higher term, or the same term and a higher index, repeat this with --accept-data-loss");
      }
    }
    return Main.EXIT_SUCCESS;
  }
}
