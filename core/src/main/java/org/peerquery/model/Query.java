package org.peerquery.model;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A query over one peer's layout, with its parameters bound: the union of {@code branches}.
 *
 * @param aggregation if present, the branch selects its input, and the other components describe
 *     its result
 */
public record Query(
    List<String> columnNames,
    List<Select> branches,
    List<SortKey> orderBy,
    OptionalLong limit,
    long offset,
    @Nullable Aggregation aggregation) {
  public Query {
    columnNames = List.copyOf(columnNames);
    branches = List.copyOf(branches);
    orderBy = List.copyOf(orderBy);
  }

  /** Creates a query without aggregates. */
  public Query(
      List<String> columnNames,
      List<Select> branches,
      List<SortKey> orderBy,
      OptionalLong limit,
      long offset) {
    this(columnNames, branches, orderBy, limit, offset, null);
  }

  /** Returns the query for the input rows of the aggregation, or this one if it has none. */
  public Query withoutAggregation() {
    if (aggregation == null) {
      return this;
    }
    List<String> inputNames = new ArrayList<>();
    for (int column = 0; column < branches.getFirst().outputs().size(); column++) {
      inputNames.add(column == aggregation.getRecordColumn() ? "record" : "group_" + (column + 1));
    }
    for (int index = columnNames.size() - 1; index >= 0; index--) {
      inputNames.set(aggregation.outputs().get(index).column(), columnNames.get(index));
    }
    return new Query(inputNames, branches, List.of(), OptionalLong.empty(), 0);
  }
}
