package org.peerquery.tools;

import java.time.Duration;
import java.util.Random;
import org.peerquery.bench.LoadProfile;
import picocli.CommandLine.Option;

/** The options that all benchmarks share. */
final class LoadOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Queries per second. Default: ${DEFAULT-VALUE}.")
  private double rate = 400;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Load before the measurement. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds = 60;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Length of the measurement. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 600;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description =
          "Each query's deadline, and the latency that a failure counts as. Default: ${DEFAULT-VALUE}.")
  private int timeoutMs = 2000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Seed of the queries and faults. Default: random, so that new shapes are new to the cluster.")
  private long seed = new Random().nextInt(Integer.MAX_VALUE);

  LoadProfile createProfile() {
    return new LoadProfile(
        rate,
        Duration.ofSeconds(warmUpSeconds),
        Duration.ofSeconds(durationSeconds),
        Duration.ofMillis(timeoutMs),
        seed);
  }
}
