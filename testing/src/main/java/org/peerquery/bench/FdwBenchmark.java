package org.peerquery.bench;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.Report.QueryGroup;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.Workload;
import org.peerquery.model.Row;

/**
 * Sends the by-person query to a {@link FdwFederation}, with the arrivals and persons of {@link
 * Benchmark}.
 */
public final class FdwBenchmark {
  private final GeneratedNetwork network;
  private final LoadProfile profile;
  private final BlockingQueue<Connection> idleConnections = new LinkedBlockingQueue<>();

  public FdwBenchmark(GeneratedNetwork network, LoadProfile profile) {
    this.network = network;
    this.profile = profile;
  }

  /** Prints the result, and returns whether no answer was wrong. */
  public boolean runBenchmark(int port, int poolSize, boolean isCentral, PrintWriter out)
      throws SQLException {
    FdwFederation federation = new FdwFederation(network, port);
    federation.createDatabases();
    Workload workload = new Workload(network, profile.seed());
    try (ExecutorService executor = Executors.newFixedThreadPool(poolSize)) {
      for (int index = 0; index < poolSize; index++) {
        Connection connection = federation.openQueryConnection(isCentral);
        idleConnections.add(connection);
        // The first query opens this session's connections to all members.
        fetchRows(connection, workload.createFullQuery(0, 0));
      }
      ProcessHandle server = FdwFederation.findServerProcess(idleConnections.element());
      OpenLoop loop = new OpenLoop(profile);
      CompletableFuture<Double> startCpuSeconds =
          CompletableFuture.supplyAsync(
              () -> readCpuSeconds(server),
              CompletableFuture.delayedExecutor(profile.warmUp().toNanos(), TimeUnit.NANOSECONDS));
      OpenLoop.Result result =
          loop.runQueries(
              scheduledNanos -> {
                LetterQuery query = workload.createFullQuery(0, workload.drawPerson());
                return CompletableFuture.supplyAsync(
                    () -> runQuery(query, loop, scheduledNanos), executor);
              });
      double cpuSeconds = readCpuSeconds(server) - startCpuSeconds.join();
      QueryGroup total =
          QueryGroup.summarizeSamples(
              Report.selectInterval(result.samples(), Duration.ZERO, profile.duration()));
      ReportPrinter.printFailures(Report.groupFailures(result.samples()), out);
      out.printf(
          Locale.ROOT,
          "%s, %d members, %.0f queries/s: %s; %d complete, %d refused, %d wrong; %.1f rows; CPU %.2f ms per query%n",
          isCentral ? "central PostgreSQL" : "postgres_fdw",
          network.getSpec().peerCount(),
          profile.rate(),
          total.latency().formatPercentiles(),
          total.completeCount(),
          total.refusedCount(),
          total.wrongCount(),
          total.meanRowCount(),
          cpuSeconds * 1000 / Math.max(1, total.latency().count()));
      return result.samples().stream()
          .noneMatch(sample -> sample.verdict().outcome() == Outcome.WRONG);
    } finally {
      for (Connection connection : idleConnections) {
        connection.close();
      }
    }
  }

  private Sample runQuery(LetterQuery query, OpenLoop loop, long scheduledNanos) {
    List<Row> rows = List.of();
    String refusal = null;
    Connection connection = idleConnections.remove();
    try {
      if (System.nanoTime() - scheduledNanos > profile.timeout().toNanos()) {
        refusal = "no free connection before the timeout";
      } else {
        rows = fetchRows(connection, query);
      }
    } catch (SQLException exception) {
      refusal = exception.toString();
    } finally {
      idleConnections.add(connection);
    }
    long finishedNanos = System.nanoTime();
    List<Row> expectedRows = network.listMatchingLetters(query, FdwFederation.FIELDS);
    Verdict verdict =
        refusal != null
            ? new Verdict(Outcome.REFUSED, refusal, "")
            : rows.size() == expectedRows.size() && new HashSet<>(rows).containsAll(expectedRows)
                ? Verdict.COMPLETE
                : Verdict.createWrong("wrong rows", query);
    return new Sample(
        Report.formatName(query.kind()),
        false,
        scheduledNanos - loop.getMeasurementStartNanos(),
        loop.computeLatencyNanos(scheduledNanos, finishedNanos, verdict),
        verdict,
        rows.size(),
        0,
        false);
  }

  /** The driver keeps each connection's server-side prepared statement across calls. */
  private List<Row> fetchRows(Connection connection, LetterQuery query) throws SQLException {
    String sql =
        FdwFederation.FIELDS.stream()
            .map(LetterQuery::getColumnName)
            .collect(Collectors.joining(", ", "SELECT ", " FROM letter WHERE sender = ?"));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, query.conditions().getFirst().operands().getFirst());
      List<Row> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          @Nullable Object[] cells = new Object[FdwFederation.FIELDS.size()];
          for (int column = 0; column < cells.length; column++) {
            cells[column] = result.getString(column + 1);
          }
          rows.add(new Row(cells));
        }
      }
      return rows;
    }
  }

  private static double readCpuSeconds(ProcessHandle server) {
    return Stream.concat(Stream.of(server), server.children())
        .mapToDouble(Processes::readCpuSeconds)
        .sum();
  }
}
