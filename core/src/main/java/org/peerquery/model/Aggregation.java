package org.peerquery.model;

import java.util.List;

/**
 * How a query's result is computed from its input rows. Their columns are the {@code groupCount}
 * values of {@code GROUP BY}, the id of the counted table's record, and the other arguments of
 * aggregates.
 *
 * @param isDistinct whether groups with equal outputs yield one row
 */
public record Aggregation(int groupCount, List<Output> outputs, boolean isDistinct) {
  public Aggregation {
    outputs = List.copyOf(outputs);
  }

  /** A result column: {@code function} of a group's known values in the input {@code column}. */
  public record Output(Function function, int column) {}

  public enum Function {
    GROUP_VALUE,
    COUNT_DISTINCT,
    MIN,
    MAX
  }

  /** Returns the distinct outputs that are neither a group value nor the number of records. */
  public List<Output> listValueAggregates() {
    return outputs.stream()
        .filter(output -> output.function() != Function.GROUP_VALUE && !isRecordCount(output))
        .distinct()
        .toList();
  }

  public boolean isRecordCount(Output output) {
    return output.function() == Function.COUNT_DISTINCT && output.column() == getRecordColumn();
  }

  public int getRecordColumn() {
    return groupCount;
  }
}
