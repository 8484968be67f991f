package org.peerquery.keys;

import java.util.List;
import org.peerquery.model.Expression;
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
