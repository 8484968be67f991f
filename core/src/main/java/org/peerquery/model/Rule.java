package org.peerquery.model;

import java.util.Set;

/**
 * One branch of an {@code INSERT INTO ... SELECT}, which starts on {@code line} of its mapping.
 *
 * @param explicitNullColumns the target columns that the rule lists and sets to NULL, which
 *     therefore do not get their default
 */
public record Rule(
    int targetTableIndex, Select select, int line, Set<Integer> explicitNullColumns) {
  public Rule {
    explicitNullColumns = Set.copyOf(explicitNullColumns);
  }

  public Rule(int targetTableIndex, Select select, int line) {
    this(targetTableIndex, select, line, Set.of());
  }

  public boolean listsColumn(int columnIndex) {
    return !select.outputs().get(columnIndex).equals(Expression.NULL)
        || explicitNullColumns.contains(columnIndex);
  }
}
