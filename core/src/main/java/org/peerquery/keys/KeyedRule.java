package org.peerquery.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Expression;
import org.peerquery.model.Row;
import org.peerquery.model.Select;

/**
 * An ordinary rule over {@link KeyedLayout extended layouts}. It yields a row for each combination
 * of one alternative from each of {@code choices}. One label has the same number of arguments in
 * all rules of one compilation, and one key may be the output of several columns.
 *
 * @param select has one output for each extended target column, and NULL where a choice applies
 */
public record KeyedRule(int targetTableIndex, int line, Select select, List<Choice> choices) {
  public KeyedRule {
    choices = List.copyOf(choices);
  }

  /** Lists the outputs of {@code select}, followed by the alternatives of each choice. */
  public List<Expression> listOutputs() {
    List<Expression> outputs = new ArrayList<>(select.outputs());
    choices.forEach(choice -> outputs.addAll(choice.alternatives()));
    return outputs;
  }

  /**
   * Passes on the rows for {@code cells}, the values of {@link #listOutputs}, which it modifies.
   */
  public void expandChoices(@Nullable Object[] cells, Consumer<Row> consumer) {
    expandChoices(cells, 0, select.outputs().size(), consumer);
  }

  /** The alternatives of choice {@code choiceIndex} start at {@code offset} in {@code cells}. */
  private void expandChoices(
      @Nullable Object[] cells, int choiceIndex, int offset, Consumer<Row> consumer) {
    if (choiceIndex == choices.size()) {
      consumer.accept(new Row(Arrays.copyOf(cells, select.outputs().size())));
      return;
    }
    Choice choice = choices.get(choiceIndex);
    int end = offset + choice.alternatives().size();
    for (int index = offset; index < end; index++) {
      // A NULL alternative after the first gives a row that the first one subsumes.
      if (index == offset || cells[index] != null) {
        for (int column : choice.targetColumns()) {
          cells[column] = cells[index];
        }
        expandChoices(cells, choiceIndex + 1, end, consumer);
      }
    }
  }

  /**
   * The keys under which a row refers to the variants of a lookup row.
   *
   * @param targetColumns the extended target columns that all get the chosen key
   * @param alternatives keys with distinct labels; the first has the fewest arguments
   */
  public record Choice(List<Integer> targetColumns, List<Expression.MakeKey> alternatives) {
    public Choice {
      targetColumns = List.copyOf(targetColumns);
      alternatives = List.copyOf(alternatives);
    }
  }
}
