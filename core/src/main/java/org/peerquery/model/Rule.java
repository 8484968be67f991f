package org.peerquery.model;

import java.util.HashSet;
import java.util.Set;

/**
 * One branch of an {@code INSERT INTO ... SELECT}, which starts on {@code line} of its mapping.
 *
 * @param explicitNullColumns the target columns that the rule lists and sets to NULL, which
 *     therefore do not get their default
 * @param valueKeyColumns the target columns whose keys group by value whatever the other rules are:
 *     those that {@code SET KEYS BY VALUE FOR} lists, and those that did so before a layout change
 *     broke a rule of the mapping
 */
public record Rule(
    int targetTableIndex,
    Select select,
    int line,
    Set<Integer> explicitNullColumns,
    Set<Integer> valueKeyColumns) {
  public Rule {
    explicitNullColumns = Set.copyOf(explicitNullColumns);
    valueKeyColumns = Set.copyOf(valueKeyColumns);
  }

  public Rule(int targetTableIndex, Select select, int line, Set<Integer> explicitNullColumns) {
    this(targetTableIndex, select, line, explicitNullColumns, Set.of());
  }

  public Rule(int targetTableIndex, Select select, int line) {
    this(targetTableIndex, select, line, Set.of());
  }

  public Rule addValueKeyColumns(Set<Integer> columns) {
    Set<Integer> allColumns = new HashSet<>(valueKeyColumns);
    allColumns.addAll(columns);
    return new Rule(targetTableIndex, select, line, explicitNullColumns, allColumns);
  }

  public boolean listsColumn(int columnIndex) {
    return !select.outputs().get(columnIndex).equals(Expression.NULL)
        || explicitNullColumns.contains(columnIndex);
  }
}
