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
 * Finds the elements whose row equals or subsumes a given row. It scans a short list of elements
 * that share one of the row's cells, and indexes a column only when the others give none. Not
 * thread-safe.
 */
public final class RowIndex<T> {
  private static final int SHORT_LIST_SIZE = 16;

  private final Collection<T> elements;
  private final Function<T, Row> getRow;
  private final Map<Integer, Map<Object, List<T>>> elementsByColumnAndCell = new HashMap<>();
  private int lastUsedColumn;

  public RowIndex(Collection<T> elements, Function<T, Row> getRow) {
    this.elements = elements;
    this.getRow = getRow;
  }

  /**
   * Tests whether {@code predicate} accepts an element that agrees with {@code row} on all cells
   * that {@code row} knows. Returns false for a row with no known cell.
   */
  public boolean hasSubsuming(Row row, Predicate<T> predicate) {
    List<T> shortest = null;
    int firstColumn = lastUsedColumn;
    for (int offset = 0;
        offset < row.size() && (shortest == null || shortest.size() > SHORT_LIST_SIZE);
        offset++) {
      int column = (firstColumn + offset) % row.size();
      Object cell = row.get(column);
      if (cell != null) {
        List<T> matches =
            elementsByColumnAndCell
                .computeIfAbsent(column, this::indexColumn)
                .getOrDefault(cell, List.of());
        if (shortest == null || matches.size() < shortest.size()) {
          shortest = matches;
          lastUsedColumn = column;
        }
      }
    }
    for (T element : Objects.requireNonNullElse(shortest, List.<T>of())) {
      if (isSubsumed(row, getRow.apply(element)) && predicate.test(element)) {
        return true;
      }
    }
    return false;
  }

  private Map<Object, List<T>> indexColumn(int column) {
    Map<Object, List<T>> elementsByCell = HashMap.newHashMap(elements.size());
    for (T element : elements) {
      Object cell = getRow.apply(element).get(column);
      if (cell != null) {
        elementsByCell.computeIfAbsent(cell, _ -> new ArrayList<>(2)).add(element);
      }
    }
    return elementsByCell;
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
