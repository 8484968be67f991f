package org.peerquery.lint;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Functions;
import org.peerquery.logic.Goal;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Output;
import org.peerquery.logic.Templates;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.logic.TextPattern;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Invents stored rows that are likely to match a goal without optional parts: one row for each
 * atom, with a value of its own for each free variable. Used once.
 */
final class GoalFreezer {
  private final Conjunction part;
  private final Layout layout;
  private final @Nullable Object[] bindings;
  private final @Nullable Column[] columns;

  /** The values that terms must have. That of a call waits until its argument is invented. */
  private final Map<Term, Object> requiredValues = new HashMap<>();

  /** For each term, a call of it that is NULL for most values. */
  private final Map<Term, Term.Call> readers = new HashMap<>();

  private final Map<Object, Integer> markerCounts;

  private GoalFreezer(Goal goal, Layout layout, Map<Object, Integer> markerCounts) {
    this.markerCounts = markerCounts;
    this.layout = layout;
    part = goal.required();
    bindings = new Object[goal.variableCount()];
    columns = new Column[goal.variableCount()];
  }

  /**
   * Returns a row for each atom of {@code goal}.
   *
   * @param markerCounts calls that share this map invent different values
   */
  static List<Row> freezeGoal(Goal goal, Layout layout, Map<Object, Integer> markerCounts) {
    GoalFreezer freezer = new GoalFreezer(goal, layout, markerCounts);
    freezer.satisfyConstraints();
    return goal.required().atoms().stream().map(freezer::createRow).toList();
  }

  private void satisfyConstraints() {
    for (Atom atom : part.atoms()) {
      List<Column> tableColumns = layout.tables().get(atom.getTableIndex()).columns();
      for (int column = 0; column < tableColumns.size(); column++) {
        if (atom.getVariable(column) != Atom.UNUSED) {
          columns[atom.getVariable(column)] = tableColumns.get(column);
        }
      }
    }
    List<Constraint> constraints = new ArrayList<>(part.constraints());
    for (Output output : part.outputs()) {
      collectReaders(output.term());
      constraints.addAll(output.guards());
    }
    List<Constraint.Equal> equalities = new ArrayList<>();
    for (Constraint constraint : constraints) {
      switch (constraint) {
        case Constraint.Member(Term term, Domain domain) -> {
          collectReaders(term);
          requireValue(term, chooseMember(domain));
        }
        case Constraint.Equal equality -> {
          collectReaders(equality.left());
          collectReaders(equality.right());
          equalities.add(equality);
        }
      }
    }
    // Values spread along a chain of equalities, so that its parts need not meet in the middle.
    while (!equalities.isEmpty()) {
      Constraint.Equal next =
          equalities.stream()
              .filter(each -> findValue(each.left()) != null || findValue(each.right()) != null)
              .findFirst()
              .orElse(equalities.getFirst());
      equalities.remove(next);
      boolean startsLeft =
          findValue(next.left()) != null
              || (findValue(next.right()) == null && next.left() instanceof Term.Call);
      requireValue(
          startsLeft ? next.right() : next.left(),
          inventValue(startsLeft ? next.left() : next.right()));
    }
  }

  private Row createRow(Atom atom) {
    Table table = layout.tables().get(atom.getTableIndex());
    @Nullable Object[] cells = new Object[table.columns().size()];
    for (int column = 0; column < cells.length; column++) {
      Column definition = table.columns().get(column);
      if (atom.getVariable(column) != Atom.UNUSED) {
        cells[column] = inventValue(new Term.Variable(atom.getVariable(column)));
      } else if (table.primaryKey().contains(column)) {
        cells[column] = createMarker(definition.type(), definition.name());
      }
    }
    return new Row(cells);
  }

  private void collectReaders(Term term) {
    if (term instanceof Term.Call call) {
      call.arguments().forEach(this::collectReaders);
      if (call.function() instanceof ValueFunction.ParseText
          || call.function() instanceof ValueFunction.CodeList
          || call.function() instanceof ValueFunction.PeriodFunction
          || (call.function() instanceof ValueFunction.Cast cast
              && cast.from() == ValueType.TEXT)) {
        readers.putIfAbsent(call.getArgument(0), call);
      }
    }
  }

  /** Returns null if a marker is likely to be in {@code domain}. */
  private @Nullable Object chooseMember(Domain domain) {
    for (TextPattern pattern : domain.patterns()) {
      if (pattern instanceof LikePattern like && !like.negated()) {
        return like.pattern()
            .replace("\\", "")
            .replace("%", (String) createMarker(ValueType.TEXT, "text"));
      }
    }
    return domain.intervals().stream()
        .flatMap(
            interval ->
                Stream.of(
                    interval.lowInclusive() ? interval.low() : null,
                    interval.highInclusive() ? interval.high() : null))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void requireValue(Term term, @Nullable Object value) {
    if (value == null || requiredValues.putIfAbsent(term, value) != null) {
      return;
    }
    if (term instanceof Term.Variable variable && bindings[variable.index()] == null) {
      bindings[variable.index()] = value;
    } else if (term instanceof Term.Call call
        && call.function() instanceof ValueFunction.FormatText(List<String> segments)) {
      List<String> parts = Templates.parseText(segments, Values.formatValue(value));
      for (int index = 0; parts != null && index < parts.size(); index++) {
        requireValue(call.getArgument(index), parts.get(index));
      }
    } else if (term instanceof Term.Call call && call.getArgumentCount() == 1) {
      Domain preimage = Functions.findPreimage(call.function(), Domain.ofPoints(List.of(value)));
      requireValue(call.getArgument(0), preimage == null ? null : chooseMember(preimage));
    }
  }

  private @Nullable Object findValue(Term term) {
    return requiredValues.containsKey(term)
        ? requiredValues.get(term)
        : Terms.evaluateTerm(term, bindings);
  }

  /** Binds the free variables of {@code term}, and returns its value. */
  private @Nullable Object inventValue(Term term) {
    Terms.visitVariables(
        term,
        variable -> {
          Column column = columns[variable];
          if (bindings[variable] == null && column != null) {
            bindings[variable] =
                composeValue(new Term.Variable(variable), column.type(), column.name());
          }
        });
    return Terms.evaluateTerm(term, bindings);
  }

  /** Returns a value for {@code term} that the calls of it accept. */
  private @Nullable Object composeValue(Term term, ValueType type, String columnName) {
    Term.Call reader = readers.get(term);
    if (requiredValues.containsKey(term) || reader == null) {
      return requiredValues.computeIfAbsent(term, _ -> createMarker(type, columnName));
    }
    return switch (reader.function()) {
      case ValueFunction.ParseText(List<String> segments, int _) ->
          Templates.formatText(
              segments,
              IntStream.range(0, segments.size() - 1)
                  .mapToObj(
                      index ->
                          new Term.Call(
                              new ValueFunction.ParseText(segments, index), List.of(term)))
                  .map(call -> String.valueOf(composeValue(call, type, columnName)))
                  .toList());
      case ValueFunction.CodeList list ->
          list.codes().get(countMarker(list) % list.codes().size()).input();
      case ValueFunction.Cast cast ->
          Values.formatValue(Objects.requireNonNull(composeValue(reader, cast.to(), columnName)));
      case ValueFunction.PeriodFunction _ -> createMarker(ValueType.PERIOD, columnName);
      default -> null;
    };
  }

  private Object createMarker(ValueType type, String columnName) {
    return switch (type) {
      case TEXT -> columnName + countMarker(columnName);
      case INTEGER, DECIMAL -> (long) countMarker(ValueType.INTEGER);
      case DATE -> LocalDate.of(1800, 1, 1).plusDays(countMarker(type));
      case PERIOD -> createMarker(ValueType.DATE, columnName).toString();
      case BOOLEAN -> true;
    };
  }

  private int countMarker(Object kind) {
    return markerCounts.merge(kind, 1, Integer::sum);
  }
}
