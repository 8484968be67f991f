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
  /** Follows the label of a lookup row's key, which ends in ')', in the variant with its record. */
  static final String RECORD_SUFFIX = "#record";

  public KeyedRule {
    choices = List.copyOf(choices);
  }

  /** A mapping's own labels have each '#' doubled, so none of them ends like this. */
  public static boolean isRecordVariant(String keyLabel) {
    return keyLabel.endsWith(")" + RECORD_SUFFIX);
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
    expandChoices(cells, listAlternatives(cells), 0, consumer);
  }

  /** Returns how many rows {@link #expandChoices} passes on for {@code cells}. */
  public double countChoiceRows(@Nullable Object[] cells) {
    return listAlternatives(cells).stream()
        .mapToDouble(List::size)
        .reduce(1, (left, right) -> left * right);
  }

  /**
   * Passes on those rows of {@link #expandChoices} in which all choices but at most one have their
   * last alternative. Their number is linear in the choices.
   */
  public void expandEachChoice(@Nullable Object[] cells, Consumer<Row> consumer) {
    List<List<Integer>> alternatives = listAlternatives(cells);
    List<List<Integer>> last = alternatives.stream().map(each -> List.of(each.getLast())).toList();
    for (int index = 0; index < choices.size(); index++) {
      List<List<Integer>> varied = new ArrayList<>(last);
      varied.set(index, alternatives.get(index));
      expandChoices(cells, varied, 0, consumer);
    }
  }

  /** Lists for each choice the indexes of its alternatives in {@code cells}. */
  private List<List<Integer>> listAlternatives(@Nullable Object[] cells) {
    List<List<Integer>> alternatives = new ArrayList<>();
    int offset = select.outputs().size();
    for (Choice choice : choices) {
      List<Integer> indexes = new ArrayList<>();
      for (int end = offset + choice.alternatives().size(); offset < end; offset++) {
        // A NULL alternative after the first gives a row that the first one subsumes.
        if (indexes.isEmpty() || cells[offset] != null) {
          indexes.add(offset);
        }
      }
      alternatives.add(indexes);
    }
    return alternatives;
  }

  private void expandChoices(
      @Nullable Object[] cells,
      List<List<Integer>> alternatives,
      int choiceIndex,
      Consumer<Row> consumer) {
    if (choiceIndex == choices.size()) {
      consumer.accept(new Row(Arrays.copyOf(cells, select.outputs().size())));
      return;
    }
    for (int index : alternatives.get(choiceIndex)) {
      for (int column : choices.get(choiceIndex).targetColumns()) {
        cells[column] = cells[index];
      }
      expandChoices(cells, alternatives, choiceIndex + 1, consumer);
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
