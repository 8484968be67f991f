package org.peerquery.reference;

import java.util.Map;
import java.util.function.Consumer;
import org.peerquery.keys.KeyedRule;
import org.peerquery.model.Row;
import org.peerquery.model.Select;

/** Evaluates a {@link KeyedRule}: its select once, and then each combination of its choices. */
final class RuleEvaluator {
  private RuleEvaluator() {}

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
    SelectEvaluator.evaluateSelect(
        new Select(select.from(), select.where(), rule.listOutputs(), select.storedOnly()),
        instance,
        keys,
        checkpoint,
        rule.choices().isEmpty()
            ? consumer
            : row ->
                rule.expandChoices(
                    row.toList().toArray(), consumer.andThen(_ -> checkpoint.run())));
  }
}
