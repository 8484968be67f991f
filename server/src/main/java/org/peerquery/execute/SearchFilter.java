package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SearchInput;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Words;
import org.peerquery.model.Query;
import org.peerquery.model.Row;

/** Turns the candidates of a {@code SEARCH} into the rows of its query. Used by one thread. */
final class SearchFilter {
  private final SearchInput.Test test;
  private final List<Integer> keyColumns;
  private final Runnable deadlineCheck;

  private SearchFilter(SearchInput.Test test, Runnable deadlineCheck) {
    this.test = test;
    this.deadlineCheck = deadlineCheck;
    keyColumns = Stream.concat(test.cellColumns().stream(), test.recordColumns().stream()).toList();
  }

  /**
   * Returns the sorted rows of {@code query} up to its {@code LIMIT}, and one more if it has any.
   *
   * @param candidates the rows of {@code input}
   * @param target receives the matches, including the subsumed ones
   */
  static List<SourcedRow> selectMatches(
      Query query,
      SearchInput input,
      SourcedRows candidates,
      SourcedRows target,
      Runnable deadlineCheck) {
    addMatches(query, input, candidates, target, deadlineCheck);
    List<Row> rows = Subsumption.removeSubsumed(target.getRows(), deadlineCheck);
    return RelevanceOrder.sortRows(query, rows, deadlineCheck).stream()
        .map(row -> new SourcedRow(row, target.getSources(row)))
        .toList();
  }

  /** Only fills {@code target}. */
  static void addMatches(
      Query query,
      SearchInput input,
      SourcedRows candidates,
      SourcedRows target,
      Runnable deadlineCheck) {
    int columnCount = query.columnNames().size();
    int branchCount = input.testsByBranch().size();
    for (int branch = 0; branch < branchCount; branch++) {
      Long branchNumber = (long) branch;
      List<Row> rows =
          candidates.getRows().stream()
              .filter(row -> branchCount == 1 || branchNumber.equals(row.get(columnCount)))
              .toList();
      BitSet matches = new BitSet();
      matches.set(0, rows.size());
      for (SearchInput.Test test : input.testsByBranch().get(branch)) {
        matches.and(new SearchFilter(test, deadlineCheck).findMatches(rows));
      }
      matches.stream()
          .mapToObj(rows::get)
          .forEach(row -> target.addRow(row.getPrefix(columnCount), candidates.getSources(row)));
    }
  }

  /** Returns the indexes of the matching {@code rows}. */
  private BitSet findMatches(List<Row> rows) {
    List<SearchPattern.Alternative> alternatives = test.pattern().alternatives();
    List<BitSet> satisfied = alternatives.stream().map(_ -> new BitSet()).toList();
    List<List<Row>> excluded =
        alternatives.stream().<List<Row>>map(_ -> new ArrayList<>()).toList();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      deadlineCheck.run();
      List<List<List<String>>> cells = new ArrayList<>();
      for (int column : test.cellColumns()) {
        if (rows.get(rowIndex).get(column) instanceof String text) {
          cells.add(Words.listWords(text));
        }
      }
      Predicate<SearchPattern.Phrase> occurs = phrase -> cells.stream().anyMatch(phrase::occursIn);
      for (int index = 0; index < alternatives.size() && !cells.isEmpty(); index++) {
        if (alternatives.get(index).excluded().stream().anyMatch(occurs)) {
          excluded.get(index).add(rows.get(rowIndex));
        } else if (alternatives.get(index).required().stream().allMatch(occurs)) {
          satisfied.get(index).set(rowIndex);
        }
      }
    }
    BitSet matches = new BitSet();
    for (int index = 0; index < alternatives.size(); index++) {
      removeCopies(rows, satisfied.get(index), excluded.get(index));
      matches.or(satisfied.get(index));
    }
    return matches;
  }

  /**
   * Clears from {@code indexes} the rows that have the records of one of {@code excludedRows}, and
   * some of its searched cells. A path that loses a cell must not bring an excluded row back.
   */
  private void removeCopies(List<Row> rows, BitSet indexes, List<Row> excludedRows) {
    if (excludedRows.isEmpty() || test.recordColumns().isEmpty()) {
      return;
    }
    Map<List<Integer>, Set<List<@Nullable Object>>> excludedKeysByColumns = new HashMap<>();
    for (int index : indexes.stream().toArray()) {
      deadlineCheck.run();
      Row row = rows.get(index);
      List<Integer> known = keyColumns.stream().filter(column -> row.get(column) != null).toList();
      Set<List<@Nullable Object>> excludedKeys = excludedKeysByColumns.get(known);
      if (excludedKeys == null) {
        excludedKeys = new HashSet<>();
        for (Row excludedRow : excludedRows) {
          excludedKeys.add(listCells(excludedRow, known));
        }
        excludedKeysByColumns.put(known, excludedKeys);
      }
      indexes.set(index, !excludedKeys.contains(listCells(row, known)));
    }
  }

  private static List<@Nullable Object> listCells(Row row, List<Integer> columns) {
    List<@Nullable Object> cells = new ArrayList<>(columns.size());
    columns.forEach(column -> cells.add(row.get(column)));
    return cells;
  }
}
