package org.peerquery.chase;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.rewrite.RootGoal;
import org.peerquery.rewrite.term.Goals;

/**
 * The peers with a path to one peer, and the mappings between them.
 *
 * @param graph has no version, so that an edit elsewhere leaves an equal region
 * @param origins the peers whose rows no network-scoped or broken mapping of the region can read,
 *     so that a chase of their own rows yields all that they contribute
 * @param tracksRecords whether the rows need their record cells
 */
public record ChaseRegion(MappingGraph graph, Set<String> origins, boolean tracksRecords) {
  /** A chase visits each mapping for each origin, so its cost grows with the square of this. */
  public static final int MAX_PEER_COUNT = 16;

  /** Returns null if more than {@link #MAX_PEER_COUNT} peers have a path to {@code root}. */
  public static @Nullable ChaseRegion findRegion(MappingGraph graph, RootGoal root) {
    Set<String> peers = new HashSet<>(Set.of(root.peer()));
    addUpstreamPeers(graph, peers);
    if (peers.size() > MAX_PEER_COUNT) {
      return null;
    }
    SortedMap<String, Layout> layouts = new TreeMap<>();
    peers.forEach(each -> layouts.put(each, graph.getLayout(each)));
    SortedMap<String, Mapping> mappings = new TreeMap<>();
    Set<String> excluded = new HashSet<>();
    for (Mapping mapping : graph.mappings().values()) {
      if (peers.contains(mapping.target()) && mapping.networkScope()) {
        excluded.add(mapping.source());
      } else if (peers.contains(mapping.target())) {
        mappings.put(mapping.name(), mapping);
      }
    }
    graph.brokenMappings().values().stream()
        .filter(mapping -> peers.contains(mapping.target()))
        .forEach(mapping -> excluded.add(mapping.source()));
    addUpstreamPeers(graph, excluded);
    peers.removeAll(excluded);
    return new ChaseRegion(
        new MappingGraph(0, layouts, mappings, new TreeMap<>()),
        Set.copyOf(peers),
        readsRecords(root.goal(), graph.getLayout(root.peer())));
  }

  private static boolean readsRecords(Goal goal, Layout layout) {
    return Goals.listParts(goal).stream()
        .flatMap(part -> part.atoms().stream())
        .anyMatch(
            atom ->
                atom.getVariable(layout.tables().get(atom.getTableIndex()).columns().size())
                    != Atom.UNUSED);
  }

  /** Stops early once {@code peers} has more than {@link #MAX_PEER_COUNT}. */
  private static void addUpstreamPeers(MappingGraph graph, Set<String> peers) {
    for (int previousCount = 0; previousCount < peers.size() && peers.size() <= MAX_PEER_COUNT; ) {
      previousCount = peers.size();
      for (Mapping mapping : graph.mappings().values()) {
        if (peers.contains(mapping.target())) {
          peers.add(mapping.source());
        }
      }
      for (BrokenMapping mapping : graph.brokenMappings().values()) {
        if (peers.contains(mapping.target())) {
          peers.add(mapping.source());
        }
      }
    }
  }

  /** Returns the tables of {@code peer} that a mapping of the region reads or writes. */
  public BitSet findMappedTables(String peer) {
    BitSet tables = new BitSet();
    for (Mapping mapping : graph.mappings().values()) {
      for (Rule rule : mapping.rules()) {
        if (mapping.source().equals(peer)) {
          rule.select().from().forEach(from -> tables.set(from.tableIndex()));
        } else if (mapping.target().equals(peer)) {
          tables.set(rule.targetTableIndex());
        }
      }
    }
    return tables;
  }
}
