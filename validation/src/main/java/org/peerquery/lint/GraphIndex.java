package org.peerquery.lint;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/** The mappings of one graph version by peer. Immutable; it lives as long as its graph. */
final class GraphIndex {
  private static final Cache<MappingGraph, GraphIndex> INDEXES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
  private static final BitSet NO_TABLES = new BitSet();

  private final Map<String, List<Mapping>> incoming = new HashMap<>();
  private final Map<String, List<Mapping>> outgoing = new HashMap<>();
  private final Map<String, BitSet> filledTables = new HashMap<>();

  private GraphIndex(MappingGraph graph) {
    for (Mapping mapping : graph.mappings().values()) {
      incoming.computeIfAbsent(mapping.target(), _ -> new ArrayList<>()).add(mapping);
      outgoing.computeIfAbsent(mapping.source(), _ -> new ArrayList<>()).add(mapping);
      addTargetTables(mapping, filledTables.computeIfAbsent(mapping.target(), _ -> new BitSet()));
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

  /** Returns the tables of {@code peer} that some mapping writes. The caller must not modify it. */
  BitSet getFilledTables(String peer) {
    return filledTables.getOrDefault(peer, NO_TABLES);
  }

  /** Returns the tables of {@code excluded}'s target that the other mappings write. */
  BitSet findTablesFilledWithout(Mapping excluded) {
    BitSet tables = new BitSet();
    for (Mapping mapping : incoming.getOrDefault(excluded.target(), List.of())) {
      if (!mapping.name().equals(excluded.name())) {
        addTargetTables(mapping, tables);
      }
    }
    return tables;
  }

  private static void addTargetTables(Mapping mapping, BitSet tables) {
    mapping.rules().forEach(rule -> tables.set(rule.targetTableIndex()));
  }
}
