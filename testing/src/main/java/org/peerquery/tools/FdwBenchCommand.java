package org.peerquery.tools;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.peerquery.bench.FdwBenchmark;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench-fdw",
    description = {
      "Measures the by-person query on postgres_fdw, for comparison.",
      "It creates one database per peer on a scratch PostgreSQL server; bench/compare-fdw starts one."
    })
@SuppressWarnings("NullAway.Init")
final class FdwBenchCommand extends ReportingCommand {
  @Parameters(paramLabel = "NETWORK", description = "The directory that 'generate' wrote.")
  private Path networkDirectory;

  @Option(
      names = "--port",
      required = true,
      paramLabel = "N",
      description = "The port of a server on 127.0.0.1 that trusts the user postgres.")
  private int port;

  @Option(
      names = "--pool",
      paramLabel = "N",
      description =
          "Connections to the hub database. Each holds one to every member. Default: ${DEFAULT-VALUE}.")
  private int poolSize = 16;

  @Option(
      names = "--central",
      description = "Query one table that holds all members' letters, without postgres_fdw.")
  private boolean isCentral;

  @Mixin private LoadOptions loadOptions;

  @Override
  public Integer call() throws IOException {
    if (poolSize < 1) {
      throw createUsageError("--pool must be at least 1, but is " + poolSize);
    }
    FdwBenchmark benchmark =
        new FdwBenchmark(
            new GeneratedNetwork(NetworkSpec.readManifest(networkDirectory)),
            loadOptions.createProfile());
    try {
      return benchmark.runBenchmark(port, poolSize, isCentral, getOut())
          ? Main.EXIT_SUCCESS
          : Main.EXIT_ERROR;
    } catch (SQLException exception) {
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR,
          "PostgreSQL at port " + port + ": " + exception.getMessage(),
          exception);
    }
  }
}
