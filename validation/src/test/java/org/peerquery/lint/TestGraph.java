package org.peerquery.lint;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.TestLayouts;

/** A mapping graph that saves mappings one at a time, as the registry does. */
final class TestGraph {
  private final NavigableMap<String, Layout> layouts = new TreeMap<>();
  private final NavigableMap<String, Mapping> mappings = new TreeMap<>();

  /** Gives each of the space-separated {@code peers} the same {@code tables}. */
  TestGraph addPeers(String peers, String... tables) {
    for (String peer : peers.split(" ", -1)) {
      layouts.put(peer, TestLayouts.parseKeyedLayout(tables));
    }
    return this;
  }

  /**
   * Saves {@code sql} as source_to_target and returns the warnings. A refused mapping stays in the
   * graph.
   */
  List<String> saveMapping(String sql) {
    String name = formatName(sql);
    Mapping previous = mappings.get(name);
    loadMapping(sql);
    MappingChecker.refuseMistakes(getGraph(), name, () -> previous);
    return MappingChecker.checkMapping(getGraph(), name);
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
        new MappingGraph(1, layouts, mappings, new TreeMap<>(), mappings.keySet()),
        Deadline.afterMillis(60_000));
  }

  List<Finding> checkNetwork() {
    return MappingChecker.checkNetwork(getGraph(), Deadline.afterMillis(60_000));
  }
}
