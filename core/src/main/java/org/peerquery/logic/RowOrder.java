package org.peerquery.logic;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.Values;

/** The total order of an answer: sort keys, then the other columns ascending, with NULL last. */
public record RowOrder(List<SortKey> keys) implements Comparator<Row> {
  @Override
  public int compare(Row left, Row right) {
    for (SortKey key : keys) {
      int order = compareCells(left.get(key.column()), right.get(key.column()), key.descending());
      if (order != 0) {
        return order;
      }
    }
    for (int column = 0; column < left.size(); column++) {
      int order = compareCells(left.get(column), right.get(column), false);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  public static int compareCells(
      @Nullable Object left, @Nullable Object right, boolean descending) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return descending ? Values.compareValues(right, left) : Values.compareValues(left, right);
  }
}
