package org.peerquery.lint;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.peerquery.model.Mapping;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.reference.Binding;
import org.peerquery.reference.Key;

/**
 * Runs rules on a few rows by nested loops, within a budget of steps. Unlike the reference
 * evaluator it pads a {@code LEFT JOIN} only if nothing matches, which omits subsumed rows and
 * keeps the work linear in the optional tables.
 */
final class ProbeEvaluator {
  private static final int MAX_STEP_COUNT = 100_000;

  private int stepCount;

  /** Returns whether some result since construction was cut short. */
  boolean isExhausted() {
    return stepCount >= MAX_STEP_COUNT;
  }

  /**
   * Returns the target's rows by table index. {@code ONLY} rules run if {@code tables} are stored
   * rows.
   */
  Map<Integer, Set<Row>> applyMapping(
      Mapping mapping, Map<Integer, Set<Row>> tables, boolean stored) {
    Map<Object, Key> keys = new HashMap<>();
    Map<Integer, Set<Row>> results = new HashMap<>();
    for (Rule rule : mapping.rules()) {
      if (stored || !rule.select().storedOnly()) {
        evaluateSelect(
            rule.select(),
            tables,
            keys,
            row ->
                results
                    .computeIfAbsent(rule.targetTableIndex(), _ -> new LinkedHashSet<>())
                    .add(row));
      }
    }
    return results;
  }

  void evaluateSelect(
      Select select, Map<Integer, Set<Row>> tables, Map<Object, Key> keys, Consumer<Row> consumer) {
    joinTable(select, 0, new Binding(select.from().size(), keys), tables, consumer);
  }

  private void joinTable(
      Select select,
      int fromIndex,
      Binding binding,
      Map<Integer, Set<Row>> tables,
      Consumer<Row> consumer) {
    if (fromIndex == select.from().size()) {
      if (binding.testCondition(select.where())) {
        consumer.accept(binding.evaluateOutputs(select.outputs()));
      }
      return;
    }
    Select.From from = select.from().get(fromIndex);
    boolean matched = false;
    for (Row row : tables.getOrDefault(from.tableIndex(), Set.of())) {
      if (isExhausted()) {
        return;
      }
      stepCount++;
      binding.bindEntry(fromIndex, row);
      if (binding.testCondition(from.on())) {
        matched = true;
        joinTable(select, fromIndex + 1, binding, tables, consumer);
      }
    }
    if (!matched && from.optional()) {
      binding.bindEntry(fromIndex, null);
      joinTable(select, fromIndex + 1, binding, tables, consumer);
    }
  }
}
