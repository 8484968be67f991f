package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.Values;

/** Finds the rules of one mapping that give rows a wrong default, or take a right one away. */
final class DefaultCheck {
  private record Contradiction(String column, Finding finding) {}

  private DefaultCheck() {}

  /**
   * Finds the columns that one rule fills, while another yields the same rows with the default.
   * Omits those that the mapping has in {@code previous} too.
   */
  static List<Finding> findContradictions(
      Mapping mapping, MappingGraph graph, @Nullable MappingGraph previous) {
    List<Contradiction> found = listContradictions(mapping, graph);
    Mapping earlier = previous == null ? null : previous.mappings().get(mapping.name());
    if (previous != null && earlier != null) {
      listContradictions(earlier, previous)
          .forEach(old -> found.removeIf(each -> each.column().equals(old.column())));
    }
    return found.stream().map(Contradiction::finding).distinct().toList();
  }

  private static List<Contradiction> listContradictions(Mapping mapping, MappingGraph graph) {
    List<Contradiction> found = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      Table table = graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex());
      for (int index = 0; index < table.columns().size(); index++) {
        Object value = table.columns().get(index).defaultValue();
        String name = table.name() + "." + table.columns().get(index).name();
        for (Rule other :
            value == null || rule.listsColumn(index) ? List.<Rule>of() : mapping.rules()) {
          if (other.targetTableIndex() == rule.targetTableIndex()
              && canDiffer(other.select(), index, value)
              && coversRows(rule, other)) {
            found.add(
                new Contradiction(
                    name,
                    Finding.createAtLine(
                        Finding.Kind.WRONG_DEFAULT,
                        mapping.name(),
                        rule.line(),
                        ("wrong_default: the rule also yields the rows of the rule on line %d, but does not list %s.%s, so they"
                                + " pass a comparison as its default %s too; list the column here, and write NULL for it")
                            .formatted(
                                other.line(),
                                mapping.target(),
                                name,
                                Values.formatLiteral(Objects.requireNonNull(value))))));
          }
        }
      }
    }
    return found;
  }

  /**
   * Returns whether an output can be another value than {@code value}. Any filter on the columns of
   * a computed output is assumed to exclude the other values.
   */
  private static boolean canDiffer(Select select, int outputIndex, @Nullable Object value) {
    Expression output = select.outputs().get(outputIndex);
    if (output instanceof Expression.ColumnRef) {
      return Conditions.listConjuncts(select).stream()
          .filter(conjunct -> Conditions.listOperands(conjunct).contains(output))
          .noneMatch(conjunct -> admitsOnlyValue(conjunct, value));
    }
    return !output.equals(Expression.NULL)
        && !output.equals(new Expression.Literal(value))
        && Conditions.listComparisons(select).stream()
            .filter(each -> !(each instanceof Condition.NotNull || each instanceof Condition.Equal))
            .allMatch(
                comparison ->
                    Collections.disjoint(
                        Expressions.listColumns(Conditions.listOperands(comparison)),
                        Expressions.listColumns(List.of(output))));
  }

  private static boolean admitsOnlyValue(Condition conjunct, @Nullable Object value) {
    return switch (conjunct) {
      case Condition.In in -> in.values().stream().allMatch(each -> each.equals(value));
      case Condition.Compare compare ->
          compare.operator() == Condition.ComparisonOperator.EQUAL && compare.value().equals(value);
      default -> false;
    };
  }

  /** Returns whether {@code rule} yields a part of each stored row's result under {@code other}. */
  private static boolean coversRows(Rule rule, Rule other) {
    List<Expression> outputs = renameEntries(rule.select(), rule.select().outputs());
    List<Expression> otherOutputs = renameEntries(other.select(), other.select().outputs());
    return collectRequirements(other.select()).containsAll(collectRequirements(rule.select()))
        && IntStream.range(0, outputs.size())
            .allMatch(
                index ->
                    outputs.get(index).equals(Expression.NULL)
                        || outputs.get(index).equals(otherOutputs.get(index)));
  }

  /** Returns the required tables and conjuncts, in a form that compares between rules. */
  private static Set<Object> collectRequirements(Select select) {
    Set<Object> requirements =
        select.from().stream()
            .filter(from -> !from.optional())
            .map(Select.From::tableIndex)
            .collect(Collectors.toSet());
    for (Condition conjunct : Selects.listRequiredConjuncts(select)) {
      requirements.add(
          Conditions.mapOperands(
              conjunct, operand -> renameEntries(select, List.of(operand)).getFirst()));
    }
    return requirements;
  }

  private static List<Expression> renameEntries(Select select, List<Expression> expressions) {
    return Expressions.renameEntries(expressions, index -> select.from().get(index).tableIndex());
  }

  /**
   * Finds the copies of a column into one with the same default, which the rows of {@code incoming}
   * then lose. A rule that leaves the column unlisted passes them on.
   */
  static List<Finding> findLostDefaults(
      Mapping mapping, MappingGraph graph, List<Mapping> incoming) {
    if (mapping.acceptedKinds().contains("blocked_relay")) {
      return List.of();
    }
    Layout source = graph.getLayout(mapping.source());
    List<Finding> findings = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      Table table = graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex());
      for (int index = 0; index < table.columns().size() && !rule.select().storedOnly(); index++) {
        Column column = table.columns().get(index);
        Object value = column.defaultValue();
        if (value != null
            && rule.select().outputs().get(index) instanceof Expression.ColumnRef reference) {
          ColumnId id = RuleInputs.locateColumn(rule.select(), reference);
          if (value.equals(source.getColumn(id).defaultValue())
              && incoming.stream().anyMatch(each -> omitsColumn(each.rules(), id))
              && !omitsColumn(
                  mapping.rules().stream().filter(each -> !each.select().storedOnly()).toList(),
                  new ColumnId(rule.targetTableIndex(), index))) {
            findings.add(
                Finding.createAtLine(
                    Finding.Kind.BLOCKED_RELAY,
                    mapping.name(),
                    rule.line(),
                    ("blocked_relay: other peers' rows have only the default of %1$s.%2$s, and a copy does not pass it on, so"
                            + " filters on %3$s.%4$s.%5$s drop them; add a copy of this rule that does not list %5$s, with"
                            + " WHERE %6$s = %7$s")
                        .formatted(
                            mapping.source(),
                            Selects.formatColumn(rule.select(), source, reference),
                            mapping.target(),
                            table.name(),
                            column.name(),
                            source.getColumn(id).name(),
                            Values.formatLiteral(value))));
          }
        }
      }
    }
    return findings;
  }

  private static boolean omitsColumn(List<Rule> rules, ColumnId id) {
    return rules.stream()
        .anyMatch(
            rule ->
                rule.targetTableIndex() == id.tableIndex() && !rule.listsColumn(id.columnIndex()));
  }
}
