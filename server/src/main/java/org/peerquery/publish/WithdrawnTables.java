package org.peerquery.publish;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Table;
import org.peerquery.proto.LayoutProto;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.security.Secrets;
import org.peerquery.storage.catalog.AcceptedLayout;
import org.peerquery.storage.catalog.StoredTables;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.wire.LayoutCodec;

/**
 * Finds the tables of a snapshot that peer.yaml no longer publishes, without reading the database.
 */
final class WithdrawnTables {
  private WithdrawnTables() {}

  static SnapshotProto.PublishLog.Views encodeViews(PeerConfig config) {
    var views = SnapshotProto.PublishLog.Views.newBuilder();
    config
        .views()
        .forEach(
            (name, sql) ->
                views.addEntries(
                    SnapshotProto.PublishLog.View.newBuilder()
                        .setName(name.text())
                        .setSqlHash(computeSqlHash(sql))));
    // The pairs of a hierarchy are withdrawn with their table, whose records they have.
    config
        .declarations()
        .hierarchies()
        .forEach(
            (table, parent) ->
                views
                    .addEntriesBuilder()
                    .setName(Hierarchies.formatTableName(table.text()))
                    .setSqlHash(computeSqlHash(parent.text())));
    return views.build();
  }

  /**
   * Returns the views that {@code accepted} records and {@code config} lacks. Under {@code tables:
   * all}, nothing else distinguishes their names from those of stored tables.
   */
  static SnapshotProto.PublishLog.Views encodeDeletedViews(
      AcceptedLayout accepted, PeerConfig config) {
    Map<String, Integer> currentViews = mapSqlHashes(encodeViews(config));
    var views = SnapshotProto.PublishLog.Views.newBuilder();
    accepted
        .tables()
        .forEach(
            (name, entry) -> {
              if (!entry.viewSql().isEmpty() && !currentViews.containsKey(name)) {
                views.addEntries(
                    SnapshotProto.PublishLog.View.newBuilder()
                        .setName(name)
                        .setSqlHash(computeSqlHash(entry.viewSql())));
              }
            });
    return views.build();
  }

  /** Returns {@link Manifest#viewHashes} for an export of {@code layout} under {@code config}. */
  static List<Integer> listViewHashes(Layout layout, PeerConfig config) {
    Map<String, Integer> hashesByName = mapSqlHashes(encodeViews(config));
    return layout.tables().stream()
        .map(table -> hashesByName.getOrDefault(table.name(), 0))
        .toList();
  }

  /**
   * Returns the views that {@code manifest} records for its {@code layout}, if it has that record.
   */
  static SnapshotProto.PublishLog.@Nullable Views decodeViews(Manifest manifest, Layout layout) {
    List<Integer> hashes = manifest.viewHashes();
    if (hashes.size() != layout.tables().size()) {
      return null;
    }
    var views = SnapshotProto.PublishLog.Views.newBuilder();
    for (int index = 0; index < hashes.size(); index++) {
      if (hashes.get(index) != 0) {
        views.addEntries(
            SnapshotProto.PublishLog.View.newBuilder()
                .setName(layout.tables().get(index).name())
                .setSqlHash(hashes.get(index)));
      }
    }
    return views.build();
  }

  /**
   * Returns {@code layout} without the tables that {@code config} omits or defines differently,
   * since a view's new SQL may hide rows. A table that takes a key from one of them is removed too.
   *
   * @param exportedViews the views of the export, or null if they are unknown. Any table may then
   *     be a view that was deleted, so none is kept.
   */
  static Layout removeWithdrawn(
      Layout layout, PeerConfig config, SnapshotProto.PublishLog.@Nullable Views exportedViews) {
    if (exportedViews == null) {
      return selectTables(layout, List.of());
    }
    Map<String, Integer> views = mapSqlHashes(encodeViews(config));
    Map<String, Integer> earlierViews = mapSqlHashes(exportedViews);
    List<String> names = layout.tables().stream().map(Table::name).toList();
    // The catalog withholds a table whose name a view has in any letter case.
    List<String> changedNames =
        views.keySet().stream()
            .filter(view -> !Objects.equals(views.get(view), earlierViews.get(view)))
            .map(view -> Objects.requireNonNullElse(StoredTables.findName(names, view), view))
            .toList();
    List<String> keptNames = new ArrayList<>();
    for (String name : names) {
      if (!changedNames.contains(name)
          && Objects.equals(views.get(name), earlierViews.get(name))
          && (views.containsKey(name) || listsTable(config, names, name))) {
        keptNames.add(name);
      }
    }
    if (keptNames.equals(names)) {
      return layout;
    }
    for (int previousCount = -1; previousCount != keptNames.size(); ) {
      previousCount = keptNames.size();
      for (Table table : layout.tables()) {
        if (losesKey(layout, table, keptNames)) {
          keptNames.remove(table.name());
        }
      }
    }
    return selectTables(layout, keptNames);
  }

  /** The digest comes first, since texts as similar as 'Aa' and 'BB' have one hash code. */
  private static int computeSqlHash(String sql) {
    return Secrets.computeDigest(sql.getBytes(StandardCharsets.UTF_8)).hashCode();
  }

  private static Map<String, Integer> mapSqlHashes(SnapshotProto.PublishLog.Views views) {
    Map<String, Integer> hashesByName = new HashMap<>();
    views.getEntriesList().forEach(view -> hashesByName.put(view.getName(), view.getSqlHash()));
    return hashesByName;
  }

  private static boolean listsTable(PeerConfig config, List<String> names, String name) {
    List<PeerConfig.Name> listed = config.tables();
    return listed == null
        || listed.stream()
            .anyMatch(entry -> name.equals(StoredTables.findName(names, entry.text())));
  }

  private static boolean losesKey(Layout layout, Table table, List<String> keptNames) {
    return IntStream.range(0, table.columns().size())
        .anyMatch(
            index -> {
              Column column = table.columns().get(index);
              return column.referencedTable() != null
                  && !keptNames.contains(column.referencedTable())
                  && !layout.referencesCodeTable(column)
                  && (!column.local() || table.recordColumns().contains(index));
            });
  }

  private static Layout selectTables(Layout layout, List<String> keptNames) {
    LayoutProto.Layout encoded = LayoutCodec.encodeLayout(layout);
    LayoutProto.Layout.Builder selected = encoded.toBuilder().clearTables();
    for (LayoutProto.Table table : encoded.getTablesList()) {
      if (keptNames.contains(table.getName())) {
        LayoutProto.Table.Builder kept = table.toBuilder().clearColumns();
        for (LayoutProto.Column column : table.getColumnsList()) {
          kept.addColumns(
              keptNames.contains(column.getReferencedTable())
                  ? column
                  : column.toBuilder().clearReferencedTable().clearReferencedColumn().build());
        }
        selected.addTables(kept);
      }
    }
    return LayoutCodec.decodeLayout(selected.build());
  }
}
