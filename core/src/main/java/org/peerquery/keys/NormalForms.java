package org.peerquery.keys;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;

/**
 * Finds the functions that leave a value unchanged because an earlier mapping has applied them.
 * {@code TRIM}, {@code UPPER} and {@code LOWER} are idempotent, and the first commutes with the
 * others.
 */
final class NormalForms {
  private NormalForms() {}

  /**
   * Maps each of {@code columns} to the functions that change no value which {@code mapping} writes
   * to it. Omits the columns without any.
   */
  static Map<ColumnId, Set<OneWay>> collectByColumn(Mapping mapping, Set<ColumnId> columns) {
    Map<ColumnId, Set<OneWay>> functionsByColumn = new HashMap<>();
    for (KeyUse use : KeyUse.listOutputs(mapping)) {
      if (columns.contains(use.getTargetColumn())) {
        Set<OneWay> functions = collectFunctions(use.getOutput());
        functionsByColumn
            .computeIfAbsent(use.getTargetColumn(), _ -> functions)
            .retainAll(functions);
      }
    }
    functionsByColumn.values().removeIf(Set::isEmpty);
    return functionsByColumn;
  }

  private static Set<OneWay> collectFunctions(Expression expression) {
    if (expression instanceof Expression.Call(ValueFunction function, var arguments)) {
      if (function instanceof ValueFunction.NullIf) {
        return collectFunctions(arguments.getFirst());
      }
      if (function instanceof OneWay outer
          && (outer == OneWay.TRIM || outer == OneWay.UPPER || outer == OneWay.LOWER)) {
        Set<OneWay> functions = collectFunctions(arguments.getFirst());
        if (outer != OneWay.TRIM) {
          functions.retainAll(Set.of(OneWay.TRIM));
        }
        functions.add(outer);
        return functions;
      }
    }
    return EnumSet.noneOf(OneWay.class);
  }

  /** Returns whether each call in {@code expression} is {@code NULLIF} or in {@code functions}. */
  static boolean keepsValue(Expression expression, Set<OneWay> functions) {
    return !(expression instanceof Expression.Call(ValueFunction function, var arguments))
        || ((function instanceof ValueFunction.NullIf
                || (function instanceof OneWay oneWay && functions.contains(oneWay)))
            && keepsValue(arguments.getFirst(), functions));
  }
}
