package org.peerquery.conformance;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.CaseFile.CaseQuery;
import org.peerquery.reference.ChaseLimits;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.rewrite.QueryPlan;

/**
 * Runs cases on a {@link LocalNetwork} and checks each answer against the reference. Thread-safe.
 */
final class CaseRunner {
  /**
   * The query at {@code queryIndex} broke the guarantee that {@code message} names before its
   * colon.
   */
  record Violation(int queryIndex, String message, List<Row> expectedRows) {
    String getKind() {
      return message.substring(0, message.indexOf(':'));
    }
  }

  /** What the queries without a failing peer were like. */
  enum Counter {
    QUERY,
    COMPLETE,
    REFERENCE_FINAL,
    FOREIGN_ROWS,
    CROSS_PEER_ROWS,
    TOO_LARGE
  }

  static final ChaseLimits CHASE_LIMITS = new ChaseLimits(30, 5_000, 12, 500);

  /**
   * Makes a few rows need several pages and several batches of a bind join, and too many to chase.
   */
  private static final ExecutionLimits SMALL_BATCHES =
      new ExecutionLimits(ExecutionLimits.DEFAULT.maxRowCount(), 1, 2, 1, 3);

  /** The defaults, with a chase that is no larger than the reference's. */
  private static final ExecutionLimits LARGE_BATCHES =
      new ExecutionLimits(ExecutionLimits.DEFAULT.maxRowCount(), 16, 2_000, 256, 50);

  /**
   * Some random cycles use any time that they get. A plan that is cut short must still be sound.
   */
  private static final long PLANNING_TIMEOUT_MILLIS = Long.getLong("planningTimeoutMillis", 100);

  private static final Duration HANG_TIMEOUT =
      Duration.ofMillis(Long.getLong("hangTimeoutMillis", 30_000));

  private final Path scratchDirectory;
  private final Supplier<LocalNetwork.Planning> planning;
  private final Map<Counter, LongAdder> counts = new ConcurrentHashMap<>();

  /** {@code planning} supplies the planner that all queries of one case share. */
  CaseRunner(Path scratchDirectory, Supplier<LocalNetwork.Planning> planning) {
    this.scratchDirectory = scratchDirectory;
    this.planning = planning;
  }

  long getCount(Counter counter) {
    return counts.computeIfAbsent(counter, _ -> new LongAdder()).sum();
  }

  /** Returns the first violation, or null. It throws if the case itself is invalid. */
  @Nullable Violation runCase(CaseFile caseFile) {
    try {
      Path directory = Files.createTempDirectory(scratchDirectory, "case");
      CaseFile peersOnly =
          new CaseFile(caseFile.name(), null, caseFile.peers(), new TreeMap<>(), List.of());
      LocalNetwork.Planning planner = planning.get();
      try (LocalNetwork network =
          new LocalNetwork(
              peersOnly.writeNetwork(directory),
              (graph, peer, query, _) -> planWithTimeout(planner, graph, peer, query))) {
        caseFile.mappings().forEach(network::saveMapping);
        return runQueries(network, caseFile.queries());
      } finally {
        try (Stream<Path> files = Files.walk(directory)) {
          for (Path file : files.toList().reversed()) {
            Files.delete(file);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static QueryPlan planWithTimeout(
      LocalNetwork.Planning planner, MappingGraph graph, String peer, Query query) {
    return assertTimeoutPreemptively(
        HANG_TIMEOUT,
        () -> planner.planQuery(graph, peer, query, Deadline.afterMillis(PLANNING_TIMEOUT_MILLIS)),
        "the planner ignores its deadline");
  }

  private @Nullable Violation runQueries(LocalNetwork network, List<CaseQuery> queries) {
    Map<String, List<List<Row>>> storedRows = network.getData().readStoredRows();
    ReferenceEvaluator reference = null;
    for (int index = 0; index < queries.size(); index++) {
      CaseQuery caseQuery = queries.get(index);
      if (caseQuery.edits() != null) {
        caseQuery.edits().forEach(network::saveMapping);
      }
      if (reference == null || caseQuery.edits() != null) {
        reference = ReferenceEvaluator.chaseNetwork(network.getGraph(), storedRows, CHASE_LIMITS);
      }
      Query query = network.parseQuery(caseQuery.peer(), caseQuery.sql(), caseQuery.params());
      ReferenceAnswer expected = reference.evaluateQuery(caseQuery.peer(), query);
      String message =
          checkQuery(
              network,
              caseQuery,
              new AnswerChecker(reference, caseQuery.peer(), query),
              expected.isFinal());
      if (message != null) {
        return new Violation(index, message, expected.rows());
      }
    }
    return null;
  }

  private @Nullable String checkQuery(
      LocalNetwork network, CaseQuery caseQuery, AnswerChecker checker, boolean isFinal) {
    Map<String, Integer> failures =
        new TreeMap<>(Objects.requireNonNullElse(caseQuery.failures(), Map.of()));

    Answer answer;
    try {
      answer =
          network.executeQuery(
              caseQuery.peer(), checker.query(), failures, selectLimits(checker.query()));
    } catch (RuntimeException | StackOverflowError | AssertionError e) {
      if (e instanceof PeerQueryException refusal && refusal.getCode() == ErrorCode.TOO_LARGE) {
        countIf(Counter.QUERY, true);
        countIf(Counter.TOO_LARGE, true);
        return null;
      }
      return e.getClass().getName()
          + ": "
          + e.getMessage()
          + " at "
          + Arrays.stream(e.getStackTrace()).limit(8).toList();
    }
    if (failures.isEmpty() && checker.query().aggregation() == null) {
      countIf(Counter.QUERY, true);
      countIf(Counter.COMPLETE, answer.isComplete());
      countIf(Counter.REFERENCE_FINAL, isFinal);
      countIf(
          Counter.FOREIGN_ROWS, checker.needsOtherOrigins(answer.rows(), Set.of(caseQuery.peer())));
      countIf(
          Counter.CROSS_PEER_ROWS,
          checker.needsOtherOrigins(answer.rows(), checker.reference().getOrigins()));
    }
    return checker.findViolation(answer, failures.keySet());
  }

  /** Depends on the select list only, so that most shrinking steps keep the choice. */
  private static ExecutionLimits selectLimits(Query query) {
    return query.columnNames().size() % 2 == 0 ? LARGE_BATCHES : SMALL_BATCHES;
  }

  private void countIf(Counter counter, boolean condition) {
    counts.computeIfAbsent(counter, _ -> new LongAdder()).add(condition ? 1 : 0);
  }
}
