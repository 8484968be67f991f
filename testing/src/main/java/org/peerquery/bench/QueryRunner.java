package org.peerquery.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import org.peerquery.bench.QueryClient.Response;
import org.peerquery.generate.Accession;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.Workload;
import org.peerquery.model.Json;

/** Draws, sends and checks queries. A query's latency ends before its check begins. */
final class QueryRunner implements AutoCloseable {
  /** How long after a query's deadline its partial answer may still arrive. */
  private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(2);

  /** One thread checks about 300 answers a second at 800 peers. */
  private static final int CHECKER_THREAD_COUNT =
      Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

  private static final int MAX_UNCHECKED_RESPONSES = 2000;

  private final GeneratedNetwork network;
  private final OutageLog outages;
  private final VersionHistory history;
  private final DataHistory dataHistory;
  private final Scenario scenario;
  private final long timeoutMs;
  private final Workload workload;

  /** Separate, so that outages do not change the seeded stream of {@code workload}. */
  private final Workload redirectWorkload;

  private final Set<String> sentTexts = ConcurrentHashMap.newKeySet();
  private final Random random;
  private final int largestHub;
  private final AnswerReader reader;
  private final QueryClient client;
  private final Queue<LetterQuery> requestedQueries = new ConcurrentLinkedQueue<>();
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
      LetterQuery query,
      boolean neverSent,
      boolean redirected,
      long minVersion,
      long minDataVersion,
      long scheduledNanos,
      OpenLoop loop) {}

  QueryRunner(
      ClusterUnderTest cluster,
      VersionHistory history,
      DataHistory dataHistory,
      LoadProfile profile,
      Scenario scenario)
      throws IOException {
    this.history = history;
    this.dataHistory = dataHistory;
    this.scenario = scenario;
    network = cluster.getNetwork();
    outages = cluster.getOutages();
    timeoutMs = profile.timeout().toMillis();
    workload = new Workload(network, profile.seed());
    redirectWorkload = new Workload(network, profile.seed() + 3);
    random = new Random(~profile.seed());
    largestHub = network.listPeersByLinkCount().getFirst();
    reader = new AnswerReader(network);
    client =
        new QueryClient(
            cluster.getPeers(),
            cluster.getCaFile(),
            profile.timeout().plus(RESPONSE_MARGIN),
            scenario.gzip());
  }

  /** Makes {@code query} take the next scheduled start. */
  void requestQuery(LetterQuery query) {
    requestedQueries.add(query);
  }

  /** Redirects the queries in flight at {@code peer}, which has just gone down. */
  void abandonPeer(int peer) {
    client.closeConnections(peer);
  }

  /** Only the scheduling thread calls this. */
  CompletableFuture<Sample> startQuery(OpenLoop loop, long scheduledNanos) {
    LetterQuery query = requestedQueries.poll();
    if (query == null || (scenario.onlyKind() != null && query.kind() != scenario.onlyKind())) {
      boolean hot = random.nextDouble() < scenario.hotShare();
      query =
          workload.drawQuery(
              Objects.requireNonNullElseGet(scenario.onlyKind(), workload::drawKind),
              hot ? largestHub : workload.drawAsker(),
              hot ? 0 : workload.drawPerson());
    }
    return sendQuery(query, false, scheduledNanos, loop);
  }

  private CompletableFuture<Sample> sendQuery(
      LetterQuery query, boolean redirected, long scheduledNanos, OpenLoop loop) {
    int asker = query.asker();
    for (int skipped = 0;
        skipped < network.getSpec().peerCount() && outages.isDown(asker);
        skipped++) {
      asker = (asker + 1) % network.getSpec().peerCount();
    }
    LetterQuery sentQuery = query;
    if (asker != query.asker()) {
      synchronized (redirectWorkload) {
        sentQuery = redirectWorkload.redirectQuery(query, asker);
      }
    }
    LetterQuery.Statement statement = sentQuery.formatStatement(network);
    Attempt attempt =
        new Attempt(
            sentQuery,
            sentTexts.add(asker + " " + statement.sql()),
            redirected || asker != query.asker(),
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
    LetterQuery query = attempt.query();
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
        ReceivedAnswer answer = reader.readAnswer(decodeBody(response), query.asker());
        return history
            .findOracle(answer.version())
            .thenCombine(
                dataHistory.findAccessionSets(query, answer.dataVersion()),
                (oracle, accessionSets) ->
                    createSample(
                        attempt,
                        finishedNanos,
                        checkAnswer(attempt, finishedNanos, answer, oracle, accessionSets),
                        answer.rows().size(),
                        responseBytes));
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
        createSample(attempt, finishedNanos, failure, 0, responseBytes));
  }

  private byte[] decodeBody(Response response) throws IOException {
    if (!scenario.gzip()) {
      return response.body();
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(response.body()))) {
      return input.readAllBytes();
    }
  }

  /** Returns the best verdict for any of {@code accessionSets}. */
  private Verdict checkAnswer(
      Attempt attempt,
      long finishedNanos,
      ReceivedAnswer answer,
      AnswerOracle oracle,
      List<List<Accession>> accessionSets) {
    if (answer.dataVersion() < attempt.minDataVersion()) {
      return Verdict.createWrong(
          "stale data version", answer.dataVersion() + " is below " + attempt.minDataVersion());
    }
    return accessionSets.stream()
        .map(
            accessions ->
                new AnswerChecker(
                        answer,
                        oracle.computeAnswer(attempt.query(), accessions),
                        network.getPeerNames())
                    .checkAnswer(
                        attempt.minVersion(),
                        peer ->
                            outages.explainsUnreached(
                                peer, attempt.scheduledNanos(), finishedNanos)))
        .min(Comparator.comparing(Verdict::outcome))
        .orElseThrow();
  }

  private Sample createSample(
      Attempt attempt, long finishedNanos, Verdict verdict, int rowCount, int responseBytes) {
    LetterQuery query = attempt.query();
    OpenLoop loop = attempt.loop();
    Verdict described =
        verdict.outcome().isSuccess()
            ? verdict
            : new Verdict(
                verdict.outcome(),
                verdict.reason(),
                verdict.detail()
                    + "; at "
                    + network.getPeerNames().get(query.asker())
                    + ": "
                    + query.formatStatement(network).toString().replace('\n', ' '));
    return new Sample(
        query.kind(),
        attempt.neverSent(),
        attempt.scheduledNanos() - loop.getMeasurementStartNanos(),
        loop.computeLatencyNanos(attempt.scheduledNanos(), finishedNanos, verdict),
        described,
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
