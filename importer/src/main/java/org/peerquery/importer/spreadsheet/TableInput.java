package org.peerquery.importer.spreadsheet;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Values;

/**
 * A CSV file or a sheet that becomes a table.
 *
 * @param defaultName the name of the table, unless the last catalog has one for this input
 * @param sheetNames of all sheets of the workbook, with the hidden and the empty ones
 */
record TableInput(
    String defaultName, KeptTable.Origin origin, Set<String> sheetNames, CsvFile file) {

  List<String> listHeaders() {
    return IntStream.range(0, file.getMaxColumnCount()).mapToObj(file::getColumnName).toList();
  }

  /**
   * Names each column. One with the header of a column of {@code table} gets that name, and no
   * other column gets a name of {@code table}.
   */
  List<String> nameColumns(@Nullable KeptTable table) {
    List<String> headers = listHeaders();
    List<@Nullable String> keptNames = new ArrayList<>(headers.size());
    headers.forEach(_ -> keptNames.add(null));
    Set<String> usedNames = new LinkedHashSet<>();
    if (table != null && table.origin() != null) {
      List<KeptTable.Column> unmatched = new ArrayList<>(table.columns());
      matchHeaders(headers, keptNames, unmatched, header -> header, false);
      matchHeaders(headers, keptNames, unmatched, header -> toIdentifier(header, header), true);
      table.columns().forEach(column -> usedNames.add(column.name()));
    }
    List<String> names = new ArrayList<>();
    for (int column = 0; column < headers.size(); column++) {
      String keptName = keptNames.get(column);
      names.add(
          keptName != null
              ? keptName
              : takeName(toIdentifier(headers.get(column), "column_" + (column + 1)), usedNames));
    }
    return names;
  }

  /**
   * Gives the names of {@code unmatched} to the columns whose headers have the same {@code key}.
   */
  private static void matchHeaders(
      List<String> headers,
      List<@Nullable String> keptNames,
      List<KeptTable.Column> unmatched,
      UnaryOperator<String> key,
      boolean requiresUniqueKey) {
    Map<String, List<Integer>> indexesByKey =
        IntStream.range(0, headers.size())
            .filter(index -> keptNames.get(index) == null)
            .boxed()
            .collect(Collectors.groupingBy(index -> key.apply(headers.get(index))));
    unmatched.stream()
        .collect(Collectors.groupingBy(column -> key.apply(String.valueOf(column.header()))))
        .forEach(
            (text, columns) -> {
              List<Integer> indexes = indexesByKey.getOrDefault(text, List.of());
              if (!requiresUniqueKey || (indexes.size() == 1 && columns.size() == 1)) {
                for (int rank = 0; rank < Math.min(indexes.size(), columns.size()); rank++) {
                  keptNames.set(indexes.get(rank), columns.get(rank).name());
                  unmatched.remove(columns.get(rank));
                }
              }
            });
  }

  boolean hasColumns(KeptTable table) {
    return nameColumns(table)
        .containsAll(table.columns().stream().map(KeptTable.Column::name).toList());
  }

  /** Adds {@code base} to {@code usedNames}, with a suffix if it is taken, and returns it. */
  static String takeName(String base, Set<String> usedNames) {
    String name = base;
    for (int suffix = 2; !usedNames.add(name); suffix++) {
      name = base + "_" + suffix;
    }
    return name;
  }

  /** Returns a name that needs no quotes in a query, unless it is a reserved word. */
  static String toIdentifier(String text, String fallback) {
    String name =
        Values.normalizeText(text)
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{M}\\p{Nd}]+", "_")
            .replaceAll("^_|_$", "");
    return name.isEmpty()
        ? fallback
        : Character.isDigit(name.charAt(0)) || name.startsWith("sqlite_") ? "_" + name : name;
  }
}
