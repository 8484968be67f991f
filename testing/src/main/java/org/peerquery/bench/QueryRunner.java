package org.peerquery.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.QueryClient.Response;
import org.peerquery.bench.Traffic.Request;
import org.peerquery.model.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Draws, sends and checks queries. A query's latency ends before its check begins. */
final class QueryRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueryRunner.class);

  /** How long after a query's deadline its partial answer may still arrive. */
  private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(2);

  /** One thread checks about 300 answers a second at 800 peers. */
  private static final int CHECKER_THREAD_COUNT =
      Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

  private static final int MAX_UNCHECKED_RESPONSES = 2000;

  private final Traffic traffic;
  private final OutageLog outages;
  private final VersionHistory history;
  private final DataHistory dataHistory;
  private final Scenario scenario;
  private final long timeoutMs;
  private final Set<String> sentTexts = ConcurrentHashMap.newKeySet();
  private final AnswerReader reader;
  private final QueryClient client;
  private final Queue<Request> requestedQueries = new ConcurrentLinkedQueue<>();
  private final ThreadPoolExecutor checkers =
      new ThreadPoolExecutor(
          CHECKER_THREAD_COUNT,
          CHECKER_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_UNCHECKED_RESPONSES),
          new ThreadPoolExecutor.CallerRunsPolicy());

  /** One query as last sent, without its response. */
  private record Attempt(
      Request query,
      boolean neverSent,
      boolean redirected,
      long minVersion,
      long minDataVersion,
      long scheduledNanos,
      OpenLoop loop) {}

  QueryRunner(
      ClusterUnderTest cluster,
      Traffic traffic,
      VersionHistory history,
      DataHistory dataHistory,
      LoadProfile profile,
      Scenario scenario)
      throws IOException {
    this.history = history;
    this.dataHistory = dataHistory;
    this.scenario = scenario;
    this.traffic = traffic;
    outages = cluster.getOutages();
    timeoutMs = profile.timeout().toMillis();
    reader = new AnswerReader(traffic.getTopology(), scenario.extraMembers());
    client =
        new QueryClient(
            cluster.getPeers(),
            cluster.getCaFile(),
            profile.timeout().plus(RESPONSE_MARGIN),
            scenario.gzip());
  }

  /** Makes {@code query} take the next scheduled start. */
  void requestQuery(Request query) {
    requestedQueries.add(query);
  }

  /** Redirects the queries in flight at {@code peer}, which has just gone down. */
  void abandonPeer(int peer) {
    client.closeConnections(peer);
  }

  /** Only the scheduling thread calls this. */
  CompletableFuture<Sample> startQuery(OpenLoop loop, long scheduledNanos) {
    Request query = requestedQueries.poll();
    if (query == null
        || (scenario.onlyKind() != null && !query.line().kind().equals(scenario.onlyKind()))) {
      query = traffic.drawQuery();
    }
    return sendQuery(query, false, scheduledNanos, loop);
  }

  private CompletableFuture<Sample> sendQuery(
      Request query, boolean redirected, long scheduledNanos, OpenLoop loop) {
    boolean isAskerDown = outages.isDown(query.asker());
    Request sentQuery = isAskerDown ? query.redirectRequest(outages::isDown) : query;
    int asker = sentQuery.asker();
    QueryLine statement = sentQuery.line();
    Attempt attempt =
        new Attempt(
            sentQuery,
            sentTexts.add(asker + " " + statement.sql()),
            redirected || isAskerDown,
            history.getAcknowledgedVersion(),
            dataHistory.getAcknowledgedVersion(),
            scheduledNanos,
            loop);
    byte[] body;
    try {
      body =
          Json.MAPPER.writeValueAsBytes(
              Map.of(
                  "sql",
                  statement.sql(),
                  "params",
                  statement.params(),
                  "timeout_ms",
                  timeoutMs,
                  "coverage",
                  scenario.fullCoverage() ? "full" : "compact"));
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
    return client
        .postQuery(asker, body)
        .thenComposeAsync(response -> handleResponse(attempt, response), checkers);
  }

  private CompletableFuture<Sample> handleResponse(Attempt attempt, Response response) {
    Request query = attempt.query();
    long finishedNanos = response.finishedNanos();
    int responseBytes = response.body().length;
    if (response.status() == 0
        && outages.isDown(query.asker())
        && finishedNanos - attempt.scheduledNanos() < timeoutMs * 1_000_000) {
      return sendQuery(query, true, attempt.scheduledNanos(), attempt.loop());
    }
    Verdict failure;
    if (response.status() == 200) {
      try {
        byte[] body = decodeBody(response);
        ReceivedAnswer answer = reader.readAnswer(body, query.asker());
        return history
            .findEditCount(answer.version())
            .thenCompose(editCount -> checkAnswer(attempt, finishedNanos, answer, body, editCount))
            .thenApply(
                verdict -> createSample(attempt, finishedNanos, verdict, answer, responseBytes));
      } catch (IOException exception) {
        failure = Verdict.createWrong("malformed answer", exception);
      }
    } else {
      String text = new String(response.body(), StandardCharsets.UTF_8);
      failure =
          new Verdict(
              Outcome.REFUSED, response.status() == 0 ? text : "HTTP " + response.status(), text);
    }
    return CompletableFuture.completedFuture(
        createSample(attempt, finishedNanos, failure, null, responseBytes));
  }

  private byte[] decodeBody(Response response) throws IOException {
    if (!scenario.gzip()) {
      return response.body();
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(response.body()))) {
      return input.readAllBytes();
    }
  }

  private CompletableFuture<Verdict> checkAnswer(
      Attempt attempt, long finishedNanos, ReceivedAnswer answer, byte[] body, int editCount) {
    if (answer.dataVersion() < attempt.minDataVersion()) {
      return CompletableFuture.completedFuture(
          Verdict.createWrong(
              "stale data version",
              answer.dataVersion() + " is below " + attempt.minDataVersion()));
    }
    Traffic.Context context =
        new Traffic.Context(
            attempt.scheduledNanos(),
            attempt.minVersion(),
            editCount,
            dataHistory,
            peer -> outages.explainsUnreached(peer, attempt.scheduledNanos(), finishedNanos));
    return attempt.query().checkAnswer(answer, body, context);
  }

  private Sample createSample(
      Attempt attempt,
      long finishedNanos,
      Verdict verdict,
      @Nullable ReceivedAnswer answer,
      int responseBytes) {
    Request query = attempt.query();
    int rowCount = answer == null ? 0 : answer.rows().size();
    if (LOG.isDebugEnabled()) {
      // Unlike the file of --samples, this can be read during a run, and survives one that fails.
      LOG.debug(
          "sample id={} start_unix_ms={} elapsed_us={} asker={} kind={} outcome={} row_count={} byte_count={} unreached_count={} reason={}: {}",
          answer == null ? "" : answer.queryId(),
          System.currentTimeMillis() - (System.nanoTime() - attempt.scheduledNanos()) / 1_000_000,
          (finishedNanos - attempt.scheduledNanos()) / 1_000,
          query.line().peer(),
          query.line().kind(),
          Report.formatName(verdict.outcome()),
          rowCount,
          responseBytes,
          answer == null ? 0 : answer.unreached().size(),
          verdict.reason().strip(),
          (verdict.outcome() == Outcome.WRONG ? verdict.describeQuery(query.line()) : verdict)
              .detail()
              .strip());
    }
    OpenLoop loop = attempt.loop();
    return new Sample(
        query.line().kind(),
        attempt.neverSent(),
        attempt.scheduledNanos() - loop.getMeasurementStartNanos(),
        loop.computeLatencyNanos(attempt.scheduledNanos(), finishedNanos, verdict),
        verdict.describeQuery(query.line()),
        rowCount,
        responseBytes,
        attempt.redirected());
  }

  @Override
  public void close() {
    client.close();
    checkers.shutdownNow();
  }
}
