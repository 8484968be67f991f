package org.peerquery.sql;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.peerquery.model.Column;
import org.peerquery.model.Row;
import org.peerquery.model.Table;

/**
 * Finds the rows of an earlier code table in a later one, by the cells beside their key. A column
 * that has lost its name is compared with the new columns, because it may have been renamed.
 */
final class CodeRowMatcher {
  private final int earlierKeyIndex;
  private final int laterKeyIndex;
  private final List<Row> laterRows;

  /** For each earlier column, the later ones that can hold its cells. Empty if none is compared. */
  private final List<List<Integer>> successors;

  CodeRowMatcher(Table earlier, int earlierKeyIndex, Table later, int laterKeyIndex) {
    this.earlierKeyIndex = earlierKeyIndex;
    this.laterKeyIndex = laterKeyIndex;
    laterRows = Objects.requireNonNull(later.codeRows());
    List<String> earlierNames = earlier.columns().stream().map(Column::name).toList();
    List<String> laterNames = later.columns().stream().map(Column::name).toList();
    List<Integer> addedIndexes =
        IntStream.range(0, laterNames.size())
            .filter(
                index -> index != laterKeyIndex && !earlierNames.contains(laterNames.get(index)))
            .boxed()
            .toList();
    successors =
        IntStream.range(0, earlierNames.size())
            .mapToObj(
                index ->
                    listSuccessors(
                        index, laterNames.indexOf(earlierNames.get(index)), addedIndexes))
            .toList();
  }

  /** {@code laterIndex} is -1 if no later column has the name of the one at {@code index}. */
  private List<Integer> listSuccessors(int index, int laterIndex, List<Integer> addedIndexes) {
    if (index == earlierKeyIndex) {
      return List.of();
    }
    if (laterIndex >= 0) {
      return List.of(laterIndex);
    }
    return addedIndexes.contains(index) ? List.of(index) : addedIndexes;
  }

  /**
   * Returns whether the key of the earlier {@code row} still names it. Its NULL cells may have been
   * filled, unless another row has exactly its cells.
   */
  boolean keepsKey(Row row) {
    List<Row> matches =
        laterRows.stream().filter(each -> hasCells(row, each, /* ignoresNulls= */ false)).toList();
    return (matches.isEmpty() ? laterRows : matches)
        .stream()
            .anyMatch(
                each ->
                    Objects.equals(row.get(earlierKeyIndex), each.get(laterKeyIndex))
                        && hasCells(row, each, /* ignoresNulls= */ true));
  }

  private boolean hasCells(Row earlier, Row later, boolean ignoresNulls) {
    for (int index = 0; index < successors.size(); index++) {
      Object cell = earlier.get(index);
      List<Integer> columns = successors.get(index);
      if (!columns.isEmpty()
          && !(ignoresNulls && cell == null)
          && columns.stream().noneMatch(column -> Objects.equals(cell, later.get(column)))) {
        return false;
      }
    }
    return true;
  }
}
