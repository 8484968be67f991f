package org.peerquery.storage.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.storage.config.PeerConfig;

/**
 * The tables and columns that the administrator has agreed to, by their exact names. It only grows,
 * so a table that is dropped and created again is published again.
 */
public record AcceptedLayout(Map<String, Entry> tables) {
  /** The {@link Entry#unverifiedColumns} of a view whose columns have not been read yet. */
  static final List<String> ALL_COLUMNS = List.of("*");

  public static final AcceptedLayout EMPTY = new AcceptedLayout(Map.of());

  /**
   * An accepted table.
   *
   * @param columns empty if the table has never been published
   * @param viewSql the last definition of a view in {@code peer.yaml}, also once a stored table has
   *     its name, or else empty
   * @param sourceColumns for a view, the columns of the tables that it may read, under which its
   *     names have their accepted meaning. It keeps the dropped columns.
   * @param unverifiedColumns those of {@code columns} that may have been withheld as rebound while
   *     {@code sourceColumns} were unknown. A view withholds them until they are accepted again.
   */
  public record Entry(
      List<String> columns,
      String viewSql,
      Map<String, List<String>> sourceColumns,
      List<String> unverifiedColumns) {
    public Entry(List<String> columns, String viewSql) {
      this(columns, viewSql, Map.of(), List.of());
    }
  }

  public AcceptedLayout {
    tables = Map.copyOf(tables);
  }

  /**
   * Adds the columns of {@code published}. The view of an entry that lacked one is unknown, so it
   * is taken from {@code config}, whose SQL then counts as unedited and accepts no further column.
   */
  public AcceptedLayout addLayout(Layout published, PeerConfig config) {
    Map<String, String> viewsByName = new HashMap<>();
    config.views().forEach((name, sql) -> viewsByName.put(name.text(), sql));
    Map<String, Entry> merged = new HashMap<>(tables);
    for (Table table : published.tables()) {
      Entry entry = merged.getOrDefault(table.name(), new Entry(List.of(), ""));
      List<String> known = entry.columns();
      List<String> columns =
          Stream.concat(known.stream(), table.columns().stream().map(Column::name))
              .distinct()
              .toList();
      if (!columns.equals(known)) {
        merged.put(
            table.name(),
            new Entry(
                columns,
                viewsByName.getOrDefault(table.name(), ""),
                entry.sourceColumns(),
                entry.unverifiedColumns()));
      }
    }
    return new AcceptedLayout(merged);
  }

  /**
   * Adds the tables of {@code published} that have no accepted column, and would otherwise get all
   * that the database has. So it accepts no name that is hidden.
   */
  public AcceptedLayout restrictNewTables(Layout published, PeerConfig config) {
    List<String> names = published.tables().stream().map(Table::name).toList();
    List<@Nullable String> listedNames =
        Stream.concat(
                Stream.ofNullable(config.tables()).flatMap(List::stream),
                config.views().keySet().stream())
            .<@Nullable String>map(name -> StoredTables.findName(names, name.text()))
            .toList();
    Map<String, Entry> merged = new HashMap<>(tables);
    addLayout(published, config)
        .tables
        .forEach(
            (name, added) -> {
              Entry known = tables.get(name);
              if (known == null ? listedNames.contains(name) : known.columns().isEmpty()) {
                merged.put(name, added);
              }
            });
    return new AcceptedLayout(merged);
  }

  /**
   * Sets {@link Entry#unverifiedColumns} of each entry without sources to the columns that only
   * earlier layouts have. A layout does not say why it lacks one, or which tables are views.
   *
   * @param savedLayouts the newest first
   */
  public AcceptedLayout markUnverifiedColumns(List<Layout> savedLayouts) {
    Map<String, Entry> marked = new HashMap<>(tables);
    marked.replaceAll(
        (name, entry) -> {
          if (savedLayouts.isEmpty() || !entry.sourceColumns().isEmpty()) {
            return entry;
          }
          List<String> lastColumns = streamColumnNames(savedLayouts.getFirst(), name).toList();
          List<String> unverifiedColumns =
              savedLayouts.stream()
                  .flatMap(layout -> streamColumnNames(layout, name))
                  .distinct()
                  .filter(column -> entry.columns().contains(column))
                  .filter(column -> !lastColumns.contains(column))
                  .toList();
          return new Entry(entry.columns(), entry.viewSql(), Map.of(), unverifiedColumns);
        });
    return new AcceptedLayout(marked);
  }

  /**
   * Marks as unverified all columns of each view of {@code config} that has no entry. After the
   * loss of the record, such a view may have been withheld as rebound in all retained layouts.
   */
  public AcceptedLayout markUnknownViews(PeerConfig config) {
    Map<String, Entry> marked = new HashMap<>(tables);
    config
        .views()
        .forEach(
            (name, _) ->
                marked.putIfAbsent(name.text(), new Entry(List.of(), "", Map.of(), ALL_COLUMNS)));
    return new AcceptedLayout(marked);
  }

  private static Stream<String> streamColumnNames(Layout layout, String tableName) {
    return layout.tables().stream()
        .filter(table -> table.name().equals(tableName))
        .flatMap(table -> table.columns().stream().map(Column::name));
  }

  /** Returns whether {@code other} differs at most in the SQL and the sources of views. */
  public boolean hasSameNames(AcceptedLayout other) {
    return mapColumns().equals(other.mapColumns());
  }

  private Map<String, List<String>> mapColumns() {
    return tables.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, table -> table.getValue().columns()));
  }
}
