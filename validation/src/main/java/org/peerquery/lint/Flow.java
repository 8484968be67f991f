package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.keys.KeyUse;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.ValueFunction;

/**
 * A dependency of one target column of {@code rule} on one source column.
 *
 * @param steps the functions that the value passes, innermost first
 * @param codes what the rule does to the code columns of the row that holds {@code source}
 * @param lookup whether the source column only identifies the row that the value belongs to
 */
record Flow(
    Rule rule,
    ColumnRef source,
    int targetColumn,
    List<Conversion.Step> steps,
    CodeTransfer codes,
    boolean lookup) {
  /** Lists the flows of {@code mapping}. {@code ONLY} rules, code lists and keys start none. */
  static List<Flow> listFlows(Mapping mapping, Layout sourceLayout, Layout targetLayout) {
    List<KeyUse> valueKeyUses =
        KeyClassifier.classifyKeys(mapping, sourceLayout, targetLayout).stream()
            .filter(key -> key.getClause() == KeyClause.VALUE)
            .flatMap(key -> key.getUses().stream())
            .filter(use -> use.isParent(targetLayout))
            .toList();
    List<Flow> flows = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      if (!rule.select().storedOnly()) {
        List<CodeTransfer> transfers =
            IntStream.range(0, rule.select().from().size())
                .mapToObj(fromIndex -> new CodeTransfer(rule.select(), sourceLayout, fromIndex))
                .toList();
        List<Flow> valueFlows = new ArrayList<>();
        for (int column = 0; column < rule.select().outputs().size(); column++) {
          addValueFlows(
              rule, transfers, rule.select().outputs().get(column), column, List.of(), valueFlows);
        }
        flows.addAll(valueFlows);
        addJoinLookups(rule, sourceLayout, valueFlows, flows);
        for (KeyUse use : valueKeyUses) {
          if (use.rule().equals(rule)) {
            addKeyLookups(use, sourceLayout, valueFlows, flows);
          }
        }
      }
    }
    return List.copyOf(flows);
  }

  int getSourceTable() {
    return rule.select().from().get(source.fromIndex()).tableIndex();
  }

  private static void addValueFlows(
      Rule rule,
      List<CodeTransfer> transfers,
      Expression expression,
      int targetColumn,
      List<Conversion.Step> outerSteps,
      List<Flow> flows) {
    if (expression instanceof ColumnRef column) {
      flows.add(
          new Flow(
              rule,
              column,
              targetColumn,
              List.copyOf(outerSteps),
              transfers.get(column.fromIndex()),
              false));
    } else if (expression instanceof Expression.Call call
        && !(call.function() instanceof ValueFunction.CodeList)) {
      for (int index = 0; index < call.arguments().size(); index++) {
        List<Conversion.Step> steps = new ArrayList<>(outerSteps);
        steps.addAll(0, Conversion.listSteps(call.function(), index));
        addValueFlows(rule, transfers, call.arguments().get(index), targetColumn, steps, flows);
      }
    }
  }

  /**
   * A join on a shared column makes the other columns of the looked-up row depend on it. For a
   * natural key, the mapping that wrote the rows has decided that.
   */
  private static void addJoinLookups(
      Rule rule, Layout layout, List<Flow> valueFlows, List<Flow> flows) {
    Select select = rule.select();
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && left.fromIndex() != right.fromIndex()
          && !Selects.getColumn(select, layout, left).local()
          && !isRowKey(select, layout, left)
          && !isRowKey(select, layout, right)) {
        ColumnRef identifier = Selects.isLookupSide(select, layout, left, right) ? left : right;
        for (Flow flow : valueFlows) {
          if (flow.source().fromIndex() == identifier.fromIndex()
              && !flow.source().equals(identifier)) {
            flows.add(
                new Flow(rule, identifier, flow.targetColumn(), List.of(), flow.codes(), true));
          }
        }
      }
    }
  }

  /** Returns whether {@code column} is a natural key, or lies in a table that every path has. */
  private static boolean isRowKey(Select select, Layout layout, ColumnRef column) {
    int tableIndex = select.from().get(column.fromIndex()).tableIndex();
    return layout.tables().get(tableIndex).isCodeTable()
        || layout.isNaturalKey(new ColumnId(tableIndex, column.columnIndex()));
  }

  /** A key that groups rows by shared values makes the other columns of its row depend on them. */
  private static void addKeyLookups(
      KeyUse use, Layout layout, List<Flow> valueFlows, List<Flow> flows) {
    Select select = use.rule().select();
    List<Expression> references = Expressions.listReferences(use.getArguments());
    if (references.stream()
        .allMatch(
            reference ->
                reference instanceof ColumnRef column
                    && !Selects.getColumn(select, layout, column).local()
                    && !isLinked(select, layout, column))) {
      for (Flow flow : valueFlows) {
        if (!references.contains(flow.source())) {
          for (ColumnRef identifier : Expressions.listColumns(references)) {
            flows.add(
                new Flow(
                    use.rule(), identifier, flow.targetColumn(), List.of(), flow.codes(), true));
          }
        }
      }
    }
  }

  /** A key made from a natural key, or from a foreign key to one, keeps that key's rows apart. */
  private static boolean isLinked(Select select, Layout layout, ColumnRef column) {
    return isRowKey(select, layout, column)
        || Selects.getColumn(select, layout, column).referencedTable() != null;
  }
}
