package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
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
    List<Flow> flows = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      if (!rule.select().storedOnly()) {
        List<CodeTransfer> transfers =
            IntStream.range(0, rule.select().from().size())
                .mapToObj(fromIndex -> new CodeTransfer(rule.select(), fromIndex))
                .toList();
        List<Flow> valueFlows = new ArrayList<>();
        for (int column = 0; column < rule.select().outputs().size(); column++) {
          addValueFlows(
              rule, transfers, rule.select().outputs().get(column), column, List.of(), valueFlows);
        }
        flows.addAll(valueFlows);
        addJoinLookups(rule, sourceLayout, valueFlows, flows);
        addKeyLookups(
            rule,
            sourceLayout,
            targetLayout.tables().get(rule.targetTableIndex()),
            valueFlows,
            flows);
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
        Conversion.Step step = Conversion.createStep(call.function(), index);
        if (step != null) {
          steps.addFirst(step);
        }
        addValueFlows(rule, transfers, call.arguments().get(index), targetColumn, steps, flows);
      }
    }
  }

  /** A join on a shared column makes the other columns of the looked-up row depend on it. */
  private static void addJoinLookups(
      Rule rule, Layout layout, List<Flow> valueFlows, List<Flow> flows) {
    Select select = rule.select();
    for (Condition conjunct : Selects.listAllConjuncts(select)) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && left.fromIndex() != right.fromIndex()
          && !Selects.getColumn(select, layout, left).local()) {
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

  /** A primary key made from shared columns makes the other columns of its row depend on them. */
  private static void addKeyLookups(
      Rule rule, Layout layout, Table target, List<Flow> valueFlows, List<Flow> flows) {
    for (int columnIndex = 0; columnIndex < target.columns().size(); columnIndex++) {
      Column column = target.columns().get(columnIndex);
      boolean isPrimaryKey =
          column.referencedTable() == null
              && (column.unique()
                  || column.name().equalsIgnoreCase("id")
                  || (!column.local() && column.indexed()));
      if (isPrimaryKey
          && rule.select().outputs().get(columnIndex) instanceof Expression.MakeKey key
          && key.arguments().stream().noneMatch(Expression.WholeRow.class::isInstance)) {
        Set<ColumnRef> identifiers = Selects.listColumns(key.arguments());
        if (identifiers.stream()
            .noneMatch(
                identifier -> Selects.getColumn(rule.select(), layout, identifier).local())) {
          for (Flow flow : valueFlows) {
            if (!identifiers.contains(flow.source())) {
              identifiers.forEach(
                  identifier ->
                      flows.add(
                          new Flow(
                              rule,
                              identifier,
                              flow.targetColumn(),
                              List.of(),
                              flow.codes(),
                              true)));
            }
          }
        }
      }
    }
  }
}
