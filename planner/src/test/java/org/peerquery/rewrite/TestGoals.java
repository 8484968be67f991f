package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;

/** Builds goals from a short notation, and evaluates them by nested loops. */
final class TestGoals {
  private static final Pattern ATOM = Pattern.compile("([rs])\\(([a-z]),([a-z])\\)");
  private static final Pattern RANGE = Pattern.compile("([a-z])=(\\d)\\.\\.(\\d)");
  private static final int VARIABLE_COUNT = 26;

  private TestGoals() {}

  /**
   * Reads a goal such as {@code xy: r(x,k) k=1..2 ? s(k,y) | r(k,y)}. The letters before the colon
   * are the columns, r and s are tables, {@code ?} starts an optional group and {@code |} its next
   * alternative.
   */
  static Goal parseGoal(String text) {
    String columns = text.substring(0, text.indexOf(':'));
    List<String> parts = List.of(text.substring(columns.length() + 1).split("\\?", -1));
    List<Integer> required = listVariables(parts.getFirst());
    return new Goal(
        VARIABLE_COUNT,
        columns.length(),
        parsePart(parts.getFirst(), columns, List.of()),
        parts.stream()
            .skip(1)
            .map(
                group ->
                    Stream.of(group.split("\\|", -1))
                        .map(part -> parsePart(part, columns, required))
                        .toList())
            .toList());
  }

  /** Draws a goal with the columns x and y, of which y is optional in half of the goals. */
  static String drawGoal(Random random) {
    String required = "xy: " + drawAtoms(random, 'x', "xkl");
    if (random.nextBoolean()) {
      return required + drawAtoms(random, 'y', "xykl");
    }
    return required
        + "? "
        + drawAtoms(random, 'y', "xykm")
        + (random.nextBoolean() ? "| " + drawAtoms(random, 'y', "xykn") : "");
  }

  /** Draws the rows of r and s from the values 0 to 2 and NULL. */
  static List<List<Row>> drawTables(Random random) {
    Supplier<@Nullable Object> cell =
        () -> random.nextInt(5) == 0 ? null : (Object) random.nextLong(3);
    return Stream.generate(
            () ->
                Stream.generate(() -> new Row(new Object[] {cell.get(), cell.get()}))
                    .limit(1 + random.nextInt(5))
                    .toList())
        .limit(2)
        .toList();
  }

  /** Returns the rows that have a known cell and that no other row subsumes. */
  static Set<Row> evaluateGoal(Goal goal, List<List<Row>> tables) {
    List<Row> rows = new ArrayList<>();
    for (Map<Integer, @Nullable Object> match : listMatches(goal.required(), Map.of(), tables)) {
      List<Object[]> extended = new ArrayList<>();
      extended.add(addOutputs(new Object[goal.columnCount()], goal.required(), match));
      for (List<Conjunction> group : goal.groups()) {
        for (Object[] cells : List.copyOf(extended)) {
          for (Conjunction alternative : group) {
            listMatches(alternative, match, tables)
                .forEach(extension -> extended.add(addOutputs(cells, alternative, extension)));
          }
        }
      }
      extended.forEach(cells -> rows.add(new Row(cells)));
    }
    return Set.copyOf(Subsumption.removeSubsumed(rows));
  }

  private static String drawAtoms(Random random, char column, String variables) {
    StringBuilder text = new StringBuilder();
    for (int index = random.nextInt(3); index >= 0; index--) {
      char first = index == 0 ? column : variables.charAt(random.nextInt(variables.length()));
      char second = variables.charAt(random.nextInt(variables.length()));
      text.append(
          (random.nextBoolean() ? "%s(%s,%s) " : "%1$s(%3$s,%2$s) ")
              .formatted(random.nextInt(4) == 0 ? 's' : 'r', first, second));
      if (random.nextInt(6) == 0) {
        text.append("%s=%d..%d ".formatted(second, random.nextInt(2), 1 + random.nextInt(2)));
      }
    }
    return text.toString();
  }

  private static List<Integer> listVariables(String part) {
    return ATOM.matcher(part)
        .results()
        .flatMap(atom -> Stream.of(getIndex(atom, 2), getIndex(atom, 3)))
        .toList();
  }

  private static int getIndex(MatchResult match, int group) {
    return match.group(group).charAt(0) - 'a';
  }

  private static Conjunction parsePart(String part, String columns, List<Integer> required) {
    List<Integer> variables = listVariables(part);
    Map<Integer, Domain> domains = new TreeMap<>();
    for (int variable : variables) {
      if (required.contains(variable) || Collections.frequency(variables, variable) > 1) {
        domains.put(variable, Domain.NOT_NULL);
      }
    }
    RANGE
        .matcher(part)
        .results()
        .forEach(
            range ->
                domains.put(
                    getIndex(range, 1),
                    Domain.ofIntervals(
                        List.of(
                            new Interval(
                                Long.valueOf(range.group(2)),
                                true,
                                Long.valueOf(range.group(3)),
                                true)))));
    List<Output> outputs = new ArrayList<>();
    for (int column = 0; column < columns.length(); column++) {
      int variable = columns.charAt(column) - 'a';
      if (variables.contains(variable) && !required.contains(variable)) {
        outputs.add(new Output(column, new Term.Variable(variable)));
      }
    }
    return new Conjunction(
        ATOM.matcher(part)
            .results()
            .map(
                atom ->
                    new Atom(
                        "rs".indexOf(atom.group(1)),
                        new int[] {getIndex(atom, 2), getIndex(atom, 3)},
                        false))
            .toList(),
        domains.entrySet().stream()
            .map(
                entry -> new Constraint.Member(new Term.Variable(entry.getKey()), entry.getValue()))
            .toList(),
        outputs);
  }

  private static List<Map<Integer, @Nullable Object>> listMatches(
      Conjunction part, Map<Integer, @Nullable Object> context, List<List<Row>> tables) {
    List<Map<Integer, @Nullable Object>> matches = List.of(context);
    for (Atom atom : part.atoms()) {
      matches =
          matches.stream()
              .flatMap(
                  match ->
                      tables.get(atom.getTableIndex()).stream()
                          .map(row -> bindRow(match, atom, row)))
              .filter(Objects::nonNull)
              .toList();
    }
    return matches.stream()
        .filter(
            match ->
                part.constraints().stream()
                    .allMatch(constraint -> Terms.testConstraint(constraint, toBindings(match))))
        .toList();
  }

  private static @Nullable Map<Integer, @Nullable Object> bindRow(
      Map<Integer, @Nullable Object> match, Atom atom, Row row) {
    Map<Integer, @Nullable Object> extended = new HashMap<>(match);
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      Object cell = row.get(column);
      if (extended.containsKey(variable)
          && (cell == null || !cell.equals(extended.get(variable)))) {
        return null;
      }
      if (variable != Atom.UNUSED) {
        extended.put(variable, cell);
      }
    }
    return extended;
  }

  private static Object[] addOutputs(
      Object[] cells, Conjunction part, Map<Integer, @Nullable Object> match) {
    Object[] extended = cells.clone();
    part.outputs()
        .forEach(
            output -> extended[output.column()] = Terms.evaluateOutput(output, toBindings(match)));
    return extended;
  }

  private static Object[] toBindings(Map<Integer, @Nullable Object> match) {
    return IntStream.range(0, VARIABLE_COUNT).mapToObj(match::get).toArray();
  }
}
