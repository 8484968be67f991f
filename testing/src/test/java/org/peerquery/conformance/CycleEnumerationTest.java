package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.conformance.cycles.CycleEnumeration;
import org.peerquery.conformance.cycles.CycleNetwork;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.lint.MappingChecker;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.CaseFile.CaseQuery;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.reference.Rows;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/**
 * Requires a complete answer, with the reference evaluator's rows, to narrow and wide queries at
 * each peer of the networks of {@link CycleEnumeration}, unless example data show a recursion.
 *
 * <p>{@code -Dseed=} and {@code -DnetworkCount=} select a sample. {@code -Dnetwork=} selects one
 * name instead, or all enumerated networks that match a regular expression. The case file of each
 * failed network, with the reference rows, is written to target/cycles; with {@code
 * -DwritesAllCases=true}, that of each network.
 */
final class CycleEnumerationTest {
  private static final Path CASE_DIRECTORY = Path.of("target/cycles");

  private static final long PLANNING_TIMEOUT_MILLIS = Long.getLong("planningTimeoutMillis", 1_500);

  private static final long RECURSION_TIMEOUT_MILLIS =
      Long.getLong("recursionTimeoutMillis", 60_000);

  /** A network has the last status that one of its queries has. */
  private enum Status {
    COMPLETE,
    /** A plan is limited, and the chase completes its answer. */
    CHASED,
    /** An answer is partial, and the check has data that show a recursion. */
    RECURSIVE,
    /** The reference evaluator cannot prove its answer final. */
    UNVERIFIED,
    LIMITED,
    /** The check of value functions on cycles refuses the mappings. */
    REFUSED,
    WRONG,
    ERROR
  }

  private record Outcome(String networkName, Status status, String detail) {}

  private static Status unclosedRingStatus;

  @TempDir Path scratchDirectory;

  @Test
  void plansFinishOnSmallCycles() {
    String namePattern = System.getProperty("network");
    long firstSeed = Long.getLong("seed", 0);
    List<CycleNetwork> networks =
        namePattern != null
            ? CycleEnumeration.findNetworks(namePattern)
            : LongStream.range(firstSeed, firstSeed + Integer.getInteger("networkCount", 40))
                .mapToObj(CycleEnumeration::drawNetwork)
                .toList();

    List<Outcome> outcomes =
        networks.parallelStream().map(network -> runNetwork(network.generateCase())).toList();

    Map<Status, Long> counts =
        outcomes.stream()
            .collect(Collectors.groupingBy(Outcome::status, TreeMap::new, Collectors.counting()));
    System.out.println(networks.size() + " networks: " + counts);
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.status().compareTo(Status.RECURSIVE) > 0)
        .isEmpty();
    if (namePattern == null) {
      assertThat(counts.get(Status.COMPLETE))
          .as("networks that rewriting closes by itself")
          .isGreaterThan(networks.size() / 4);
    }
  }

  @Test
  void ringWithoutAKnownRecursionHasNoWrongRow() {
    assertThat(getUnclosedRingStatus()).isLessThanOrEqualTo(Status.LIMITED);
  }

  @Test
  @ExpectedToFail("rewriting does not close, and neither the chase nor a refusal covers this ring")
  void ringWithoutAKnownRecursionIsComplete() {
    assertThat(getUnclosedRingStatus()).isLessThanOrEqualTo(Status.RECURSIVE);
  }

  private Status getUnclosedRingStatus() {
    if (unclosedRingStatus == null) {
      unclosedRingStatus =
          runNetwork(CycleEnumeration.drawNetwork(7310261).generateCase()).status();
    }
    return unclosedRingStatus;
  }

  /** The first needs a large frozen goal, and the second a chain that breaks a natural key. */
  @ParameterizedTest
  @ValueSource(
      strings = {"pair_eav_authority_name_inner_order_2", "pair_authority_eav_name_left_case_1"})
  void findsDataForRecursionsThroughAttributeValueLayouts(String name) {
    CaseFile caseFile = CycleEnumeration.findNetworks(name).getFirst().generateCase();
    MappingGraph graph = NetworkData.loadNetwork(caseFile.writeNetwork(scratchDirectory)).graph();
    assertThat(
            MappingChecker.streamRecursiveCycles(
                    graph, Deadline.afterMillis(RECURSION_TIMEOUT_MILLIS))
                .findFirst())
        .isPresent();
  }

  private Outcome runNetwork(CaseFile caseFile) {
    List<CaseQuery> queries = new ArrayList<>(caseFile.queries());
    Outcome outcome;
    try {
      Path directory = Files.createTempDirectory(scratchDirectory, "cycle");
      Planner planner = new Planner();
      List<GoalPlan.UnplannedPeer> limitedPeers = new ArrayList<>();
      try (LocalNetwork network =
          new LocalNetwork(
              caseFile.writeNetwork(directory),
              (graph, peer, query, _) -> {
                QueryPlan plan =
                    planner.planQuery(
                        graph, peer, query, Deadline.afterMillis(PLANNING_TIMEOUT_MILLIS));
                plan.goalPlans().values().forEach(each -> limitedPeers.addAll(each.unplanned()));
                return plan;
              })) {
        outcome = runQueries(caseFile.name(), network, queries);
        if (outcome.status() == Status.COMPLETE && !limitedPeers.isEmpty()) {
          outcome = new Outcome(caseFile.name(), Status.CHASED, "");
        }
      } finally {
        DemoNetwork.deleteTree(directory);
      }
    } catch (IOException | RuntimeException | StackOverflowError e) {
      outcome = new Outcome(caseFile.name(), Status.ERROR, e + " at " + e.getStackTrace()[0]);
    }
    if (outcome.status() != Status.COMPLETE) {
      System.out.println(outcome.status() + " " + caseFile.name() + " " + outcome.detail());
    }
    if (outcome.status() != Status.COMPLETE || Boolean.getBoolean("writesAllCases")) {
      writeCase(
          new CaseFile(
              caseFile.name(), caseFile.comment(), caseFile.peers(), caseFile.mappings(), queries));
    }
    return outcome;
  }

  /** Replaces each of {@code queries} by a copy that has the reference rows. */
  private static Outcome runQueries(String name, LocalNetwork network, List<CaseQuery> queries) {
    try {
      MappingChecker.checkCycles(network.getGraph(), network.getGraph().mappings().keySet());
    } catch (PeerQueryException e) {
      return new Outcome(name, Status.REFUSED, e.getMessage());
    }
    List<Answer> answers = new ArrayList<>();
    for (CaseQuery query : queries) {
      Query parsed = network.parseQuery(query.peer(), query.sql(), query.params());
      answers.add(network.executeQuery(query.peer(), parsed, Map.of(), ExecutionLimits.DEFAULT));
      if (!answers.getLast().isComplete()) {
        String violation = findViolation(network, queries, answers);
        if (violation != null) {
          return new Outcome(name, Status.WRONG, violation);
        }
        return MappingChecker.streamRecursiveCycles(
                network.getGraph(), Deadline.afterMillis(RECURSION_TIMEOUT_MILLIS))
            .findFirst()
            .map(finding -> new Outcome(name, Status.RECURSIVE, finding.mapping()))
            .orElse(
                new Outcome(
                    name, Status.LIMITED, answers.getLast().unreached() + " " + query.sql()));
      }
    }
    ReferenceEvaluator reference =
        ReferenceEvaluator.chaseNetwork(network.getGraph(), network.getData().readStoredRows());
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < queries.size(); index++) {
      CaseQuery caseQuery = queries.get(index);
      String peer = caseQuery.peer();
      Query query = network.parseQuery(peer, caseQuery.sql(), caseQuery.params());
      var expected = reference.evaluateQuery(peer, query);
      var rows = expected.rows().stream().map(Row::toList).toList();
      queries.set(
          index, new CaseQuery(peer, caseQuery.sql(), caseQuery.params(), rows, null, null));
      Answer answer = answers.get(index);
      Status status =
          !expected.isFinal()
              ? Status.UNVERIFIED
              : answer.rows().equals(expected.rows()) ? Status.COMPLETE : Status.WRONG;
      outcomes.add(
          new Outcome(
              name,
              status,
              "query %d at %s: missing rows %s, invented rows %s"
                  .formatted(
                      index,
                      peer,
                      listFirstUncovered(expected.rows(), answer.rows()),
                      listFirstUncovered(answer.rows(), expected.rows()))));
    }
    return outcomes.stream().max(Comparator.comparing(Outcome::status)).orElseThrow();
  }

  /** Checks {@code answers}, of which the last is partial, against a chase that need not end. */
  private static String findViolation(
      LocalNetwork network, List<CaseQuery> queries, List<Answer> answers) {
    ReferenceEvaluator reference =
        ReferenceEvaluator.chaseNetwork(
            network.getGraph(), network.getData().readStoredRows(), CaseRunner.CHASE_LIMITS);
    for (int index = 0; index < answers.size(); index++) {
      CaseQuery query = queries.get(index);
      String violation =
          new AnswerChecker(
                  reference,
                  query.peer(),
                  network.parseQuery(query.peer(), query.sql(), query.params()))
              .findViolation(answers.get(index), Set.of());
      if (violation != null) {
        return violation;
      }
    }
    return null;
  }

  private static List<Row> listFirstUncovered(List<Row> rows, List<Row> coveringRows) {
    return Rows.findUncovered(rows, coveringRows).stream().limit(2).toList();
  }

  private static void writeCase(CaseFile caseFile) {
    try {
      Path file = Files.createDirectories(CASE_DIRECTORY).resolve(caseFile.name() + ".json");
      CaseFile.JSON.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), caseFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
