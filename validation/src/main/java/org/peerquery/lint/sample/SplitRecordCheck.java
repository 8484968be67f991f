package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/**
 * Finds the tables that seem to store one item in several rows without a {@code records} entry, so
 * that it counts several times (journal/bugs/split-records.md).
 *
 * <p>Such a table has an identifier: a shared column that is nearly unique, and whose repeated
 * values come with a repeated value of another selective column, such as a date.
 */
final class SplitRecordCheck {
  private static final int MIN_ROW_COUNT = 20;
  private static final int MAX_SCANNED_ROW_COUNT = 2_000;

  /** The least numbers of distinct values for each row. */
  private static final double MIN_IDENTIFIER_SELECTIVITY = 0.5;

  private static final double MIN_DEPENDENT_SELECTIVITY = 0.2;

  private SplitRecordCheck() {}

  /** Returns a conflict for each such table that {@code mapping} reads. */
  static List<Conflict> findConflicts(Mapping mapping, Layout layout, SampleReader reader) {
    if (mapping.acceptedKinds().contains("split_record")) {
      return List.of();
    }
    return mapping.rules().stream()
        .flatMap(rule -> rule.select().from().stream())
        .map(Select.From::tableIndex)
        .distinct()
        .flatMap(index -> Stream.ofNullable(findConflict(mapping, layout, index, reader)))
        .toList();
  }

  private static @Nullable Conflict findConflict(
      Mapping mapping, Layout layout, int tableIndex, SampleReader reader) {
    Table table = layout.tables().get(tableIndex);
    if (table.isCodeTable() || !table.recordColumns().isEmpty()) {
      return null;
    }
    List<Row> head = reader.readHead(tableIndex);
    List<Integer> selectiveColumns =
        IntStream.range(0, table.columns().size())
            .filter(column -> !isRowNumber(table, column))
            .filter(column -> measureSelectivity(head, column) >= MIN_DEPENDENT_SELECTIVITY)
            .boxed()
            .toList();
    if (head.size() < MIN_ROW_COUNT || selectiveColumns.size() < 2) {
      return null;
    }
    List<Row> rows = reader.extendHead(tableIndex, MAX_SCANNED_ROW_COUNT);
    // A less selective column can group several items, as a box does.
    int identifier =
        selectiveColumns.stream()
            .filter(
                column ->
                    !table.columns().get(column).local() || measureSelectivity(rows, column) < 1)
            .max(Comparator.comparingDouble(column -> measureSelectivity(rows, column)))
            .orElse(selectiveColumns.getFirst());
    Object example = findRepeatedValue(rows, identifier, selectiveColumns);
    if (example == null) {
      return null;
    }
    return new Conflict(
        Conflict.Kind.SPLIT_RECORD,
        List.of(mapping.name()),
        ("%1$s.%2$s seems to store one item in several rows, such as those with %3$s = %4$s, and COUNT counts each row."
                + " If so, declare records: {%2$s: %3$s} in the source's peer.yaml. If not, add the line -- accept: split_record")
            .formatted(
                mapping.source(),
                table.name(),
                table.columns().get(identifier).name(),
                Fact.formatExcerpt(example)));
  }

  /** A local column that is no key and refers to no table can number the items, as in a sheet. */
  private static boolean isRowNumber(Table table, int columnIndex) {
    Column column = table.columns().get(columnIndex);
    return column.local()
        && (column.unique()
            || column.referencedTable() != null
            || table.primaryKey().contains(columnIndex));
  }

  /** Returns null unless {@code identifier} determines another of {@code selectiveColumns}. */
  private static @Nullable Object findRepeatedValue(
      List<Row> rows, int identifier, List<Integer> selectiveColumns) {
    if (measureSelectivity(rows, identifier) < MIN_IDENTIFIER_SELECTIVITY) {
      return null;
    }
    Map<Object, List<Row>> groups = new LinkedHashMap<>();
    for (Row row : rows) {
      Object value = row.get(identifier);
      if (value != null) {
        groups.computeIfAbsent(value, _ -> new ArrayList<>()).add(row);
      }
    }
    groups.values().removeIf(group -> group.size() < 2);
    return selectiveColumns.stream()
        .filter(column -> column != identifier)
        .filter(column -> groups.values().stream().allMatch(group -> isConstant(group, column)))
        .flatMap(
            column ->
                groups.entrySet().stream()
                    .filter(group -> group.getValue().getFirst().get(column) != null))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private static boolean isConstant(List<Row> rows, int column) {
    return rows.stream()
        .allMatch(row -> Objects.equals(row.get(column), rows.getFirst().get(column)));
  }

  private static double measureSelectivity(List<Row> rows, int column) {
    return rows.stream().map(row -> row.get(column)).filter(Objects::nonNull).distinct().count()
        / (double) Math.max(1, rows.size());
  }
}
