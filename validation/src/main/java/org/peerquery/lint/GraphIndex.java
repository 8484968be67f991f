package org.peerquery.lint;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/** The mappings of one graph version by peer. Immutable; it lives as long as its graph. */
final class GraphIndex {
  private static final Cache<MappingGraph, GraphIndex> INDEXES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final Map<String, List<Mapping>> incoming = new HashMap<>();
  private final Map<String, List<Mapping>> outgoing = new HashMap<>();

  private GraphIndex(MappingGraph graph) {
    for (Mapping mapping : graph.mappings().values()) {
      incoming.computeIfAbsent(mapping.target(), _ -> new ArrayList<>()).add(mapping);
      outgoing.computeIfAbsent(mapping.source(), _ -> new ArrayList<>()).add(mapping);
    }
  }

  static GraphIndex getIndex(MappingGraph graph) {
    return INDEXES.get(graph, GraphIndex::new);
  }

  List<Mapping> getIncoming(String peer) {
    return incoming.getOrDefault(peer, List.of());
  }

  List<Mapping> getOutgoing(String peer) {
    return outgoing.getOrDefault(peer, List.of());
  }
}
