package org.peerquery.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Deadline;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.RootGoal;

/**
 * Compares the executor, under tiny pages and batches, with nested loops on random recursive plans.
 */
final class RandomPlanTest {
  private static final List<String> PEERS = List.of("a", "b", "c");
  private static final ValueFunction INCREMENT =
      new ValueFunction.Arithmetic(
          ValueFunction.ArithmeticOperator.ADD, 1L, false, ValueType.INTEGER);

  @Test
  void answersEqualNestedLoops() {
    int nonEmptyCount = 0;
    for (int seed = 0; seed < 4_000; seed++) {
      Scenario scenario = new Scenario(seed);
      Random random = scenario.random;
      if (random.nextInt(4) == 0) {
        scenario.network.failures.put("b", UnreachedReason.UNREACHABLE);
      }
      List<SortKey> order =
          IntStream.range(0, random.nextInt(3))
              .mapToObj(
                  _ -> new SortKey(random.nextInt(scenario.columnCount), random.nextBoolean()))
              .toList();
      Query query =
          FakeNetwork.createQuery(
              order,
              random.nextBoolean() ? OptionalLong.of(random.nextInt(6)) : OptionalLong.empty(),
              random.nextInt(2) * (long) random.nextInt(4));
      Answer answer =
          scenario.executeQuery(query, new ExecutionLimits(100_000, 1, 1 + random.nextInt(6), 1));
      List<Row> expected =
          scenario.computeRows(peer -> !scenario.network.failures.containsKey(peer)).stream()
              .sorted(new RowOrder(order))
              .skip(query.offset())
              .limit(query.limit().orElse(Long.MAX_VALUE))
              .toList();
      assertThat(answer.rows()).as("seed %d", seed).isEqualTo(expected);
      assertThat(answer.unreached())
          .as("seed %d", seed)
          .isEqualTo(
              answer.coverage().getPeers().contains("b") ? scenario.network.failures : Map.of());
      for (int index = 0; index < Math.min(2, expected.size()); index++) {
        assertThat(scenario.computeRows(answer.sources().get(index)::contains))
            .as("sources, seed %d", seed)
            .contains(expected.get(index));
      }
      nonEmptyCount += expected.isEmpty() ? 0 : 1;
    }
    assertThat(nonEmptyCount).isGreaterThan(1_500);
  }

  @Test
  void rowLimitKeepsAllThatFollowsFromCoveredPeers() {
    int partialCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      Scenario scenario = new Scenario(seed);
      Answer answer =
          scenario.executeQuery(
              FakeNetwork.createQuery(List.of(), OptionalLong.empty(), 0),
              new ExecutionLimits(3 + scenario.random.nextInt(12), 1, 2, 1));
      List<Row> fullRows = scenario.computeRows(_ -> true);
      assertThat(answer.rows())
          .as("seed %d", seed)
          .allMatch(row -> fullRows.stream().anyMatch(full -> isImplied(row, full)));
      assertThat(scenario.computeRows(answer.listCoveredPeers()::contains))
          .as("seed %d", seed)
          .allMatch(row -> answer.rows().stream().anyMatch(kept -> isImplied(row, kept)));
      partialCount += answer.isComplete() ? 0 : 1;
    }
    assertThat(partialCount).isGreaterThan(200);
  }

  private static boolean isImplied(Row row, Row other) {
    return IntStream.range(0, row.size())
        .allMatch(
            column ->
                row.get(column) == null || Objects.equals(row.get(column), other.get(column)));
  }

  private static final class Scenario {
    final Random random;
    final FakeNetwork network = new FakeNetwork();
    final List<RootGoal> roots = new ArrayList<>();
    final List<JoinPlan> joins = new ArrayList<>();
    final int columnCount;

    Scenario(int seed) {
      random = new Random(seed * 7_919L);
      columnCount = 1 + random.nextInt(3);
      for (int index = 0; index < 3; index++) {
        int width = 1 + random.nextInt(3);
        Map<String, List<Row>> rowsByPeer = new HashMap<>();
        PEERS.stream()
            .filter(_ -> random.nextInt(5) > 0)
            .forEach(
                peer ->
                    rowsByPeer.put(
                        peer,
                        Stream.generate(() -> drawRow(width)).limit(random.nextInt(7)).toList()));
        roots.add(network.addRoot(width, rowsByPeer));
      }
      for (int count = random.nextInt(5) - 2; count > 0; count--) {
        RootGoal root = drawRoot();
        network.addDerivation(root, drawJoin(root.goal().columnCount(), 2));
      }
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        joins.add(drawJoin(columnCount, 3));
      }
    }

    Answer executeQuery(Query query, ExecutionLimits limits) {
      return new QueryExecutor(network, limits)
          .executeQuery("asker", query, network.createPlan(joins), Deadline.afterMillis(60_000));
    }

    List<Row> computeRows(Predicate<String> isIncluded) {
      Map<RootGoal, Set<Row>> tables = new HashMap<>();
      for (RootGoal root : roots) {
        tables.put(
            root,
            network.getRows(root).entrySet().stream()
                .filter(entry -> isIncluded.test(entry.getKey()))
                .flatMap(entry -> entry.getValue().stream())
                .collect(Collectors.toSet()));
      }
      for (boolean changed = true; changed; ) {
        changed = false;
        for (Map.Entry<RootGoal, Set<Row>> table : tables.entrySet()) {
          for (GoalPlan.Derivation derivation : network.getGoalPlan(table.getKey()).derivations()) {
            changed |=
                table
                    .getValue()
                    .addAll(enumerateRows(derivation.join(), tables, 0, new HashMap<>()));
          }
        }
      }
      Set<Row> rows = new HashSet<>();
      joins.forEach(join -> rows.addAll(enumerateRows(join, tables, 0, new HashMap<>())));
      return rows.stream()
          .filter(
              row ->
                  row.toList().stream().anyMatch(Objects::nonNull)
                      && rows.stream()
                          .noneMatch(other -> !other.equals(row) && isImplied(row, other)))
          .toList();
    }

    private static List<Row> enumerateRows(
        JoinPlan join,
        Map<RootGoal, Set<Row>> tables,
        int componentIndex,
        Map<Integer, @Nullable Object> bound) {
      if (componentIndex == join.components().size()) {
        @Nullable Object[] values = new Object[join.variableCount()];
        bound.forEach((variable, value) -> values[variable] = value);
        @Nullable Object[] cells = new Object[join.columnCount()];
        join.outputs()
            .forEach(output -> cells[output.column()] = Terms.evaluateOutput(output, values));
        return join.constraints().stream()
                .allMatch(constraint -> Terms.testConstraint(constraint, values))
            ? List.of(new Row(cells))
            : List.of();
      }
      JoinPlan.Component component = join.components().get(componentIndex);
      List<Row> rows = new ArrayList<>();
      for (Row row : tables.getOrDefault(component.root(), Set.of())) {
        Map<Integer, @Nullable Object> extended = new HashMap<>(bound);
        boolean matches = true;
        for (int column = 0; column < row.size(); column++) {
          Integer variable = component.variables().get(column);
          Object cell = row.get(column);
          matches &=
              !extended.containsKey(variable)
                  || (cell != null && cell.equals(extended.get(variable)));
          extended.put(variable, cell);
        }
        if (matches) {
          rows.addAll(enumerateRows(join, tables, componentIndex + 1, extended));
        }
      }
      return rows;
    }

    private RootGoal drawRoot() {
      return roots.get(random.nextInt(roots.size()));
    }

    private Row drawRow(int width) {
      return new Row(
          IntStream.range(0, width)
              .<@Nullable Object>mapToObj(
                  _ -> random.nextInt(6) == 0 ? null : (Object) random.nextLong(5))
              .toArray());
    }

    private JoinPlan drawJoin(int width, int maxComponentCount) {
      int variableCount = 6;
      List<JoinPlan.Component> components =
          Stream.generate(this::drawRoot)
              .limit(1 + random.nextInt(maxComponentCount))
              .map(
                  root ->
                      new JoinPlan.Component(
                          root,
                          random
                              .ints(root.goal().columnCount(), 0, variableCount)
                              .boxed()
                              .toList()))
              .toList();
      List<Integer> variables =
          components.stream().flatMap(component -> component.variables().stream()).toList();
      Supplier<Term> drawVariable =
          () -> new Term.Variable(variables.get(random.nextInt(variables.size())));
      Supplier<Term> drawCall = () -> new Term.Call(INCREMENT, List.of(drawVariable.get()));
      List<Constraint> constraints =
          Stream.<Constraint>generate(
                  () ->
                      switch (random.nextInt(5)) {
                        case 0 -> new Constraint.Equal(drawCall.get(), drawVariable.get());
                        case 1 -> new Constraint.Member(drawCall.get(), drawDomain());
                        default -> new Constraint.Member(drawVariable.get(), drawDomain());
                      })
              .limit(random.nextInt(3))
              .toList();
      List<Output> outputs =
          IntStream.range(0, width)
              .filter(_ -> random.nextInt(10) > 0)
              .mapToObj(
                  column ->
                      switch (random.nextInt(12)) {
                        case 0 -> new Output(column, new Term.Constant(2L), List.of());
                        case 1 ->
                            new Output(
                                column,
                                drawVariable.get(),
                                List.of(new Constraint.Member(drawVariable.get(), drawDomain())));
                        case 2 ->
                            new Output(
                                column,
                                new Term.Call(
                                    new ValueFunction.NullIf(1L), List.of(drawVariable.get())),
                                List.of());
                        default -> new Output(column, drawVariable.get(), List.of());
                      })
              .toList();
      return new JoinPlan(variableCount, width, components, constraints, outputs);
    }

    private Domain drawDomain() {
      return random.nextBoolean()
          ? Domain.ofPoints(random.longs(3, 0, 5).boxed().toList())
          : Domain.ofIntervals(
              List.of(
                  new Interval(
                      random.nextLong(3), true, random.nextBoolean() ? null : (Object) 4L, false)));
    }
  }
}
