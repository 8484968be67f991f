package org.peerquery.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.keys.KeyLinks;
import org.peerquery.keys.KeyUse;
import org.peerquery.keys.MappingKey;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/**
 * Compares the rules of one mapping text under the current layouts with those under its baseline:
 * the last layouts under which all rules were in force. Columns correspond by name, and each {@code
 * ruleIndex} counts all rules of the text, broken ones too.
 */
final class MappingBaseline {
  /** A mapping with the layouts that it is bound to. */
  record BoundMapping(Mapping mapping, Layout source, Layout target) {
    Table getSourceTable(Rule rule, int fromIndex) {
      return source.tables().get(rule.select().from().get(fromIndex).tableIndex());
    }

    Table getTargetTable(Rule rule) {
      return target.tables().get(rule.targetTableIndex());
    }
  }

  /** An output of a rule. {@code column} is an index into the baseline's target table. */
  private record OutputId(int ruleIndex, int column) {}

  /** The key that an output makes, with all outputs that make it. */
  private record Grouping(MappingKey key, Set<OutputId> outputs, boolean peerScoped) {}

  private final BoundMapping baseline;
  private final Map<OutputId, Grouping> baselineGroupings;

  MappingBaseline(BoundMapping baseline) {
    this.baseline = baseline;
    baselineGroupings =
        collectGroupings(
            baseline, IntStream.range(0, baseline.mapping().rules().size()).boxed().toList());
  }

  /**
   * Describes how the outputs, conditions or codes of {@code rule} have changed, or returns null.
   */
  @Nullable String findRuleChange(BoundMapping current, Rule rule, int ruleIndex) {
    Rule original = baseline.mapping().rules().get(ruleIndex);
    Table table = current.getTargetTable(rule);
    for (int column = 0; column < table.columns().size(); column++) {
      int originalColumn = translateColumn(table, column, baseline.getTargetTable(original));
      if (rule.listsColumn(column)
          && (originalColumn < 0
              || !translateExpression(rule.select().outputs().get(column), current, rule, original)
                  .equals(original.select().outputs().get(originalColumn)))) {
        return "the column " + table.columns().get(column).name() + " would get another value";
      }
    }
    Condition condition = new Condition.And(Conditions.listConjuncts(rule.select()));
    Condition originalCondition = new Condition.And(Conditions.listConjuncts(original.select()));
    return Conditions.mapOperands(
                    condition, operand -> translateExpression(operand, current, rule, original))
                .equals(originalCondition)
            && listComparisonKinds(current, rule, condition)
                .equals(listComparisonKinds(baseline, original, originalCondition))
        ? CodeLiterals.findChangedRow(baseline, original, current)
        : "a condition would compare values of another type or scope";
  }

  /** Lists the properties of the columns in {@code condition} that decide which values match. */
  private static List<Object> listComparisonKinds(
      BoundMapping bound, Rule rule, Condition condition) {
    List<Object> kinds = new ArrayList<>();
    KeyLinks scopedLinks =
        bound.mapping().networkScope()
            ? KeyLinks.collectDeclaredLinks(bound.source()).retainPeerScoped(bound.source())
            : null;
    for (ColumnRef reference : Expressions.listColumns(Conditions.listOperands(condition))) {
      ColumnId id =
          new ColumnId(
              rule.select().from().get(reference.fromIndex()).tableIndex(),
              reference.columnIndex());
      Column column = bound.source().getColumn(id);
      kinds.add(column.type() == ValueType.INTEGER ? ValueType.DECIMAL : column.type());
      if (scopedLinks != null) {
        kinds.add(column.local() || scopedLinks.getColumns().contains(id));
      }
    }
    return kinds;
  }

  /** Rewrites {@code expression} of {@code rule} to the column indexes of {@code original}. */
  private Expression translateExpression(
      Expression expression, BoundMapping current, Rule rule, Rule original) {
    return Expressions.mapLeaves(
        expression,
        leaf ->
            leaf instanceof ColumnRef(int fromIndex, int column)
                ? new ColumnRef(
                    fromIndex,
                    translateColumn(
                        current.getSourceTable(rule, fromIndex),
                        column,
                        baseline.getSourceTable(original, fromIndex)))
                : leaf);
  }

  /** Returns the index in {@code original} of the column {@code column} of {@code table}, or -1. */
  private static int translateColumn(Table table, int column, Table original) {
    String name = table.columns().get(column).name();
    List<String> names = original.columns().stream().map(Column::name).toList();
    return names.contains(name)
        ? names.indexOf(name)
        : names.stream().filter(name::equalsIgnoreCase).findFirst().map(names::indexOf).orElse(-1);
  }

  /** Returns {@code rule} with clause 4 fixed for each key that has it in the baseline. */
  Rule retainValueKeys(BoundMapping current, Rule rule, int ruleIndex) {
    Set<Integer> columns =
        IntStream.range(0, rule.select().outputs().size())
            .filter(
                column ->
                    getClause(baselineGroupings.get(getOutputId(current, rule, ruleIndex, column)))
                        == KeyClause.VALUE)
            .boxed()
            .collect(Collectors.toSet());
    return rule.addValueKeyColumns(columns);
  }

  /**
   * Describes, by rule index, each rule with a key that would group other rows.
   *
   * @param ruleIndexes the index in the text of each rule of {@code current}
   */
  Map<Integer, String> findKeyChanges(BoundMapping current, List<Integer> ruleIndexes) {
    Map<OutputId, Grouping> groupings = collectGroupings(current, ruleIndexes);
    Set<Integer> fittingIndexes = Set.copyOf(ruleIndexes);
    Map<Integer, String> changes = new HashMap<>();
    for (int ruleIndex : ruleIndexes) {
      int columnCount = baseline.mapping().rules().get(ruleIndex).select().outputs().size();
      for (int column = 0; column < columnCount; column++) {
        OutputId output = new OutputId(ruleIndex, column);
        String change =
            describeChange(baselineGroupings.get(output), groupings.get(output), fittingIndexes);
        if (change != null) {
          changes.putIfAbsent(ruleIndex, change);
        }
      }
    }
    return changes;
  }

  private static @Nullable String describeChange(
      @Nullable Grouping original, @Nullable Grouping current, Set<Integer> fittingIndexes) {
    if (original != null) {
      String subject = "the " + original.key().getDescription();
      if (current == null
          || original.outputs().stream()
              .filter(output -> fittingIndexes.contains(output.ruleIndex()))
              .anyMatch(output -> !current.outputs().contains(output))) {
        return subject + " would no longer link the same columns";
      }
      if (original.peerScoped() && !current.peerScoped()) {
        return subject + " would no longer be peer_scoped";
      }
    }
    // Once a rule that split the row is broken, the remaining ones join the same rows by value.
    boolean hasLostRowKey =
        original != null
            && !original.key().getRowKeys().isEmpty()
            && getClause(current) == KeyClause.VALUE
            && !original.outputs().stream()
                .allMatch(output -> fittingIndexes.contains(output.ruleIndex()));
    return current == null || hasLostRowKey || getClause(current) == getClause(original)
        ? null
        : "the %s would group rows by clause %d instead of clause %d"
            .formatted(
                current.key().getDescription(),
                getClause(current).getNumber(),
                getClause(original).getNumber());
  }

  /** An output that is no key joins by value. */
  private static KeyClause getClause(@Nullable Grouping grouping) {
    return grouping == null ? KeyClause.VALUE : grouping.key().getRowKeyOrSelf().getClause();
  }

  private Map<OutputId, Grouping> collectGroupings(BoundMapping bound, List<Integer> ruleIndexes) {
    Set<ColumnId> scopedColumns =
        KeyLinks.of(bound.mapping(), bound.target()).retainPeerScoped(bound.target()).getColumns();
    Map<OutputId, Grouping> groupings = new HashMap<>();
    for (MappingKey key :
        KeyClassifier.classifyKeys(bound.mapping(), bound.source(), bound.target())) {
      Set<OutputId> outputs =
          key.getUses().stream()
              .map(
                  use ->
                      getOutputId(
                          bound, use.rule(), ruleIndexes.get(use.ruleIndex()), use.column()))
              .collect(Collectors.toSet());
      KeyUse first = key.getUses().getFirst();
      Grouping grouping =
          new Grouping(
              key, outputs, !first.isMakeKey() && scopedColumns.contains(first.getTargetColumn()));
      outputs.forEach(output -> groupings.put(output, grouping));
    }
    return groupings;
  }

  private OutputId getOutputId(BoundMapping bound, Rule rule, int ruleIndex, int column) {
    Table original = baseline.getTargetTable(baseline.mapping().rules().get(ruleIndex));
    return new OutputId(ruleIndex, translateColumn(bound.getTargetTable(rule), column, original));
  }
}
