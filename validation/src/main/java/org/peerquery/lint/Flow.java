package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.ValueFunction;

/**
 * A dependency of one target column of {@code rule} on one source column.
 *
 * @param steps the functions that the value passes, innermost first
 * @param codes what the rule does to the code columns of the row that holds {@code source}
 */
record Flow(
    Rule rule,
    ColumnRef source,
    int targetColumn,
    List<Conversion.Step> steps,
    CodeTransfer codes) {
  /** Lists the flows of {@code mapping}. {@code ONLY} rules, code lists and keys start none. */
  static List<Flow> listFlows(Mapping mapping, Layout sourceLayout) {
    List<Flow> flows = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      if (!rule.select().storedOnly()) {
        List<CodeTransfer> transfers =
            IntStream.range(0, rule.select().from().size())
                .mapToObj(fromIndex -> new CodeTransfer(rule.select(), sourceLayout, fromIndex))
                .toList();
        for (int column = 0; column < rule.select().outputs().size(); column++) {
          addValueFlows(
              rule, transfers, rule.select().outputs().get(column), column, List.of(), flows);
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
              transfers.get(column.fromIndex())));
    } else if (expression instanceof Expression.Call call
        && !(call.function() instanceof ValueFunction.CodeList)) {
      for (int index = 0; index < call.arguments().size(); index++) {
        List<Conversion.Step> steps = new ArrayList<>(outerSteps);
        steps.addAll(0, Conversion.listSteps(call.function(), index));
        addValueFlows(rule, transfers, call.arguments().get(index), targetColumn, steps, flows);
      }
    }
  }
}
