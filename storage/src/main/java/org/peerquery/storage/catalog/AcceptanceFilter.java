package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerquery.storage.catalog.AcceptedLayout.Entry;

/**
 * Hides the tables and columns that are neither accepted nor named in {@code peer.yaml}, and
 * accepts those that are named. Used for one schema.
 */
final class AcceptanceFilter {
  private static final Pattern REPETITION_SUFFIX = Pattern.compile(":[0-9]+$");

  private final Map<String, Entry> entries;
  private final boolean acceptsAll;
  private final List<String> hiddenNames = new ArrayList<>();

  AcceptanceFilter(AcceptedLayout previous, boolean acceptsAll) {
    this.entries = new HashMap<>(previous.tables());
    this.acceptsAll = acceptsAll;
  }

  /** Notes the tables that exist, so that a later {@code tables: all} publishes them. */
  void recordTables(List<String> storedNames) {
    if (acceptsAll) {
      storedNames.forEach(name -> entries.putIfAbsent(name, new Entry(List.of(), "")));
    }
  }

  /**
   * Returns the columns of {@code table} to publish.
   *
   * @param isListed whether {@code peer.yaml} lists it as a table or view
   * @param viewSql its definition in {@code peer.yaml}, or else empty
   */
  List<TableColumn> selectColumns(
      StoredTable table, boolean isListed, String viewSql, Settings settings) {
    Entry entry = entries.get(table.name());
    if (entry == null && !acceptsAll && !isListed && !settings.namedTables.contains(table.name())) {
      hiddenNames.add(table.name());
      return List.of();
    }
    Entry previous = entry != null ? entry : new Entry(List.of(), "");
    Set<String> namesSelectedByEdit =
        viewSql.isEmpty() || viewSql.equals(previous.viewSql())
            ? Set.of()
            : SelectList.findNamedColumns(viewSql, StoredTables.listColumnNames(table));

    List<TableColumn> selected = new ArrayList<>();
    for (TableColumn column : table.listColumns()) {
      String name = column.column().name();
      if (acceptsAll
          || previous.columns().isEmpty()
          || previous.columns().contains(name)
          || settings.namedColumns.contains(column)
          || namesSelectedByEdit.contains(name)) {
        selected.add(column);
      } else {
        hiddenNames.add(column.toString());
      }
    }
    Stream<String> selectedNames = selected.stream().map(column -> column.column().name());
    List<String> acceptedNames =
        Stream.concat(previous.columns().stream(), selectedNames).distinct().toList();
    entries.put(table.name(), new Entry(acceptedNames, viewSql));
    for (String baseName : listAmbiguousNames(StoredTables.listColumnNames(table), acceptedNames)) {
      List<TableColumn> ambiguous =
          selected.stream()
              .filter(column -> hasBaseName(column.column().name(), baseName))
              .toList();
      ambiguous.forEach(column -> hiddenNames.add(column.toString()));
      selected.removeAll(ambiguous);
    }
    return selected;
  }

  /**
   * Returns the base names that occur more often in {@code names} than in {@code acceptedNames}.
   * SQLite numbers a view's repeated names by position ({@code note}, {@code note:1}), so any of
   * them can be the new column.
   */
  private static List<String> listAmbiguousNames(List<String> names, List<String> acceptedNames) {
    return names.stream()
        .filter(name -> REPETITION_SUFFIX.matcher(name).find())
        .map(AcceptanceFilter::getBaseName)
        .distinct()
        .filter(baseName -> countNames(names, baseName) > countNames(acceptedNames, baseName))
        .toList();
  }

  private static long countNames(List<String> names, String baseName) {
    return names.stream().filter(name -> hasBaseName(name, baseName)).count();
  }

  private static boolean hasBaseName(String name, String baseName) {
    return getBaseName(name).equalsIgnoreCase(baseName);
  }

  private static String getBaseName(String name) {
    return REPETITION_SUFFIX.matcher(name).replaceFirst("");
  }

  boolean acceptsAll() {
    return acceptsAll;
  }

  AcceptedLayout getAccepted() {
    return new AcceptedLayout(entries);
  }

  /** Returns the hidden names, each as {@code table} or {@code table.column}. */
  List<String> getHiddenNames() {
    return List.copyOf(hiddenNames);
  }
}
