package org.peerquery.reference;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;

/** Subsumption and ordering of rows. */
public final class Rows {
  private Rows() {}

  /** Drops duplicates, and each row whose non-NULL cells another row has too, with more besides. */
  public static List<Row> removeSubsumed(Collection<Row> rows) {
    return removeSubsumed(rows, () -> {});
  }

  /** Runs {@code checkpoint}, which may throw, before each pass over rows. */
  public static List<Row> removeSubsumed(Collection<Row> rows, Runnable checkpoint) {
    Map<BitSet, Set<Row>> rowsByKnownColumns = new LinkedHashMap<>();
    for (Row row : rows) {
      rowsByKnownColumns
          .computeIfAbsent(findKnownColumns(row), _ -> new LinkedHashSet<>())
          .add(row);
    }
    // Subsumption is transitive, so a removed row is not needed to remove others.
    List<Row> kept = new ArrayList<>();
    rowsByKnownColumns.forEach(
        (columns, group) -> {
          rowsByKnownColumns.forEach(
              (otherColumns, others) -> {
                if (!otherColumns.equals(columns) && columns.stream().allMatch(otherColumns::get)) {
                  checkpoint.run();
                  others.forEach(other -> group.remove(projectRow(other, columns)));
                }
              });
          kept.addAll(group);
        });
    return kept;
  }

  /** Returns the rows of {@code rows} that no row of {@code others} equals or subsumes. */
  public static List<Row> findUncovered(Collection<Row> rows, Collection<Row> others) {
    Map<BitSet, Set<Row>> projections = new HashMap<>();
    return rows.stream()
        .filter(
            row ->
                !projections
                    .computeIfAbsent(
                        findKnownColumns(row),
                        columns ->
                            others.stream()
                                .map(other -> projectRow(other, columns))
                                .collect(Collectors.toSet()))
                    .contains(row))
        .toList();
  }

  static BitSet findKnownColumns(Row row) {
    BitSet columns = new BitSet();
    for (int column = 0; column < row.size(); column++) {
      columns.set(column, row.get(column) != null);
    }
    return columns;
  }

  /** Returns {@code row} with NULL outside {@code columns}. */
  static Row projectRow(Row row, BitSet columns) {
    @Nullable Object[] cells = new Object[row.size()];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = columns.get(column) ? row.get(column) : null;
    }
    return new Row(cells);
  }

  /** Returns {@code row} with {@code replacement} applied to each of its keys. */
  static Row replaceKeys(Row row, Function<Key, @Nullable Object> replacement) {
    @Nullable Object[] cells = new Object[row.size()];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = row.get(column) instanceof Key key ? replacement.apply(key) : row.get(column);
    }
    return new Row(cells);
  }

  /** Returns the order of the answer of {@code query}. */
  public static Comparator<Row> createComparator(Query query) {
    return createComparator(query, List.of());
  }

  /** Also ranks the rows of one record together, which needs all {@code rows} of the answer. */
  static Comparator<Row> createComparator(Query query, Collection<Row> rows) {
    List<SortKey> keys = query.orderBy();
    int index = keys.indexOf(SortKey.RELEVANCE);
    if (index < 0) {
      return createComparator(keys, query.columnNames().size());
    }
    ToLongFunction<Row> scorer = SearchMatcher.createScorer(query, rows);
    Map<Row, Long> scores = new HashMap<>();
    return createComparator(keys.subList(0, index), 0)
        .thenComparingLong(row -> -scores.computeIfAbsent(row, scorer::applyAsLong))
        .thenComparing(
            createComparator(
                keys.stream().filter(key -> !key.equals(SortKey.RELEVANCE)).toList(),
                query.columnNames().size()));
  }

  /** Orders by {@code orderBy}, then by all columns ascending. NULL is last in both directions. */
  public static Comparator<Row> createComparator(List<SortKey> orderBy, int columnCount) {
    List<SortKey> sortKeys = new ArrayList<>(orderBy);
    IntStream.range(0, columnCount).forEach(column -> sortKeys.add(new SortKey(column, false)));
    return (left, right) -> {
      for (SortKey sortKey : sortKeys) {
        Object a = left.get(sortKey.column());
        Object b = right.get(sortKey.column());
        int order =
            a == null || b == null
                ? Boolean.compare(a == null, b == null)
                : sortKey.descending() ? Scalars.compareValues(b, a) : Scalars.compareValues(a, b);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }
}
