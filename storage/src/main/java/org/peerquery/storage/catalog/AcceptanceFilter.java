package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.storage.catalog.AcceptedLayout.Entry;

/**
 * Hides the tables and columns that are neither accepted nor named in {@code peer.yaml}, and
 * accepts those that are named. Used for one schema.
 */
final class AcceptanceFilter {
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
    entries.put(
        table.name(),
        new Entry(
            Stream.concat(previous.columns().stream(), selectedNames).distinct().toList(),
            viewSql));
    return selected;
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
