package org.peerquery.tools;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.EditLine;
import org.peerquery.bench.JsonLines;
import org.peerquery.bench.QueryLine;
import org.peerquery.bench.engine.EngineBenchmark;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench-engine",
    description = "Measures the CPU time of planning and executing queries, without a cluster.")
@SuppressWarnings("NullAway.Init")
final class EngineBenchCommand extends ReportingCommand {
  @Parameters(paramLabel = "NETWORK", description = "Any network directory.")
  private Path networkDirectory;

  @Option(
      names = "--queries",
      paramLabel = "FILE",
      description = "JSON lines with peer, sql and params. Default: NETWORK/queries.jsonl.")
  private @Nullable Path queryFile;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Queries in each round. Default: ${DEFAULT-VALUE}.")
  private int queryCount = 100;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Each round continues in the file. Default: ${DEFAULT-VALUE}.")
  private int roundCount = 1;

  @Option(names = "--skip", paramLabel = "N", description = "Start after the first N queries.")
  private int skippedCount;

  @Option(names = "--repeat", description = "Run the same queries each round, on a new planner.")
  private boolean repeats;

  @Option(
      names = "--edits",
      paramLabel = "FILE",
      description = "JSON lines with mapping and sql. One is applied between two rounds.")
  private @Nullable Path editFile;

  @Option(
      names = "--prepare",
      description = "Plan for each asker first, as an idle coordinator does.")
  private boolean prepares;

  @Option(names = "--execute", description = "Also execute each query on the databases.")
  private boolean executes;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Execute, and write a digest of each answer.")
  private @Nullable Path recordFile;

  @Option(
      names = "--compare",
      paramLabel = "FILE",
      description = "Execute, and compare each answer with the digest that --record wrote.")
  private @Nullable Path compareFile;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Concurrent queries. Default: ${DEFAULT-VALUE}.")
  private int threadCount = 1;

  @Option(
      names = "--timeout-ms",
      paramLabel = "N",
      description = "Each query's deadline. Default: ${DEFAULT-VALUE}.")
  private int timeoutMillis = 600_000;

  @Override
  public Integer call() throws IOException {
    if (queryCount < 1 || roundCount < 1 || threadCount < 1 || timeoutMillis < 1) {
      throw createUsageError("--count, --rounds, --threads and --timeout-ms must be at least 1");
    }
    Path file =
        Objects.requireNonNullElse(queryFile, networkDirectory.resolve(QueryLine.FILE_NAME));
    List<QueryLine> queries = JsonLines.readFile(file, QueryLine.class);
    if (skippedCount < 0 || skippedCount >= queries.size()) {
      throw createUsageError(
          file + " has " + queries.size() + " queries, but --skip is " + skippedCount);
    }
    List<EditLine> edits =
        editFile == null ? List.of() : JsonLines.readFile(editFile, EditLine.class);
    try (EngineBenchmark benchmark =
        new EngineBenchmark(
            NetworkData.loadNetwork(NetworkDirectory.scanDirectory(networkDirectory)),
            queries,
            executes || recordFile != null || compareFile != null,
            threadCount,
            timeoutMillis,
            getOut())) {
      for (int round = 0; round < roundCount; round++) {
        if (repeats) {
          benchmark.resetPlanner();
        }
        if (prepares && (repeats || round == 0)) {
          benchmark.prepareAskers();
        }
        if (round > 0 && round <= edits.size()) {
          benchmark.applyEdit(edits.get(round - 1));
        }
        benchmark.runRound(skippedCount + (repeats ? 0 : round * queryCount), queryCount);
      }
      if (recordFile != null) {
        benchmark.writeDigests(recordFile);
      }
      boolean isEqual = compareFile == null || benchmark.compareDigests(compareFile);
      return isEqual && benchmark.hasOnlyFullPlans() ? Main.EXIT_SUCCESS : Main.EXIT_ERROR;
    }
  }
}
