package org.peerquery.lint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/**
 * Cuts small graphs out of a network in which to look for recursions. A search of one takes the
 * same time whatever the size of the network.
 */
final class CycleRegions {
  /** The peers that are added to those of the shortest cycle. */
  private static final List<Integer> NEIGHBOR_COUNTS = List.of(0, 2, 5, 10);

  private CycleRegions() {}

  /**
   * Returns the shortest cycle through {@code mapping}, the shortest one through a third peer, and
   * all mappings between ever more peers around them. It is empty if no cycle has the mapping.
   */
  static List<List<Mapping>> listRegions(Mapping mapping, GraphIndex index) {
    List<Mapping> shortest = findCycle(mapping, index, true);
    if (shortest.isEmpty()) {
      return List.of();
    }
    List<Mapping> ring = findCycle(mapping, index, false);
    Set<List<Mapping>> regions = new LinkedHashSet<>(List.of(shortest, ring));
    List<String> peers = new ArrayList<>(shortest.stream().map(Mapping::source).toList());
    int maxPeerCount = shortest.size() + NEIGHBOR_COUNTS.getLast();
    for (int next = 0; next < peers.size() && peers.size() < maxPeerCount; next++) {
      for (Mapping incoming : index.getIncoming(peers.get(next))) {
        if (!peers.contains(incoming.source())) {
          peers.add(incoming.source());
        }
      }
    }
    for (int neighborCount : NEIGHBOR_COUNTS) {
      List<String> near = peers.subList(0, Math.min(peers.size(), shortest.size() + neighborCount));
      regions.add(
          near.stream()
              .flatMap(peer -> index.getIncoming(peer).stream())
              .filter(each -> near.contains(each.source()))
              .sorted(Comparator.comparing(Mapping::name))
              .toList());
    }
    regions.remove(List.of());
    return List.copyOf(regions);
  }

  /** Returns a shortest cycle through {@code mapping} ordered by name, or an empty list. */
  private static List<Mapping> findCycle(
      Mapping mapping, GraphIndex index, boolean allowsReverseMapping) {
    Map<String, Mapping> arrivals = new HashMap<>(Map.of(mapping.target(), mapping));
    ArrayDeque<String> pending = new ArrayDeque<>(List.of(mapping.target()));
    while (!pending.isEmpty() && !arrivals.containsKey(mapping.source())) {
      for (Mapping next : index.getOutgoing(pending.removeFirst())) {
        boolean isReverse =
            next.source().equals(mapping.target()) && next.target().equals(mapping.source());
        if ((allowsReverseMapping || !isReverse)
            && arrivals.putIfAbsent(next.target(), next) == null) {
          pending.add(next.target());
        }
      }
    }
    List<Mapping> cycle = new ArrayList<>();
    for (Mapping step = arrivals.get(mapping.source());
        step != null;
        step = step.target().equals(mapping.target()) ? null : arrivals.get(step.source())) {
      cycle.add(step);
    }
    cycle.sort(Comparator.comparing(Mapping::name));
    return cycle;
  }

  /** Returns the graph of {@code mappings} and their peers. */
  static MappingGraph createSubgraph(MappingGraph graph, Collection<Mapping> mappings) {
    SortedMap<String, Layout> layouts = new TreeMap<>();
    SortedMap<String, Mapping> mappingsByName = new TreeMap<>();
    for (Mapping mapping : mappings) {
      mappingsByName.put(mapping.name(), mapping);
      layouts.put(mapping.source(), graph.getLayout(mapping.source()));
      layouts.put(mapping.target(), graph.getLayout(mapping.target()));
    }
    return new MappingGraph(graph.version(), layouts, mappingsByName, new TreeMap<>());
  }
}
