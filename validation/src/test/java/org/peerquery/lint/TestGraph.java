package org.peerquery.lint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.TestLayouts;

/** A mapping graph that saves mappings one at a time, as the registry does. */
final class TestGraph {
  private final NavigableMap<String, Layout> layouts = new TreeMap<>();
  private final NavigableMap<String, Mapping> mappings = new TreeMap<>();

  private final Map<String, List<List<Row>>> storedRows = new HashMap<>();
  private final RowSource rows = RowSource.ofRows(storedRows);

  /** Gives each of the space-separated {@code peers} the same {@code tables}. */
  TestGraph addPeers(String peers, String... tables) {
    for (String peer : peers.split(" ", -1)) {
      layouts.put(peer, TestLayouts.parseKeyedLayout(tables));
    }
    return this;
  }

  TestGraph addPeer(String peer, Table table) {
    layouts.put(peer, new Layout(List.of(table)));
    return this;
  }

  /** Adds a row to the stored rows of {@code peer}. */
  TestGraph storeRow(String peer, int tableIndex, Object... cells) {
    storedRows
        .computeIfAbsent(
            peer,
            _ ->
                layouts.get(peer).tables().stream().<List<Row>>map(_ -> new ArrayList<>()).toList())
        .get(tableIndex)
        .add(new Row(cells));
    return this;
  }

  /** Gives the column {@code id} of {@code peer} a default, and checks that change. */
  Verdict setDefault(String peer, ColumnId id, Object value) {
    Layout previous = layouts.get(peer);
    Table table = previous.tables().get(id.tableIndex());
    Column column = previous.getColumn(id);
    Column changed =
        new Column(column.name(), column.type(), false, false, false, null, null, false, value);
    layouts.put(
        peer,
        previous.copyDefaults(new Layout(List.of(new Table(table.name(), List.of(changed))))));
    return MappingChecker.checkDefaults(getGraph(), peer, previous, rows);
  }

  RowSource getRows() {
    return rows;
  }

  /**
   * Saves {@code sql} as source_to_target and returns the warnings. A refused mapping stays in the
   * graph.
   */
  List<String> saveMapping(String sql) {
    String name = formatName(sql);
    Mapping previous = mappings.get(name);
    loadMapping(sql);
    return MappingChecker.checkEdit(getGraph(), name, previous, rows).requireAccepted();
  }

  /** Adds {@code sql} as source_to_target without any check. */
  void loadMapping(String sql) {
    String name = formatName(sql);
    mappings.put(name, MappingParser.parseMapping(name, sql, layouts::get));
  }

  private static String formatName(String sql) {
    MappingParser.Endpoints endpoints = MappingParser.readEndpoints(sql);
    return endpoints.source() + "_to_" + endpoints.target();
  }

  MappingGraph getGraph() {
    return new MappingGraph(1, layouts, mappings, new TreeMap<>());
  }

  /** Checks the network as if release 0.1.0 had saved all its mappings. */
  List<Finding> checkUpgradedNetwork() {
    return MappingChecker.checkNetwork(
        new MappingGraph(1, layouts, mappings, new TreeMap<>(), mappings.keySet(), Set.of()),
        rows,
        Deadline.afterMillis(60_000));
  }

  List<Finding> checkNetwork() {
    return MappingChecker.checkNetwork(getGraph(), rows, Deadline.afterMillis(60_000));
  }
}
