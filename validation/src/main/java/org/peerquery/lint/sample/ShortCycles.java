package org.peerquery.lint.sample;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Mapping;

/** Finds the cycles through a mapping, and the peers around them, that a check visits. */
final class ShortCycles {
  private static final int MAX_CYCLE_COUNT = 5;
  private static final int REUSE_PENALTY = 100;

  private record Route(@Nullable Route previous, Mapping last, int cost, int order) {
    List<Mapping> listMappings() {
      return Stream.iterate(this, Objects::nonNull, Route::previous)
          .map(Route::last)
          .toList()
          .reversed();
    }
  }

  private ShortCycles() {}

  /** Lists short cycles that start with {@code mapping}, and share as few others as possible. */
  static List<List<Mapping>> listCycles(RelayGraph graph, Mapping mapping) {
    Map<List<String>, List<Mapping>> cycles = new LinkedHashMap<>();
    Map<String, Integer> penalties = new HashMap<>();
    for (int attempt = 0; attempt < MAX_CYCLE_COUNT && RelayGraph.relaysRows(mapping); attempt++) {
      List<Mapping> cycle = findCheapestCycle(graph, mapping, penalties);
      if (cycle.isEmpty()) {
        break;
      }
      cycles.put(cycle.stream().map(Mapping::name).toList(), cycle);
      cycle.forEach(each -> penalties.merge(each.name(), REUSE_PENALTY, Integer::sum));
    }
    return List.copyOf(cycles.values());
  }

  private static List<Mapping> findCheapestCycle(
      RelayGraph graph, Mapping mapping, Map<String, Integer> penalties) {
    Set<String> visited = new HashSet<>();
    Queue<Route> pending =
        new PriorityQueue<>(Comparator.comparingInt(Route::cost).thenComparingInt(Route::order));
    pending.add(new Route(null, mapping, 0, 0));
    for (int order = 1; !pending.isEmpty(); ) {
      Route route = pending.remove();
      String peer = route.last().target();
      if (peer.equals(mapping.source())) {
        return route.listMappings();
      }
      if (visited.add(peer)) {
        for (Mapping next : graph.getOutgoing(peer)) {
          if (!visited.contains(next.target())) {
            pending.add(
                new Route(
                    route,
                    next,
                    route.cost() + 1 + penalties.getOrDefault(next.name(), 0),
                    order++));
          }
        }
      }
    }
    return List.of();
  }

  /** Returns {@code peers}, and the nearest {@code extraCount} others that their rows reach. */
  static Set<String> addNeighbors(RelayGraph graph, Collection<String> peers, int extraCount) {
    Set<String> region = new LinkedHashSet<>(peers);
    int maxCount = region.size() + extraCount;
    Queue<String> pending = new ArrayDeque<>(region);
    while (!pending.isEmpty()) {
      for (Mapping mapping : graph.getOutgoing(pending.remove())) {
        if (region.size() < maxCount && region.add(mapping.target())) {
          pending.add(mapping.target());
        }
      }
    }
    return region;
  }
}
