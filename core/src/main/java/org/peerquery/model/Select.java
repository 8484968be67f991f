package org.peerquery.model;

import java.util.List;

/**
 * One branch of a {@code UNION}: a left-deep join, a filter and a projection.
 *
 * @param storedOnly whether the branch says {@code ONLY}
 * @param outputs in a rule, one for each column of the target table, with NULL where unlisted
 */
public record Select(
    List<From> from, Condition where, List<Expression> outputs, boolean storedOnly) {
  public Select {
    from = List.copyOf(from);
    outputs = List.copyOf(outputs);
  }

  /**
   * A joined table. {@code on} reads this entry and earlier ones.
   *
   * @param optional whether it is a {@code LEFT JOIN}: the inner join plus every left row, padded
   */
  public record From(int tableIndex, boolean optional, Condition on) {}
}
