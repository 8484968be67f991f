package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Subquery;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

/** Wraps the planner in typical bugs, each of which the random networks must expose. */
final class PlantedBugTest {
  private static final int MAX_NETWORK_COUNT = 300;

  @TempDir Path scratchDirectory;

  @Test
  void pruningAllButOneGoalOfEachPeerIsDetected() {
    assertBugIsDetected(
        () ->
            changeSubqueries(
                subquery -> {
                  Subquery decoded = GoalCodec.decodeSubquery(subquery.subquery());
                  return new PeerSubquery(
                      subquery.peer(),
                      GoalCodec.encodeSubquery(
                          new Subquery(decoded.layoutFingerprint(), decoded.goals().subList(0, 1))),
                      subquery.paths());
                }),
        "wrong complete answer",
        "missing rows of covered peers");
  }

  @Test
  void droppingLongPathsIsDetected() {
    assertBugIsDetected(
        () ->
            changeSubqueries(
                subquery ->
                    subquery.paths().stream().allMatch(path -> path.listSteps().size() > 2)
                        ? null
                        : subquery),
        "wrong complete answer",
        "missing rows of covered peers");
  }

  @Test
  void copyingTheArgumentOfAKeyIsDetected() {
    assertBugIsDetected(
        () ->
            changeMappings(
                mapping ->
                    new Mapping(
                        mapping.name(),
                        mapping.source(),
                        mapping.target(),
                        mapping.networkScope(),
                        mapping.rules().stream()
                            .map(PlantedBugTest::replaceKeysByArguments)
                            .toList())),
        "invented rows");
  }

  @Test
  void joiningAcrossPathsInEveryRuleIsDetected() {
    assertBugIsDetected(
        () ->
            changeMappings(
                mapping ->
                    new Mapping(
                        mapping.name(), mapping.source(), mapping.target(), true, mapping.rules())),
        "invented rows");
  }

  @Test
  void keepingAPlanAfterAMappingEditIsDetected() {
    assertBugIsDetected(
        () -> {
          Planner planner = new Planner();
          Map<List<Object>, QueryPlan> plans = new ConcurrentHashMap<>();
          return (graph, peer, query, deadline) ->
              plans.computeIfAbsent(
                  List.of(peer, query), _ -> planner.planQuery(graph, peer, query, deadline));
        },
        "invented rows",
        "wrong complete answer");
  }

  @Test
  void counterexampleShrinksToACaseFileThatStillFails() throws IOException {
    CaseRunner runner =
        new CaseRunner(
            scratchDirectory,
            () ->
                changeSubqueries(
                    subquery ->
                        subquery.paths().contains(MappingPath.Empty.INSTANCE) ? subquery : null));
    CaseFile failing = findFailingCase(runner, "wrong complete answer");
    Path file = scratchDirectory.resolve("shrunk.json");
    CaseFile.JSON.writeValue(
        file.toFile(), CaseShrinker.shrinkCase(runner, failing, runner.runCase(failing)));

    CaseFile shrunk = CaseFile.readCase(file);
    assertThat(shrunk.queries()).hasSize(1);
    assertThat(shrunk.peers().size()).isLessThanOrEqualTo(3);
    assertThat(runner.runCase(shrunk)).isNotNull();
    assertThat(new CaseRunner(scratchDirectory, () -> new Planner()::planQuery).runCase(shrunk))
        .isNull();
  }

  private void assertBugIsDetected(
      Supplier<LocalNetwork.Planning> faultyPlanning, String... violationKinds) {
    CaseFile failing =
        findFailingCase(new CaseRunner(scratchDirectory, faultyPlanning), violationKinds);
    assertThat(new CaseRunner(scratchDirectory, () -> new Planner()::planQuery).runCase(failing))
        .as("%s without the bug", failing)
        .isNull();
  }

  private static CaseFile findFailingCase(CaseRunner runner, String... violationKinds) {
    for (int seed = 0; seed < MAX_NETWORK_COUNT; seed++) {
      CaseFile caseFile = RandomNetwork.generateCase(seed);
      CaseRunner.Violation violation = runner.runCase(caseFile);
      if (violation != null && List.of(violationKinds).contains(violation.getKind())) {
        return caseFile;
      }
    }
    throw new AssertionError(
        "no " + List.of(violationKinds) + " in " + MAX_NETWORK_COUNT + " networks");
  }

  /**
   * Applies {@code change} to each subquery of each plan, and drops those for which it gives null.
   */
  private static LocalNetwork.Planning changeSubqueries(UnaryOperator<PeerSubquery> change) {
    Planner planner = new Planner();
    return (graph, peer, query, deadline) -> {
      QueryPlan plan = planner.planQuery(graph, peer, query, deadline);
      Map<RootGoal, GoalPlan> goalPlans = new LinkedHashMap<>(plan.goalPlans());
      goalPlans.replaceAll(
          (_, goalPlan) ->
              new GoalPlan(
                  goalPlan.subqueries().stream().map(change).filter(Objects::nonNull).toList(),
                  goalPlan.derivations(),
                  goalPlan.unplanned(),
                  goalPlan.warnings(),
                  goalPlan.statistics()));
      return new QueryPlan(plan.joins(), goalPlans);
    };
  }

  private static LocalNetwork.Planning changeMappings(UnaryOperator<Mapping> change) {
    return (graph, peer, query, deadline) -> {
      SortedMap<String, Mapping> mappings = new TreeMap<>(graph.mappings());
      mappings.replaceAll((_, mapping) -> change.apply(mapping));
      return new Planner()
          .planQuery(
              new MappingGraph(graph.version(), graph.layouts(), mappings, graph.brokenMappings()),
              peer,
              query,
              deadline);
    };
  }

  /** A key that is its own argument belongs to no mapping and no path. */
  private static Rule replaceKeysByArguments(Rule rule) {
    Select select = rule.select();
    List<Expression> outputs =
        select.outputs().stream()
            .map(
                output ->
                    output instanceof Expression.MakeKey key
                            && key.arguments().getFirst() instanceof Expression.ColumnRef column
                            && key.label().matches("[a-z]+")
                        ? column
                        : output)
            .toList();
    return new Rule(
        rule.targetTableIndex(),
        new Select(select.from(), select.where(), outputs, select.storedOnly()),
        rule.line());
  }
}
