package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.logic.Term;
import org.peerquery.logic.TextPattern;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.ValueFunction.Cast;
import org.peerquery.model.ValueFunction.CodeList;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.NullIf;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.model.Values;
import org.peerquery.rewrite.term.Lists;

/** Prints a goal as SQL, for people to read. Each alternative of a group is one outer join. */
public final class PlanPrinter {
  private final Layout layout;
  private final Map<Integer, String> columnsByVariable = new HashMap<>();
  private final Set<Integer> joinVariables = new HashSet<>();
  private int aliasCount;

  private PlanPrinter(Layout layout) {
    this.layout = layout;
  }

  public static String formatGoal(Goal goal, Layout layout) {
    return new PlanPrinter(layout).formatSelect(goal);
  }

  private String formatSelect(Goal goal) {
    List<String> conditions = new ArrayList<>();
    StringBuilder from = new StringBuilder(formatBody(goal.required(), conditions));
    String[] cells = new String[goal.columnCount()];
    Arrays.fill(cells, "NULL");
    goal.required()
        .outputs()
        .forEach(output -> cells[output.column()] = formatOutput(output, List.of()));
    for (List<Conjunction> group : goal.groups()) {
      for (Conjunction alternative : group) {
        List<String> on = new ArrayList<>();
        String tables = formatBody(alternative, on);
        if (!tables.isEmpty()) {
          from.append(" LEFT JOIN ")
              .append(alternative.atoms().size() > 1 ? "(" + tables + ")" : tables)
              .append(" ON ")
              .append(on.isEmpty() ? "TRUE" : String.join(" AND ", on));
        }
        for (Output output : alternative.outputs()) {
          String cell = formatOutput(output, tables.isEmpty() ? on : List.of());
          cells[output.column()] =
              cells[output.column()].equals("NULL")
                  ? cell
                  : "COALESCE(" + cells[output.column()] + ", " + cell + ")";
        }
      }
    }
    return "SELECT DISTINCT "
        + String.join(", ", cells)
        + " FROM "
        + from
        + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  /**
   * Returns the table list of {@code part}, and adds its joins and constraints to {@code
   * conditions}.
   */
  private String formatBody(Conjunction part, List<String> conditions) {
    StringJoiner tables = new StringJoiner(" CROSS JOIN ");
    joinVariables.clear();
    for (Atom atom : part.atoms()) {
      Table table = layout.tables().get(atom.getTableIndex());
      String alias = "t" + ++aliasCount;
      tables.add(table.name() + " " + alias);
      for (int column = 0; column < atom.getWidth(); column++) {
        String name =
            column < table.columns().size()
                ? alias + "." + table.columns().get(column).name()
                : "RECORD(" + alias + ")";
        String joined =
            atom.getVariable(column) == Atom.UNUSED
                ? null
                : columnsByVariable.putIfAbsent(atom.getVariable(column), name);
        if (joined != null) {
          conditions.add(name + " = " + joined);
          joinVariables.add(atom.getVariable(column));
        }
      }
    }
    for (Constraint constraint : part.constraints()) {
      if (!(constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)
          && joinVariables.contains(variable.index())
          && domain.containsAll(Domain.VALUES))) {
        conditions.add(formatConstraint(constraint));
      }
    }
    return tables.toString();
  }

  private String formatOutput(Output output, List<String> conditions) {
    List<String> guards =
        Lists.concatenateLists(
            conditions, output.guards().stream().map(this::formatConstraint).toList());
    return guards.isEmpty()
        ? formatTerm(output.term())
        : "CASE WHEN "
            + String.join(" AND ", guards)
            + " THEN "
            + formatTerm(output.term())
            + " END";
  }

  private String formatConstraint(Constraint constraint) {
    return switch (constraint) {
      case Constraint.Member member -> formatMembership(formatTerm(member.term()), member.domain());
      case Constraint.Equal equal -> formatTerm(equal.left()) + " = " + formatTerm(equal.right());
    };
  }

  private static String formatMembership(String operand, Domain domain) {
    if (domain.allowsKeys() || domain.containsAll(Domain.VALUES)) {
      return operand + " IS NOT NULL";
    }
    List<Object> points = domain.getPoints();
    if (points != null) {
      return operand
          + (points.size() == 1
              ? " = " + formatLiteral(points.getFirst())
              : points.stream()
                  .map(PlanPrinter::formatLiteral)
                  .collect(Collectors.joining(", ", " IN (", ")")));
    }
    List<String> tests = new ArrayList<>();
    if (!domain.intervals().equals(Domain.VALUES.intervals())) {
      String ranges =
          domain.intervals().stream()
              .map(interval -> formatInterval(operand, interval))
              .collect(Collectors.joining(" OR "));
      tests.add(domain.intervals().size() > 1 ? "(" + ranges + ")" : ranges);
    }
    for (TextPattern pattern : domain.patterns()) {
      String negation = pattern.negated() ? "NOT " : "";
      tests.add(
          switch (pattern) {
            case LikePattern like ->
                operand
                    + " "
                    + negation
                    + (like.ignoreCase() ? "ILIKE " : "LIKE ")
                    + formatLiteral(like.pattern());
            case PeriodPattern overlap ->
                negation
                    + "OVERLAPS("
                    + operand
                    + ", "
                    + formatLiteral(overlap.period().formatPeriod())
                    + ")";
            case WordPattern match ->
                negation + "MATCH(" + operand + ", " + formatLiteral(match.formatWords()) + ")";
          });
    }
    return String.join(" AND ", tests);
  }

  private static String formatInterval(String operand, Interval interval) {
    StringJoiner bounds = new StringJoiner(" AND ");
    if (interval.low() != null) {
      bounds.add(
          operand + (interval.lowInclusive() ? " >= " : " > ") + formatLiteral(interval.low()));
    }
    if (interval.high() != null) {
      bounds.add(
          operand + (interval.highInclusive() ? " <= " : " < ") + formatLiteral(interval.high()));
    }
    return bounds.toString();
  }

  private String formatTerm(Term term) {
    return switch (term) {
      case Term.Variable variable ->
          Objects.requireNonNull(columnsByVariable.get(variable.index()));
      case Term.Constant constant -> formatLiteral(constant.value());
      case Term.Call call ->
          formatCall(call.function(), call.arguments().stream().map(this::formatTerm).toList());
    };
  }

  private static String formatCall(ValueFunction function, List<String> arguments) {
    String all = String.join(", ", arguments);
    return switch (function) {
      case CodeList list ->
          "CASE "
              + all
              + list.codes().stream()
                  .map(
                      code ->
                          " WHEN "
                              + formatLiteral(code.input())
                              + " THEN "
                              + formatLiteral(code.output()))
                  .collect(Collectors.joining())
              + (list.otherwise() == null ? "" : " ELSE " + formatLiteral(list.otherwise()))
              + " END";
      case NullIf nullIf -> "NULLIF(" + all + ", " + formatLiteral(nullIf.value()) + ")";
      case FormatText format ->
          "FORMAT_TEXT(" + formatLiteral(String.join("{}", format.segments())) + ", " + all + ")";
      case ParseText parse ->
          "PARSE_TEXT("
              + formatLiteral(String.join("{}", parse.segments()))
              + ", "
              + all
              + ", "
              + (parse.placeholderIndex() + 1)
              + ")";
      case Cast cast -> "CAST(" + all + " AS " + cast.to() + ")";
      case Arithmetic arithmetic -> {
        String operand = formatLiteral(arithmetic.operand());
        String operator =
            " "
                + "+-*/"
                    .charAt(
                        List.of(ValueFunction.ArithmeticOperator.values())
                            .indexOf(arithmetic.operator()))
                + " ";
        yield "("
            + (arithmetic.operandFirst() ? operand + operator + all : all + operator + operand)
            + ")";
      }
      case PeriodFunction period ->
          period == PeriodFunction.PERIOD && arguments.size() == 1
              ? "CAST(" + all + " AS PERIOD)"
              : period + "(" + all + ")";
      case OneWay oneWay ->
          oneWay == OneWay.CONCAT
              ? "(" + String.join(" || ", arguments) + ")"
              : oneWay.getSqlName() + "(" + all + ")";
    };
  }

  private static String formatLiteral(@Nullable Object value) {
    if (value == null) {
      return "NULL";
    }
    String text = Values.formatValue(value);
    return value instanceof Number || value instanceof Boolean
        ? text
        : "'" + text.replace("'", "''") + "'";
  }
}
