package org.peerquery.tools;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.Benchmark;
import org.peerquery.bench.LoadProfile;
import org.peerquery.bench.Report;
import org.peerquery.bench.ReportPrinter;
import org.peerquery.bench.Scenario;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.model.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = {
      "Measures a running cluster under load and churn.",
      "It checks the answers, and exits with status 1 if one is wrong."
    })
@SuppressWarnings("NullAway.Init")
final class BenchCommand extends ReportingCommand {
  @Parameters(
      paramLabel = "NETWORK",
      description = "A directory that 'generate' wrote, or any network with a file queries.jsonl.")
  private Path networkDirectory;

  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "The directory with cluster.json.")
  private Path stateDirectory;

  @Mixin private LoadOptions loadOptions;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Send one kind of query instead of the mix, such as by_person.")
  private @Nullable String onlyKind;

  @Option(
      names = "--hot-share",
      paramLabel = "SHARE",
      description =
          "Share of queries asked at the largest hub for one person. Default: ${DEFAULT-VALUE}.")
  private double hotShare = 0;

  @Option(names = "--gzip", description = "Ask for compressed answers.")
  private boolean gzip;

  @Option(
      names = "--full-coverage",
      description = "Ask for each path as a list of names, not for the compact form.")
  private boolean fullCoverage;

  @Option(
      names = "--writes",
      paramLabel = "RATE",
      description =
          "Commits per second, each to the database of a random local peer. Default: one a minute for each peer, or 0 over HTTPS.")
  private @Nullable Double writesPerSecond;

  @Option(
      names = "--publish-interval",
      paramLabel = "SECONDS",
      description =
          "Time between two publishes of each snapshot member, or 0 for none. Default: ${DEFAULT-VALUE}.")
  private int publishIntervalSeconds = 3600;

  @Option(
      names = "--down-share",
      paramLabel = "SHARE",
      description = "Share of local peers that are down throughout. Default: ${DEFAULT-VALUE}.")
  private double downShare = 0;

  @Option(
      names = "--late-share",
      paramLabel = "SHARE",
      description =
          "Share of local peers that reply late to other members. Default: ${DEFAULT-VALUE}.")
  private double lateShare = 0;

  @Option(
      names = "--late-ms",
      paramLabel = "MS",
      description = "The delay of --late-share. Default: ${DEFAULT-VALUE}.")
  private int lateMillis = 300;

  @Option(
      names = "--restarts-per-hour",
      paramLabel = "SHARE",
      description =
          "Share of local peers that go down each hour, a third of them paused. Default: ${DEFAULT-VALUE}.")
  private double restartsPerHour = 0.05;

  @Option(
      names = "--downtime",
      paramLabel = "SECONDS",
      description = "How long a peer stays down. Default: ${DEFAULT-VALUE}.")
  private int downtimeSeconds = 15;

  @Option(
      names = "--edit-interval",
      paramLabel = "SECONDS",
      description = "Time between mapping edits, or 0 for none. Default: ${DEFAULT-VALUE}.")
  private int editIntervalSeconds = 30;

  @Option(
      names = "--role-fault",
      paramLabel = "kill|pause",
      description =
          "Take down the largest hub, a coordinator, a relay and the registry leader, 5 s into the measurement.")
  private Scenario.@Nullable Fault roleFault;

  @Option(
      names = "--outage",
      paramLabel = "NAME,START,END",
      description =
          "Declare that a peer or a host will be down between two Unix times, in seconds. Repeatable.")
  private List<String> outages = new ArrayList<>();

  @Option(
      names = "--extra-member",
      paramLabel = "NAME",
      description =
          "Declare a member that joins or leaves during the run, and is the source of no mapping. Repeatable.")
  private List<String> extraMembers = new ArrayList<>();

  @Option(
      names = "--audits",
      paramLabel = "N",
      description =
          "With queries.jsonl: how many pairs of an answer and a member the reference evaluator checks after the run. Default: ${DEFAULT-VALUE}.")
  private int auditCount = 400;

  @Option(
      names = "--samples",
      paramLabel = "FILE",
      description = "Write each query's start, latency and outcome to a new file, as JSON Lines.")
  private @Nullable Path sampleFile;

  @Option(
      names = "--json",
      description = "Print the report as JSON, and the summary line to standard error.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    LoadProfile profile = loadOptions.createProfile();
    Scenario scenario =
        new Scenario(
            onlyKind == null ? null : onlyKind.toLowerCase(Locale.ROOT),
            hotShare,
            gzip,
            fullCoverage,
            writesPerSecond,
            Duration.ofSeconds(publishIntervalSeconds),
            downShare,
            lateShare,
            Duration.ofMillis(lateMillis),
            restartsPerHour,
            Duration.ofSeconds(downtimeSeconds),
            Duration.ofSeconds(editIntervalSeconds),
            roleFault,
            outages.stream().map(this::parseOutage).toList(),
            extraMembers,
            auditCount);
    PrintWriter out = getOut();
    PrintWriter err = getErr();
    err.println(
        "Sending queries for "
            + profile.warmUp().plus(profile.duration()).toSeconds()
            + " s with --seed "
            + profile.seed());
    Report report;
    try (Writer sampleOutput =
        sampleFile == null
            ? null
            : Files.newBufferedWriter(sampleFile, StandardOpenOption.CREATE_NEW)) {
      report =
          Benchmark.runBenchmark(networkDirectory, stateDirectory, profile, scenario, sampleOutput);
    }
    if (json) {
      out.println(Json.MAPPER.writeValueAsString(report));
      err.println(ReportPrinter.formatSummaryLine(report));
    } else {
      ReportPrinter.printReport(report, out);
    }
    return report.wrongCount() == 0 ? Main.EXIT_SUCCESS : Main.EXIT_ERROR;
  }

  private Scenario.ExternalOutage parseOutage(String text) {
    String[] parts = text.split(",", -1);
    if (!text.matches("[^,]+,\\d{1,10},\\d{1,10}")
        || Long.parseLong(parts[1]) >= Long.parseLong(parts[2])) {
      throw createUsageError(
          "--outage must be NAME,START,END with START before END, but is '" + text + "'");
    }
    return new Scenario.ExternalOutage(
        parts[0],
        Instant.ofEpochSecond(Long.parseLong(parts[1])),
        Instant.ofEpochSecond(Long.parseLong(parts[2])));
  }
}
