package org.peerquery.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedRule;
import org.peerquery.model.Expression;
import org.peerquery.model.Row;
import org.peerquery.model.Select;

/** Evaluates a {@link KeyedRule}: its select once, and then each combination of its choices. */
final class RuleEvaluator {
  private final KeyedRule rule;
  private final Consumer<Row> consumer;

  private RuleEvaluator(KeyedRule rule, Consumer<Row> consumer) {
    this.rule = rule;
    this.consumer = consumer;
  }

  /**
   * Passes each row of {@code rule} on {@code instance} to {@code consumer}, duplicates included.
   */
  static void evaluateRule(
      KeyedRule rule,
      Instance instance,
      Map<Object, Key> keys,
      Runnable checkpoint,
      Consumer<Row> consumer) {
    Select select = rule.select();
    List<Expression> outputs = new ArrayList<>(select.outputs());
    rule.choices().forEach(choice -> outputs.addAll(choice.alternatives()));
    RuleEvaluator evaluator = new RuleEvaluator(rule, consumer);
    SelectEvaluator.evaluateSelect(
        new Select(select.from(), select.where(), outputs, select.storedOnly()),
        instance,
        keys,
        checkpoint,
        rule.choices().isEmpty()
            ? consumer
            : row -> evaluator.expandChoices(row.toList().toArray(), 0, select.outputs().size()));
  }

  /** The alternatives of choice {@code choiceIndex} start at {@code offset} in {@code cells}. */
  private void expandChoices(@Nullable Object[] cells, int choiceIndex, int offset) {
    if (choiceIndex == rule.choices().size()) {
      consumer.accept(new Row(Arrays.copyOf(cells, rule.select().outputs().size())));
      return;
    }
    KeyedRule.Choice choice = rule.choices().get(choiceIndex);
    int end = offset + choice.alternatives().size();
    for (int index = offset; index < end; index++) {
      // A NULL alternative after the first gives a row that the first one subsumes.
      if (index == offset || cells[index] != null) {
        for (int column : choice.targetColumns()) {
          cells[column] = cells[index];
        }
        expandChoices(cells, choiceIndex + 1, end);
      }
    }
  }
}
