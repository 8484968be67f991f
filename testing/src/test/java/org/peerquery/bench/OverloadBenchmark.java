package org.peerquery.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.QueryKind;
import org.peerquery.generate.Workload;
import org.peerquery.model.Json;

/**
 * Sends open-loop load in consecutive phases to a cluster of a generated network, and prints the
 * rate and the latency of each outcome, refusals included. Unlike {@link Benchmark}, it does not
 * check rows. docs/benchmark.md has the command.
 *
 * <p>Arguments: {@code NETWORK STATE TIMEOUT_MS PHASE...}, where a phase has the form {@code
 * SECONDS:TRAFFIC=RATE[:TRAFFIC=RATE]...}.
 */
public final class OverloadBenchmark {
  private static final long WINDOW_SECONDS = Long.getLong("windowSeconds", 5);
  private static final Pattern OUTCOME = Pattern.compile("\"(?:status|code)\":\"(\\w+)\"");

  private enum Traffic {
    /** The queries of the main benchmark. */
    MIX,
    /** Queries by person, whose plans stay cached. */
    LOOKUP,
    /** Queries by person, all at the last peer. */
    GREEDY,
    /** Queries for all letters of the network, all at the last peer. */
    HEAVY
  }

  private record Result(String group, long latencyNanos) {}

  private final GeneratedNetwork network;
  private final QueryClient client;
  private final long timeoutMillis;
  private final Random random = new Random();
  private final Workload workload;
  private final List<CompletableFuture<Result>> results = new ArrayList<>();
  private long maxLagNanos;

  private OverloadBenchmark(GeneratedNetwork network, QueryClient client, long timeoutMillis) {
    this.network = network;
    this.client = client;
    this.timeoutMillis = timeoutMillis;
    workload = new Workload(network, random.nextLong());
  }

  public static void main(String[] arguments) throws IOException {
    GeneratedNetwork network =
        new GeneratedNetwork(NetworkSpec.readManifest(Path.of(arguments[0])));
    long timeoutMillis = Long.parseLong(arguments[2]);
    try (ClusterUnderTest cluster =
            new ClusterUnderTest(Topology.describeNetwork(network), Path.of(arguments[1]));
        QueryClient client =
            new QueryClient(
                cluster.getPeers(),
                cluster.getCaFile(),
                Duration.ofMillis(2 * timeoutMillis),
                /* gzip= */ false)) {
      OverloadBenchmark benchmark = new OverloadBenchmark(network, client, timeoutMillis);
      benchmark.runPhases(List.of(arguments).subList(3, arguments.length));
      benchmark.printResults();
    }
  }

  private void runPhases(List<String> phases) throws JsonProcessingException {
    // Loads the client's classes before the timing starts. The peer refuses the empty body.
    var _ = encodeQuery(drawQuery(Traffic.MIX));
    client.postQuery(0, new byte[0]).join();
    long startNanos = System.nanoTime();
    long offsetNanos = 0;
    long endOffsetNanos = 0;
    for (String phase : phases) {
      String[] fields = phase.split("[:=]", -1);
      endOffsetNanos += TimeUnit.SECONDS.toNanos(Long.parseLong(fields[0]));
      TreeMap<Double, Traffic> trafficByCumulativeRate = new TreeMap<>();
      double totalRate = 0;
      for (int index = 1; index < fields.length; index += 2) {
        trafficByCumulativeRate.put(
            totalRate, Traffic.valueOf(fields[index].toUpperCase(Locale.ROOT)));
        totalRate += Double.parseDouble(fields[index + 1]);
      }
      for (;
          offsetNanos < endOffsetNanos;
          offsetNanos += (long) (random.nextExponential() * 1e9 / totalRate)) {
        sendQuery(
            trafficByCumulativeRate.floorEntry(random.nextDouble(totalRate)).getValue(),
            startNanos + offsetNanos,
            TimeUnit.NANOSECONDS.toSeconds(offsetNanos) / WINDOW_SECONDS * WINDOW_SECONDS);
      }
    }
  }

  private void sendQuery(Traffic traffic, long scheduledNanos, long windowStartSeconds)
      throws JsonProcessingException {
    LetterQuery query = drawQuery(traffic);
    byte[] body = encodeQuery(query);
    OpenLoop.waitUntil(scheduledNanos);
    maxLagNanos = Math.max(maxLagNanos, System.nanoTime() - scheduledNanos);
    results.add(
        client
            .postQuery(query.asker(), body)
            .thenApply(
                response ->
                    new Result(
                        "%4d s  %-6s  %-26s"
                            .formatted(
                                windowStartSeconds, traffic, describeOutcome(query, response)),
                        response.finishedNanos() - scheduledNanos)));
  }

  private LetterQuery drawQuery(Traffic traffic) {
    int lastPeer = network.getPeerNames().size() - 1;
    LetterQuery lookup = workload.drawQuery(QueryKind.BY_PERSON, lastPeer, workload.drawPerson());
    return switch (traffic) {
      case MIX -> workload.drawQuery();
      case LOOKUP -> workload.redirectQuery(lookup, workload.drawAsker() % lastPeer);
      case GREEDY -> lookup;
      case HEAVY ->
          new LetterQuery(
              lookup.kind(),
              lastPeer,
              lookup.person(),
              lookup.outputs(),
              List.of(),
              false,
              null,
              0);
    };
  }

  private byte[] encodeQuery(LetterQuery query) throws JsonProcessingException {
    LetterQuery.Statement statement = query.formatStatement(network);
    return Json.MAPPER.writeValueAsBytes(
        Map.of("sql", statement.sql(), "params", statement.params(), "timeout_ms", timeoutMillis));
  }

  private String describeOutcome(LetterQuery query, QueryClient.Response response) {
    String prefix =
        new String(
            response.body(), 0, Math.min(100, response.body().length), StandardCharsets.UTF_8);
    if (response.status() == 0) {
      return prefix + " at " + network.getPeerNames().get(query.asker());
    }
    Matcher matcher = OUTCOME.matcher(prefix);
    return response.status() + " " + (matcher.find() ? matcher.group(1) : prefix);
  }

  private void printResults() {
    Map<String, LongStream.Builder> latenciesByGroup = new TreeMap<>();
    for (CompletableFuture<Result> future : results) {
      Result result = future.join();
      latenciesByGroup
          .computeIfAbsent(result.group(), _ -> LongStream.builder())
          .add(result.latencyNanos());
    }
    latenciesByGroup.forEach(
        (group, builder) -> {
          long[] latencies = builder.build().sorted().toArray();
          System.out.printf(
              Locale.ROOT,
              "%s %8.1f/s  p50 %5.0f  p99 %5.0f  max %5.0f ms%n",
              group,
              (double) latencies.length / WINDOW_SECONDS,
              latencies[latencies.length / 2] / 1e6,
              latencies[(int) (latencies.length * 0.99)] / 1e6,
              latencies[latencies.length - 1] / 1e6);
        });
    System.out.printf(Locale.ROOT, "longest scheduling lag: %.0f ms%n", maxLagNanos / 1e6);
  }
}
