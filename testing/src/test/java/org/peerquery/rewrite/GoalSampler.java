package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.chase.GoalMatcher;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.rewrite.term.Goals;

/**
 * Searches for a row of one goal that no other goal gives. Each random instance has only the rows
 * that the goal's atoms need, with NULL or a value that some goal treats specially in each cell.
 * Used once.
 */
final class GoalSampler {
  private static final int INSTANCE_COUNT = 2_000;
  private static final int MAX_ATTEMPT_COUNT = 500_000;
  private static final List<String> WORDS = List.of("Anna", "Anna Maria", "A, B", "12", "12X");

  private final Random random = new Random(0);
  private final Goal goal;
  private final List<Goal> containers;
  private final Layout layout;
  private final Set<Object> constants =
      new LinkedHashSet<>(
          List.of(0L, 1790L, 9999L, LocalDate.of(1500, 1, 1), LocalDate.of(2500, 1, 1), true));
  private final Map<List<Object>, List<@Nullable Object>> candidates = new HashMap<>();

  GoalSampler(Goal goal, List<Goal> containers, Layout layout) {
    this.goal = goal;
    this.containers = containers;
    this.layout = layout;
    constants.addAll(WORDS);
    for (Goal each : Stream.concat(Stream.of(goal), containers.stream()).toList()) {
      for (Conjunction part : Goals.listParts(each)) {
        part.constraints().forEach(this::addConstants);
        for (Output output : part.outputs()) {
          addConstants(output.term());
          output.guards().forEach(this::addConstants);
        }
      }
    }
  }

  /** Returns a row of the goal that no row of a container equals or subsumes, or null. */
  @Nullable Row findLostRow() {
    int matchCount = 0;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && matchCount < INSTANCE_COUNT; attempt++) {
      List<List<Row>> tables = drawInstance();
      List<Row> rows = evaluateGoal(goal, tables);
      matchCount += rows.isEmpty() ? 0 : 1;
      for (Row row : rows) {
        if (containers.stream()
            .flatMap(container -> evaluateGoal(container, tables).stream())
            .noneMatch(other -> subsumesRow(other, row))) {
          return row;
        }
      }
    }
    assertThat(matchCount).as("instances that match %s", goal).isEqualTo(INSTANCE_COUNT);
    return null;
  }

  private static boolean subsumesRow(Row container, Row row) {
    return IntStream.range(0, row.size())
        .allMatch(index -> row.get(index) == null || row.get(index).equals(container.get(index)));
  }

  private static List<Row> evaluateGoal(Goal goal, List<List<Row>> tables) {
    return Objects.requireNonNull(
        GoalMatcher.matchGoal(goal, List.of(tables), true, 1_000, Deadline.afterMillis(600_000)));
  }

  private List<List<Row>> drawInstance() {
    List<List<Row>> tables = new ArrayList<>();
    layout.tables().forEach(_ -> tables.add(new ArrayList<>()));
    Map<Integer, @Nullable Object> bindings = new HashMap<>();
    addRows(goal.required(), bindings, tables);
    for (Conjunction alternative : Goals.listAlternatives(goal)) {
      if (random.nextInt(4) > 0) {
        addRows(alternative, new HashMap<>(bindings), tables);
      }
    }
    return tables;
  }

  private void addRows(
      Conjunction part, Map<Integer, @Nullable Object> bindings, List<List<Row>> tables) {
    for (Atom atom : part.atoms()) {
      var columns = layout.tables().get(atom.getTableIndex()).columns();
      Object[] cells = new Object[columns.size()];
      for (int column = 0; column < cells.length; column++) {
        int variable = atom.getVariable(column);
        if (variable != Atom.UNUSED && !bindings.containsKey(variable)) {
          bindings.put(
              variable, drawValue(columns.get(column).type(), Goals.findDomain(part, variable)));
        }
        cells[column] = bindings.get(variable);
      }
      tables.get(atom.getTableIndex()).add(new Row(cells));
    }
  }

  private @Nullable Object drawValue(ValueType type, @Nullable Domain domain) {
    List<@Nullable Object> values =
        candidates.computeIfAbsent(
            Arrays.asList(type, domain),
            _ ->
                constants.stream()
                    .filter(value -> Values.getType(value) == type)
                    .filter(value -> domain == null || domain.contains(value))
                    .toList());
    return values.isEmpty() || (domain == null && random.nextInt(5) == 0)
        ? null
        : values.get(random.nextInt(values.size()));
  }

  private void addConstants(Constraint constraint) {
    if (constraint instanceof Constraint.Member(Term term, Domain domain)) {
      addConstants(term);
      domain.intervals().stream()
          .flatMap(interval -> Stream.of(interval.low(), interval.high()))
          .filter(Objects::nonNull)
          .forEach(constants::add);
    }
  }

  private void addConstants(Term term) {
    if (term instanceof Term.Call call) {
      call.arguments().forEach(this::addConstants);
      if (call.function() instanceof ValueFunction.CodeList list) {
        list.codes().forEach(code -> constants.add(code.input()));
      } else if (call.function() instanceof ValueFunction.ParseText parse) {
        WORDS.forEach(word -> constants.add(String.join(word, parse.segments())));
      }
    }
  }
}
