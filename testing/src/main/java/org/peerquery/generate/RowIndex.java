package org.peerquery.generate;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.peerquery.model.Row;

/**
 * Finds the elements whose row equals or subsumes a given row. It scans the shortest list of
 * elements that share one of the row's cells.
 */
public final class RowIndex<T> {
  private final Function<T, Row> getRow;
  private final List<Map<Object, List<T>>> elementsByColumnAndCell = new ArrayList<>();

  public RowIndex(Collection<T> elements, Function<T, Row> getRow) {
    this.getRow = getRow;
    for (T element : elements) {
      Row row = getRow.apply(element);
      for (int column = 0; column < row.size(); column++) {
        if (column == elementsByColumnAndCell.size()) {
          elementsByColumnAndCell.add(new HashMap<>());
        }
        Object cell = row.get(column);
        if (cell != null) {
          elementsByColumnAndCell
              .get(column)
              .computeIfAbsent(cell, _ -> new ArrayList<>(2))
              .add(element);
        }
      }
    }
  }

  /**
   * Tests whether {@code predicate} accepts an element that agrees with {@code row} on all cells
   * that {@code row} knows. Returns false for a row with no known cell.
   */
  public boolean hasSubsuming(Row row, Predicate<T> predicate) {
    List<T> shortest = null;
    for (int column = 0; column < elementsByColumnAndCell.size(); column++) {
      Object cell = row.get(column);
      if (cell != null) {
        List<T> elements = elementsByColumnAndCell.get(column).getOrDefault(cell, List.of());
        shortest = shortest == null || elements.size() < shortest.size() ? elements : shortest;
      }
    }
    for (T element : Objects.requireNonNullElse(shortest, List.<T>of())) {
      if (isSubsumed(row, getRow.apply(element)) && predicate.test(element)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSubsumed(Row row, Row other) {
    for (int column = 0; column < row.size(); column++) {
      Object cell = row.get(column);
      if (cell != null && !cell.equals(other.get(column))) {
        return false;
      }
    }
    return true;
  }
}
