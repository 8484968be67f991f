package org.peerquery.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.sql.FittedMapping;
import org.peerquery.sql.RetainedLinks;

/** Checks a history against the promises of docs/guarantees.md. */
public final class Verifier {
  /**
   * The outcome of verifying one history.
   *
   * @param counts how often each kind of operation and outcome occurred
   */
  public record Report(List<Violation> violations, SortedMap<String, Long> counts) {}

  /**
   * What the verifier allows for.
   *
   * @param clockSkew how far the clocks of two recorders may differ
   * @param deadlineSlack how long after its {@code timeout_ms} a response may reach the recorder
   * @param recoveryTime how long after its end a fault explains refusals and unreached peers
   * @param hasUnrecordedFaults whether those may also have causes that the history lacks
   */
  public record Tolerances(
      Duration clockSkew,
      Duration deadlineSlack,
      Duration recoveryTime,
      boolean hasUnrecordedFaults) {}

  private final NavigableMap<Long, GraphSnapshot> snapshots = new TreeMap<>();
  private final Map<Long, MappingGraph> graphs = new HashMap<>();
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final List<Operation> faults;
  private final Set<String> leavingPeers = new HashSet<>();
  private final PublishHistory publishes;
  private final StoredLetters letters;
  private final ChangeVerifier changes;
  private final CauseVerifier causes;
  private final Tolerances tolerances;

  private Verifier(List<Operation> operations, Tolerances tolerances) throws IOException {
    this.tolerances = tolerances;
    Map<List<?>, FittedMapping> parsedMappings = new HashMap<>();
    NavigableMap<Long, MappingGraph> savedGraphs = new TreeMap<>();
    for (Operation operation : operations) {
      if (operation.request() instanceof Request.ReadVersion read) {
        GraphSnapshot snapshot =
            Json.MAPPER.readValue(operation.response().body(), GraphSnapshot.class);
        snapshots.put(read.version(), snapshot);
        savedGraphs.put(read.version(), snapshot.compileGraph(parsedMappings));
      } else if (operation.request() instanceof Request.Leave leave) {
        leavingPeers.add(leave.peer());
      }
    }
    RetainedLinks links = new RetainedLinks();
    savedGraphs.forEach(
        (version, graph) ->
            graphs.put(
                version,
                links.addLinks(graph, new SnapshotHistory(version, snapshots, savedGraphs))));
    if (snapshots.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the history holds no version of the graph; run 'history audit' first");
    }
    faults =
        operations.stream()
            .filter(operation -> operation.request() instanceof Request.Fault)
            .toList();
    long skewMicros = tolerances.clockSkew().toNanos() / 1000;
    List<Operation> boundedOperations =
        operations.stream().map(this::boundInterruptedOperation).toList();
    publishes = new PublishHistory(boundedOperations, skewMicros);
    letters = new StoredLetters(operations, publishes, skewMicros);
    changes = new ChangeVerifier(operations, snapshots, skewMicros);
    causes =
        new CauseVerifier(
            boundedOperations,
            snapshots,
            publishes,
            skewMicros,
            tolerances.recoveryTime().toNanos() / 1000);
  }

  /** Verifies all files of {@code historyDirectory}. */
  public static Report verifyHistory(Path historyDirectory, Tolerances tolerances)
      throws IOException {
    return verifyOperations(History.readOperations(historyDirectory), tolerances);
  }

  static Report verifyOperations(List<Operation> operations, Tolerances tolerances)
      throws IOException {
    Verifier verifier = new Verifier(operations, tolerances);
    List<Violation> violations = new ArrayList<>(verifier.changes.checkChanges());
    violations.addAll(
        operations.parallelStream()
            .flatMap(operation -> verifier.checkOperation(operation).stream())
            .toList());
    return new Report(violations, new TreeMap<>(verifier.counts));
  }

  /**
   * Ends a fault or a publish whose recorder died when the next recorder has started its peers.
   * Otherwise it would excuse those peers for the rest of the history.
   */
  private Operation boundInterruptedOperation(Operation operation) {
    if (operation.endMicros() != Operation.NEVER) {
      return operation;
    }
    List<String> peers =
        switch (operation.request()) {
          case Request.Fault fault -> fault.peers();
          case Request.Publish(String peer) -> List.of(peer);
          default -> List.of();
        };
    long endMicros =
        peers.stream()
            .mapToLong(peer -> findRestartMicros(peer, operation))
            .max()
            .orElse(Operation.NEVER);
    return new Operation(
        operation.recorder(),
        operation.id(),
        operation.startMicros(),
        endMicros,
        operation.request(),
        operation.response());
  }

  private long findRestartMicros(String peer, Operation interrupted) {
    return faults.stream()
        .filter(
            start ->
                start.request() instanceof Request.Fault fault
                    && fault.isStart()
                    && fault.peers().contains(peer))
        .filter(
            start ->
                !start.recorder().equals(interrupted.recorder())
                    && start.startMicros() > interrupted.startMicros())
        .mapToLong(Operation::endMicros)
        .min()
        .orElse(Operation.NEVER);
  }

  private List<Violation> checkOperation(Operation operation) {
    Request request = operation.request();
    addCount(
        request instanceof Request.Fault fault
            ? "Fault " + fault.kind()
            : request.getClass().getSimpleName()
                + (request instanceof Request.SetRole set
                    ? " " + set.role() + " " + set.granted()
                    : request instanceof Request.Maintain maintain ? " " + maintain.kind() : "")
                + " status "
                + operation.response().status());
    if (request instanceof Request.AwaitRecovery(String peer) && !operation.hasSucceeded()) {
      return List.of(
          new Violation(
              4,
              operation.formatId(),
              peer
                  + " gives no complete answer after the last fault: "
                  + operation.response().body()));
    }
    if (operation.endMicros() == Operation.NEVER) {
      return List.of();
    }
    return switch (request) {
      case Request.Ask ask -> checkQuery(operation, ask);
      case Request.OutdatedEdit _ when operation.hasSucceeded() ->
          List.of(new Violation(2, operation.formatId(), "accepted the outdated " + request));
      case Request.Publish _ when operation.hasSucceeded() ->
          publishes
              .checkFreshness(
                  operation, operation.response().parseBody().path("data_version").asLong() - 1)
              .stream()
              .toList();
      case Request.Publish(String peer) ->
          requireCause(
              operation,
              "Failed publish",
              causes.findPublishCause(operation, peer),
              peer + " gave " + operation.response());
      case Request.AwaitErasure(String peer) when !operation.hasSucceeded() ->
          List.of(
              new Violation(
                  5,
                  operation.formatId(),
                  "mirror " + peer + " keeps withdrawn letters: " + operation.response().body()));
      case Request.Fault fault when !canFail(fault) && !operation.hasSucceeded() ->
          List.of(
              new Violation(4, operation.formatId(), fault + " failed: " + operation.response()));
      // A paused peer can hold a lock on the member's database.
      case Request.Write write when !operation.hasSucceeded() ->
          requireCause(
              operation,
              "Failed write",
              causes.hasFault(operation, write.peer()) ? "fault at that peer" : null,
              write + ": " + operation.response().body());
      default -> List.of();
    };
  }

  /** Any other fault that fails has tested nothing. */
  private static boolean canFail(Request.Fault fault) {
    return fault.isStart() || fault.kind().equals("leave");
  }

  private List<Violation> requireCause(
      Operation operation, String event, @Nullable String cause, String detail) {
    addCount(event + ", cause: " + Objects.requireNonNullElse(cause, "none"));
    return cause != null || tolerances.hasUnrecordedFaults()
        ? List.of()
        : List.of(new Violation(4, operation.formatId(), event + " without a cause: " + detail));
  }

  private List<Violation> checkQuery(Operation operation, Request.Ask ask) {
    List<Violation> violations = new ArrayList<>();
    checkTermination(operation, ask)
        .ifPresent(
            description -> violations.add(new Violation(4, operation.formatId(), description)));
    if (operation.hasSucceeded()) {
      JsonNode answer = operation.response().parseBody();
      addCount("Answer " + answer.path("status").asText());
      if (answer.has("excluded")) {
        addCount("Answer with excluded");
      }
      Set.copyOf(answer.path("unreached").findValuesAsText("reason"))
          .forEach(reason -> addCount("Answer with reason " + reason));
      counts.merge("Answer rows", (long) answer.path("rows").size(), Long::sum);
      long version = answer.path("version").asLong();
      if (ask.version() == null) {
        changes.checkFreshness(operation, version).ifPresent(violations::add);
      }
      long dataVersion = answer.path("data_version").asLong();
      publishes.checkFreshness(operation, dataVersion).ifPresent(violations::add);
      MappingGraph graph = graphs.get(version);
      if (graph == null
          || !graph.layouts().containsKey(ask.peer())
          || (ask.version() != null && ask.version() != version)) {
        violations.add(
            new Violation(
                1,
                operation.formatId(),
                "version " + version + " is lost, lacks " + ask.peer() + " or was not requested"));
      } else {
        violations.addAll(
            new AnswerVerifier(operation, ask, answer, graph)
                .checkAnswer(
                    letters, Objects.requireNonNull(snapshots.get(version)).listMembers()));
        if (answer.path("covered").findValuesAsText("peer").stream()
            .anyMatch(
                peer -> publishes.findWindow(peer, operation, dataVersion).publish() != null)) {
          addCount("Answer from the snapshot of one known publish");
        }
        for (JsonNode entry : answer.path("unreached")) {
          violations.addAll(
              requireCause(
                  operation,
                  "Unreached peer",
                  causes.findUnreachedCause(operation, ask, entry, graph, dataVersion),
                  entry.path("peer").asText() + " with " + entry.path("reason").asText()));
        }
      }
    } else if (isRefusal(operation, ask)) {
      violations.addAll(
          requireCause(
              operation,
              "Refusal",
              causes.findRefusalCause(operation, ask),
              ask.peer() + " gave " + operation.response()));
    }
    return violations;
  }

  /** A peer that leaves has no answer for the versions in which it is no member. */
  private boolean isRefusal(Operation operation, Request.Ask ask) {
    int status = operation.response().status();
    return status == 429
        || status == 503
        || ((status == 403 || status == 404) && leavingPeers.contains(ask.peer()));
  }

  private Optional<String> checkTermination(Operation operation, Request.Ask ask) {
    int status = operation.response().status();
    if (status != 0 && status != 200 && !isRefusal(operation, ask)) {
      return Optional.of(ask.peer() + " failed with " + operation.response());
    }
    // A peer that is stopped, or that the recorder may be cut off from, cannot meet a deadline.
    if (!ask.sameHost()
        || faults.stream()
            .anyMatch(
                fault ->
                    fault.recorder().equals(operation.recorder())
                        && !fault.endsBefore(operation, 0)
                        && !operation.endsBefore(fault, 0)
                        && ((Request.Fault) fault.request()).peers().contains(ask.peer()))) {
      return Optional.empty();
    }
    long durationMicros = operation.endMicros() - operation.startMicros();
    counts.merge("Longest wait at an undisturbed peer, ms", durationMicros / 1000, Math::max);
    return status == 0
            || durationMicros
                > 1000 * ask.timeoutMillis() + tolerances.deadlineSlack().toNanos() / 1000
        ? Optional.of(
            ask.peer()
                + " ended after "
                + durationMicros / 1000
                + " ms with status "
                + status
                + (status == 0 ? ": " + operation.response().body() : ""))
        : Optional.empty();
  }

  private void addCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }
}
