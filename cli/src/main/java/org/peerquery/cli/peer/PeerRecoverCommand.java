package org.peerquery.cli.peer;

import java.nio.file.Path;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.registry.node.NetworkRecovery;
import org.peerquery.registry.voter.InitialLog;
import org.peerquery.security.Identity;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.StateLocation;
import org.peerquery.transport.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "Restarts a registry whose voters can never form a majority again. This stopped voter becomes the only one.",
      "Stop all voters first. Run it at one only: the one whose log has the highest term and, within that term, the highest index. Changes that its log lacks are lost.",
      "Leave the other members running: it first waits up to 30 s until enough of them refuse the former voters."
    })
final class PeerRecoverCommand extends ReportingCommand {
  private static final long FENCE_TIMEOUT_MILLIS = 30_000;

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

  @Option(
      names = "--without-fence",
      description =
          "Does not wait until enough members refuse the former voters. Use it only if those members or voters are gone for good.")
  boolean skipsFence;

  @Override
  public Integer call() throws Exception {
    StateDirectory state = new StateDirectory(stateDirectory);
    String name = state.readSettings().name();
    try (var _ = state.acquireLock()) {
      if (acceptsDataLoss) {
        StateLocation location = new StateLocation(state);
        location.checkNotCopied();
        for (Member saved : InitialLog.readDirectory(state.path()).members()) {
          if (saved.name().equals(name)) {
            location.checkAddress(saved.address(), state.readSettings().address());
          }
        }
        long version =
            NetworkRecovery.recoverNetwork(
                Identity.loadFile(state.getIdentityFile()),
                state.readSettings().getEgress(),
                state.path(),
                !skipsFence,
                FENCE_TIMEOUT_MILLIS);
        getOut()
            .println(
                name
                    + " is the only voter as of version "
                    + version
                    + "; start it, then the other peers, and grant the voter role to four of them. At each snapshot member that stays unreached, check the database and run `peerquery peer publish`");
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
