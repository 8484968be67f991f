package org.peerquery.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Removes from earlier versions the code rows that their member no longer publishes. An instance
 * keeps its last graph, since the planner reuses its work by identity. Thread-safe.
 */
public final class WithdrawnCodeRows {
  private record Removal(MappingGraph earlier, MappingGraph current, MappingGraph remaining) {}

  private record Suspension(MappingGraph graph, Set<String> peers, MappingGraph remaining) {}

  private volatile @Nullable Removal lastRemoval;
  private volatile @Nullable Suspension lastSuspension;

  /**
   * Returns {@code earlier} with only those code rows whose cells {@code current} has in a row of
   * the same code table, by column name.
   *
   * @param current null if the member has left
   */
  public static Layout removeRows(Layout earlier, @Nullable Layout current) {
    List<Table> tables =
        earlier.tables().stream().map(table -> removeRows(table, current)).toList();
    return tables.equals(earlier.tables()) ? earlier : new Layout(tables);
  }

  private static Table removeRows(Table earlier, @Nullable Layout current) {
    List<Row> rows = earlier.codeRows();
    if (rows == null) {
      return earlier;
    }
    Set<List<?>> published = current == null ? Set.of() : projectRows(current, earlier);
    return new Table(
        earlier.name(),
        earlier.columns(),
        earlier.primaryKey(),
        earlier.recordColumns(),
        rows.stream().filter(row -> published.contains(row.toList())).toList(),
        earlier.linkTemplate());
  }

  /** Returns the code rows of {@code layout} in the columns of {@code table}. */
  private static Set<List<?>> projectRows(Layout layout, Table table) {
    List<ColumnId> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      ColumnId id = layout.findColumn(table.name(), column.name());
      if (id == null) {
        return Set.of();
      }
      columns.add(id);
    }
    List<Row> rows = layout.tables().get(columns.getFirst().tableIndex()).codeRows();
    Set<List<?>> projected = new HashSet<>();
    for (Row row : Objects.requireNonNullElse(rows, List.<Row>of())) {
      List<?> cells = row.toList();
      projected.add(columns.stream().map(id -> cells.get(id.columnIndex())).toList());
    }
    return projected;
  }

  /**
   * Returns {@link NetworkView#replaceGraph} without the withdrawn code rows. Their member is not
   * read, and a mapping that joins them counts as broken, so the answer is partial where it may
   * differ from that version's. Its rules stay in force with the remaining rows.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing the content would take longer than planning.
  public NetworkView replaceGraph(NetworkView current, MappingGraph earlier) {
    Removal removal = lastRemoval;
    if (removal == null || removal.earlier() != earlier || removal.current() != current.graph()) {
      removal = new Removal(earlier, current.graph(), removeRows(earlier, current.graph()));
      if (removal.remaining() == earlier) {
        return current.replaceGraph(earlier);
      }
      lastRemoval = removal;
    }
    return createView(current.replaceGraph(earlier), removal.remaining(), false);
  }

  /**
   * Returns {@code view} without the rows and code rows of {@code unconfirmedPeers}, also in their
   * retained layouts. The members behind a mapping that joins those code rows are unreachable too.
   */
  public static NetworkView removeUnconfirmed(NetworkView view, Set<String> unconfirmedPeers) {
    MappingGraph graph = view.graph();
    Map<String, UnreachedReason> reasons = new HashMap<>(view.unreadablePeers());
    unconfirmedPeers.forEach(peer -> reasons.put(peer, UnreachedReason.UNREACHABLE));
    SortedMap<String, Layout> layouts = new TreeMap<>(graph.layouts());
    layouts.replaceAll(
        (peer, layout) ->
            unconfirmedPeers.contains(RetainedNames.removeSuffixes(peer))
                ? removeRows(layout, null)
                : layout);
    return createView(
        new NetworkView(graph, view.manifests(), reasons),
        replaceLayouts(graph, layouts, true),
        true);
  }

  /**
   * Returns {@code view} without the code rows of the snapshots that {@code peer recover} has
   * suspended, since it can lose their withdrawal.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing the content would take longer than planning.
  public NetworkView removeSuspended(NetworkView view) {
    Set<String> suspendedPeers =
        view.unreadablePeers().keySet().stream()
            .filter(
                peer -> {
                  Manifest manifest = view.manifests().byMember().get(peer);
                  return manifest != null && manifest.isSuspended();
                })
            .collect(Collectors.toSet());
    if (suspendedPeers.isEmpty()) {
      return view;
    }
    Suspension suspension = lastSuspension;
    if (suspension == null
        || suspension.graph() != view.graph()
        || !suspension.peers().equals(suspendedPeers)) {
      suspension =
          new Suspension(
              view.graph(), suspendedPeers, removeUnconfirmed(view, suspendedPeers).graph());
      lastSuspension = suspension;
    }
    return suspension.remaining() == view.graph()
        ? view
        : createView(view, suspension.remaining(), true);
  }

  /** Returns {@code view} with the graph {@code remaining}, which lacks some of its code rows. */
  @SuppressWarnings("ReferenceEquality") // Unchanged layouts are shared.
  private static NetworkView createView(
      NetworkView view, MappingGraph remaining, boolean isUnconfirmed) {
    Map<String, UnreachedReason> reasons = new HashMap<>(view.unreadablePeers());
    Map<String, Set<Integer>> tablesByPeer = new HashMap<>(view.missingCodeRows().tablesByPeer());
    remaining
        .layouts()
        .forEach(
            (peer, layout) -> {
              if (layout != view.graph().getLayout(peer)) {
                reasons.putIfAbsent(peer, UnreachedReason.LAYOUT_CHANGED);
                Set<Integer> tables = new HashSet<>(tablesByPeer.getOrDefault(peer, Set.of()));
                tables.addAll(findChangedTables(view.graph().getLayout(peer), layout));
                tablesByPeer.put(peer, tables);
              }
            });
    return new NetworkView(
        remaining,
        view.manifests(),
        reasons,
        Map.of(),
        new MissingCodeRows(tablesByPeer, isUnconfirmed));
  }

  private static Set<Integer> findChangedTables(Layout saved, Layout remaining) {
    return IntStream.range(0, saved.tables().size())
        .filter(index -> !saved.tables().get(index).equals(remaining.tables().get(index)))
        .boxed()
        .collect(Collectors.toSet());
  }

  /** Returns {@code earlier} without the code rows that {@code current} lacks, or itself. */
  @SuppressWarnings("ReferenceEquality") // Versions share their unchanged layouts.
  public static MappingGraph removeRows(MappingGraph earlier, MappingGraph current) {
    return removeRows(
        earlier,
        (String peer) ->
            earlier.getLayout(peer) == current.layouts().get(peer)
                ? earlier.getLayout(peer)
                : current.layouts().get(RetainedNames.removeSuffixes(peer)));
  }

  /**
   * Returns {@code earlier} without the code rows that its current layouts lack, or itself.
   *
   * @param currentLayouts gives for each peer of {@code earlier} the layout with the published
   *     rows, or null if its member has left
   */
  @SuppressWarnings("ReferenceEquality") // Versions share their unchanged layouts.
  public static MappingGraph removeRows(
      MappingGraph earlier, Function<String, @Nullable Layout> currentLayouts) {
    SortedMap<String, Layout> layouts = new TreeMap<>(earlier.layouts());
    layouts.replaceAll(
        (peer, layout) -> {
          Layout current = currentLayouts.apply(peer);
          return layout == current ? layout : removeRows(layout, current);
        });
    return replaceLayouts(earlier, layouts, false);
  }

  /** Returns {@code earlier} itself if {@code layouts} lack none of its code rows. */
  @SuppressWarnings("ReferenceEquality") // Unchanged layouts are shared.
  private static MappingGraph replaceLayouts(
      MappingGraph earlier, SortedMap<String, Layout> layouts, boolean isUnconfirmed) {
    if (layouts.entrySet().stream()
        .allMatch(entry -> entry.getValue() == earlier.getLayout(entry.getKey()))) {
      return earlier;
    }
    SortedMap<String, BrokenMapping> brokenMappings = new TreeMap<>(earlier.brokenMappings());
    for (Mapping mapping : earlier.mappings().values()) {
      Set<Integer> changedTables =
          findChangedTables(
              earlier.getLayout(mapping.source()),
              Objects.requireNonNull(layouts.get(mapping.source())));
      Set<Integer> targetTables =
          mapping.rules().stream()
              .filter(
                  rule ->
                      rule.select().from().stream()
                          .anyMatch(from -> changedTables.contains(from.tableIndex())))
              .map(Rule::targetTableIndex)
              .collect(Collectors.toSet());
      if (!targetTables.isEmpty()) {
        brokenMappings.put(
            mapping.name(), createBrokenMapping(earlier, mapping, targetTables, isUnconfirmed));
      }
    }
    return new MappingGraph(
        earlier.version(),
        layouts,
        earlier.mappings(),
        brokenMappings,
        earlier.preUpgradeMappings(),
        earlier.departedPeers(),
        earlier.membersWithoutLayout());
  }

  private static BrokenMapping createBrokenMapping(
      MappingGraph graph, Mapping mapping, Set<Integer> targetTables, boolean isUnconfirmed) {
    BrokenMapping saved = graph.brokenMappings().get(mapping.name());
    Set<Integer> affectedTables = new HashSet<>(targetTables);
    List<Table> tables = graph.getLayout(mapping.target()).tables();
    IntStream.range(0, tables.size())
        .filter(index -> saved != null && saved.affectsTable(index))
        .forEach(affectedTables::add);
    return new BrokenMapping(
        mapping.name(),
        mapping.source(),
        mapping.target(),
        (saved == null ? "" : saved.problem() + "; ")
            + (isUnconfirmed
                ? "'%s' has not confirmed its code rows, as without a majority of the voters or after 'peerquery peer recover'"
                    .formatted(mapping.source())
                : RetainedNames.isRetained(mapping.source())
                    ? "'%s' has withdrawn code rows of the layout that its broken mappings need"
                        .formatted(mapping.source())
                    : "'%s' has withdrawn code rows of version %d; name a later version"
                        .formatted(mapping.source(), graph.version())),
        // Goals do not show a code table that no rule fills.
        affectedTables.stream().anyMatch(index -> tables.get(index).isCodeTable())
            ? null
            : affectedTables,
        false,
        false,
        isUnconfirmed && saved == null);
  }
}
