package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Aggregation;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.model.Values;

/**
 * The values that the coordinator needs for the aggregates of one group: one for {@code MIN} or
 * {@code MAX}, and the distinct ones for a count, since other peers can have them too.
 */
final class GroupValues {
  private static final int BYTES_PER_AGGREGATE = 192;

  private final List<Aggregation.Output> aggregates;
  private final List<IndexedSet<Object>> valuesByAggregate = new ArrayList<>();
  private int rowCount = 1;
  private long byteCount;

  GroupValues(List<Aggregation.Output> aggregates) {
    this.aggregates = aggregates;
    aggregates.forEach(_ -> valuesByAggregate.add(new IndexedSet<>()));
    byteCount = (long) BYTES_PER_AGGREGATE * aggregates.size();
  }

  /** Returns the most values of any aggregate, and at least 1. */
  int getRowCount() {
    return rowCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns null if that aggregate has no value at {@code rowIndex}. */
  @Nullable Object findValue(int aggregateIndex, int rowIndex) {
    IndexedSet<Object> values = valuesByAggregate.get(aggregateIndex);
    return rowIndex < values.size() ? values.getElement(rowIndex) : null;
  }

  /** {@code arguments} has a cell for each aggregate. */
  void addArguments(Row arguments) {
    for (int index = 0; index < aggregates.size(); index++) {
      Object value = arguments.get(index);
      if (value != null) {
        addValue(index, value);
      }
    }
  }

  private void addValue(int aggregateIndex, Object value) {
    IndexedSet<Object> values = valuesByAggregate.get(aggregateIndex);
    Aggregation.Function function = aggregates.get(aggregateIndex).function();
    if (function != Aggregation.Function.COUNT_DISTINCT && !values.isEmpty()) {
      int order = Values.compareValues(value, values.getElement(0));
      if (function == Aggregation.Function.MAX ? order <= 0 : order >= 0) {
        return;
      }
      byteCount -= estimateBytes(values.getElement(0));
      values = new IndexedSet<>();
      valuesByAggregate.set(aggregateIndex, values);
    }
    int previousCount = values.size();
    if (values.addElement(value) == previousCount) {
      byteCount += estimateBytes(value);
      rowCount = Math.max(rowCount, values.size());
    }
  }

  private static long estimateBytes(Object value) {
    return MemoryEstimates.estimateBytes(new Row(new Object[] {value}));
  }
}
