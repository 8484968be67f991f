package org.peerquery.tools;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.peerquery.check.Auditor;
import org.peerquery.check.CheckNetwork;
import org.peerquery.check.Recorder;
import org.peerquery.check.Verifier;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the steps of the history checker. */
@Command(
    name = "history",
    description =
        "Records a test cluster under faults, and checks the record against the guarantees.",
    subcommands = {
      HistoryCommand.Init.class,
      HistoryCommand.RecordStep.class,
      HistoryCommand.Audit.class,
      HistoryCommand.Verify.class
    })
final class HistoryCommand {
  private HistoryCommand() {}

  abstract static class Step extends ReportingCommand {
    @Parameters(
        index = "0",
        paramLabel = "HISTORY",
        description = "The directory of the history's files.")
    Path historyDirectory = Path.of("");
  }

  abstract static class ClusterStep extends Step {
    @Option(
        names = "--state",
        required = true,
        paramLabel = "DIR",
        description = "The directory of a cluster on the network of 'history init'.")
    Path stateDirectory = Path.of("");
  }

  @Command(name = "init", description = "Writes the network to test, and begins its history.")
  static final class Init extends Step {
    @Option(
        names = "--network",
        required = true,
        paramLabel = "DIR",
        description = "A new directory for the network.")
    Path networkDirectory = Path.of("");

    @Option(names = "--peers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int peerCount = 12;

    @Option(
        names = "--server",
        paramLabel = "JDBC_URL",
        description =
            "A PostgreSQL or MariaDB test server, on which some peers get a new database. Repeatable.")
    List<String> serverUrls = new ArrayList<>();

    // Off by default, so that a seed keeps its network; see journal/history-checker.md.
    @Option(
        names = "--large-results",
        description =
            "Adds rows, so that some queries fetch up to 4,200 from one peer in several requests.")
    boolean hasLargeResults;

    @Option(
        names = "--snapshots",
        description = "Makes four of every five peers snapshot members, most of them with mirrors.")
    boolean hasSnapshots;

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Override
    public Integer call() throws IOException, SQLException {
      CheckNetwork.createNetwork(networkDirectory, historyDirectory, peerCount, seed, serverUrls);
      if (hasLargeResults) {
        CheckNetwork.addLargeResults(networkDirectory, historyDirectory, peerCount, seed);
      }
      if (hasSnapshots) {
        CheckNetwork.addSnapshots(networkDirectory, historyDirectory, peerCount);
      }
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "record",
      description =
          "Queries, edits and kills this host's peers, and erases their state. Run one on each host.")
  static final class RecordStep extends ClusterStep {
    @Option(names = "--seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long seconds = 60;

    @Option(
        names = "--queries",
        paramLabel = "RATE",
        description = "Queries a second. Default: ${DEFAULT-VALUE}.")
    double queryRate = 100;

    @Option(
        names = "--writes",
        paramLabel = "RATE",
        description = "Database writes a second. Default: ${DEFAULT-VALUE}.")
    double writeRate = 10;

    @Option(
        names = "--edits",
        paramLabel = "RATE",
        description = "Mapping edits a second. Default: ${DEFAULT-VALUE}.")
    double editRate = 1;

    @Option(
        names = "--faults",
        paramLabel = "RATE",
        description = "Faults a second, of which two run at once. Default: ${DEFAULT-VALUE}.")
    double faultRate = 0.3;

    @Option(
        names = "--role-changes",
        paramLabel = "RATE",
        description =
            "Voter replacements and changes of relay and coordinator roles a second. Use it on all hosts or on none. Default: ${DEFAULT-VALUE}.")
    double roleChangeRate = 0;

    @Option(
        names = "--cache-probes",
        paramLabel = "RATE",
        description =
            "Writes a second that change the answer of a repeated query. Default: ${DEFAULT-VALUE}.")
    double cacheProbeRate = 0;

    @Option(
        names = "--query-variants",
        paramLabel = "RATE",
        description =
            "Queries a second with random columns, conditions and joins. Default: ${DEFAULT-VALUE}.")
    double queryVariantRate = 0;

    @Option(
        names = "--maintenance",
        paramLabel = "RATE",
        description =
            "Bursts a second of updates across two tables, reloads, table swaps or file replacements. Default: ${DEFAULT-VALUE}.")
    double maintenanceRate = 0;

    @Option(
        names = "--delayed-changes",
        paramLabel = "RATE",
        description =
            "Duplicates a second of a mapping change that arrive after a later change. Default: ${DEFAULT-VALUE}.")
    double delayedChangeRate = 0;

    @Option(
        names = "--publishes",
        paramLabel = "RATE",
        description =
            "Publishes a second that add or withdraw a letter. Default: ${DEFAULT-VALUE}.")
    double publishRate = 0;

    @Option(
        names = "--snapshot-faults",
        paramLabel = "RATE",
        description =
            "Faults a second during publishes, such as a full disk or an outdated mirror. Default: ${DEFAULT-VALUE}.")
    double snapshotFaultRate = 0;

    @Option(
        names = "--timeout-ms",
        paramLabel = "N",
        description = "The timeout of each query. Default: ${DEFAULT-VALUE}.")
    long queryTimeoutMillis = Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS;

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
      Recorder.recordHistory(
          stateDirectory,
          historyDirectory,
          Duration.ofSeconds(seconds),
          new Recorder.Rates(
              queryRate,
              writeRate,
              editRate,
              faultRate,
              roleChangeRate,
              cacheProbeRate,
              queryVariantRate,
              maintenanceRate,
              delayedChangeRate,
              publishRate,
              snapshotFaultRate),
          queryTimeoutMillis,
          seed);
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "audit",
      description =
          "Records the recovery and every version of the graph. Run it on each host, after all recorders have ended.")
  static final class Audit extends ClusterStep {
    @Override
    public Integer call() throws IOException {
      Auditor.auditCluster(stateDirectory, historyDirectory);
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(
      name = "verify",
      description = "Checks the files of all hosts. Exit status 1 if a promise was broken.")
  static final class Verify extends Step {
    @Option(
        names = "--clock-skew-ms",
        paramLabel = "N",
        description = "How far two recorders' clocks may differ. Default: ${DEFAULT-VALUE}.")
    long clockSkewMillis = 100;

    @Option(
        names = "--deadline-slack-ms",
        paramLabel = "N",
        description = "How late a response may reach the recorder. Default: ${DEFAULT-VALUE}.")
    long deadlineSlackMillis = 250;

    @Option(
        names = "--recovery-ms",
        paramLabel = "N",
        description =
            "How long after its end a fault explains refusals and unreached peers. Default: ${DEFAULT-VALUE}.")
    long recoveryMillis = 2000;

    @Option(
        names = "--unrecorded-faults",
        description =
            "Only counts refusals and unreached peers without a cause. Use it after partitions, power losses or overload.")
    boolean hasUnrecordedFaults;

    @Override
    public Integer call() throws IOException {
      Verifier.Report report =
          Verifier.verifyHistory(
              historyDirectory,
              new Verifier.Tolerances(
                  Duration.ofMillis(clockSkewMillis),
                  Duration.ofMillis(deadlineSlackMillis),
                  Duration.ofMillis(recoveryMillis),
                  hasUnrecordedFaults));
      report.violations().forEach(getOut()::println);
      report.counts().forEach((name, count) -> getOut().println(name + ": " + count));
      getOut().println("violations: " + report.violations().size());
      return report.violations().isEmpty() ? Main.EXIT_SUCCESS : Main.EXIT_ERROR;
    }
  }
}
