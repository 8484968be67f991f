package org.peerquery.lint;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Table;

/**
 * The flows between all columns of one graph version. Building it takes time linear in the flows;
 * those of an unchanged mapping are reused by its identity.
 */
final class ColumnGraph {
  /** A flow of {@code mapping} between two nodes. */
  record Edge(Mapping mapping, Flow flow, int from, int to) {}

  private record CachedFlows(Layout source, List<Flow> flows) {}

  private static final Cache<Mapping, CachedFlows> FLOWS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final MappingGraph graph;
  private final List<Edge> edges = new ArrayList<>();
  private int nodeCount;

  ColumnGraph(MappingGraph graph) {
    this.graph = graph;
    Map<String, int[]> firstNodes = new HashMap<>();
    for (Mapping mapping : graph.mappings().values()) {
      int[] sourceNodes = firstNodes.computeIfAbsent(mapping.source(), this::numberColumns);
      int[] targetNodes = firstNodes.computeIfAbsent(mapping.target(), this::numberColumns);
      for (Flow flow : getFlows(mapping)) {
        edges.add(
            new Edge(
                mapping,
                flow,
                sourceNodes[flow.getSourceTable()] + flow.source().columnIndex(),
                targetNodes[flow.rule().targetTableIndex()] + flow.targetColumn()));
      }
    }
  }

  MappingGraph getGraph() {
    return graph;
  }

  List<Edge> getEdges() {
    return edges;
  }

  /**
   * Returns the edges of each strongly connected component of {@code candidates} that has an edge
   * satisfying {@code isRelevant}.
   */
  Collection<List<Edge>> findCyclicEdges(List<Edge> candidates, Predicate<Edge> isRelevant) {
    if (candidates.stream().noneMatch(isRelevant)) {
      return List.of();
    }
    int[] components =
        StrongComponents.findComponents(
            nodeCount,
            candidates.stream().mapToInt(Edge::from).toArray(),
            candidates.stream().mapToInt(Edge::to).toArray());
    BitSet relevantComponents = new BitSet();
    for (Edge edge : candidates) {
      if (components[edge.from()] == components[edge.to()] && isRelevant.test(edge)) {
        relevantComponents.set(components[edge.from()]);
      }
    }
    Map<Integer, List<Edge>> edgesByComponent = new LinkedHashMap<>();
    for (Edge edge : candidates) {
      if (components[edge.from()] == components[edge.to()]
          && relevantComponents.get(components[edge.from()])) {
        edgesByComponent.computeIfAbsent(components[edge.from()], _ -> new ArrayList<>()).add(edge);
      }
    }
    return edgesByComponent.values();
  }

  /** Returns {@code peer.table.column}. */
  String formatSource(Edge edge) {
    String peer = edge.mapping().source();
    return peer
        + "."
        + Selects.formatColumn(
            edge.flow().rule().select(), graph.getLayout(peer), edge.flow().source());
  }

  /** Returns the first node of each table of {@code peer}. */
  private int[] numberColumns(String peer) {
    List<Table> tables = graph.getLayout(peer).tables();
    int[] firstNodes = new int[tables.size()];
    for (int index = 0; index < firstNodes.length; index++) {
      firstNodes[index] = nodeCount;
      nodeCount += tables.get(index).columns().size();
    }
    return firstNodes;
  }

  private List<Flow> getFlows(Mapping mapping) {
    Layout source = graph.getLayout(mapping.source());
    CachedFlows cached = FLOWS.getIfPresent(mapping);
    if (cached == null || !cached.source().equals(source)) {
      cached = new CachedFlows(source, Flow.listFlows(mapping, source));
      FLOWS.put(mapping, cached);
    }
    return cached.flows();
  }
}
