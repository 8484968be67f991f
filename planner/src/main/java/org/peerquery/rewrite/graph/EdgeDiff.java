package org.peerquery.rewrite.graph;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Matches the edges of two compiled graphs. Two edges with the same {@link Transition} instance
 * have the same rules, layouts and nodes. Immutable.
 */
public final class EdgeDiff {
  private final CompiledGraph.@Nullable Edge[] successors;
  private final CompiledGraph.@Nullable Edge[] replacements;
  private final List<CompiledGraph.Edge> addedEdges = new ArrayList<>();

  EdgeDiff(List<CompiledGraph.Edge> oldEdges, List<CompiledGraph.Edge> newEdges) {
    IdentityHashMap<Transition, CompiledGraph.Edge> oldByTransition = new IdentityHashMap<>();
    List<CompiledGraph.Edge> oldScopedEdges = new ArrayList<>();
    for (CompiledGraph.Edge edge : oldEdges) {
      if (edge.kind() == CompiledGraph.Kind.NETWORK_SCOPE) {
        oldScopedEdges.add(edge);
      } else if (edge.transition() != null) {
        oldByTransition.put(edge.transition(), edge);
      }
    }
    successors = new CompiledGraph.Edge[oldEdges.size()];
    for (CompiledGraph.Edge edge : newEdges) {
      CompiledGraph.Edge old =
          edge.kind() == CompiledGraph.Kind.NETWORK_SCOPE
              ? findScopedEdge(oldScopedEdges, edge)
              : oldByTransition.get(edge.transition());
      if (old == null) {
        addedEdges.add(edge);
      } else {
        successors[old.index()] = edge;
      }
    }
    replacements = new CompiledGraph.Edge[oldEdges.size()];
    Map<String, List<CompiledGraph.Edge>> addedByMapping =
        addedEdges.stream().collect(Collectors.groupingBy(CompiledGraph.Edge::mapping));
    for (CompiledGraph.Edge old : oldEdges) {
      for (CompiledGraph.Edge edge : addedByMapping.getOrDefault(old.mapping(), List.of())) {
        if (old.kind() == CompiledGraph.Kind.RELAY
            && edge.kind() == old.kind()
            && edge.source().matchesNode(old.source())
            && edge.target().matchesNode(old.target())) {
          replacements[old.index()] = edge;
        }
      }
    }
  }

  /** The edges of a network-scoped mapping share one transition. */
  private static CompiledGraph.@Nullable Edge findScopedEdge(
      List<CompiledGraph.Edge> oldEdges, CompiledGraph.Edge edge) {
    return oldEdges.stream()
        .filter(
            old ->
                Objects.equals(old.transition(), edge.transition())
                    && old.source().matchesNode(edge.source()))
        .findFirst()
        .orElse(null);
  }

  /** Returns an added relay edge with the mapping name and the nodes of an old edge, or null. */
  public CompiledGraph.@Nullable Edge findReplacement(int oldIndex) {
    return replacements[oldIndex];
  }

  /** Returns the new edge that equals the old one with {@code oldIndex}, or null. */
  public CompiledGraph.@Nullable Edge findSuccessor(int oldIndex) {
    return successors[oldIndex];
  }

  /** Returns the new edges that are no successor, which includes all broken ones. */
  public List<CompiledGraph.Edge> getAddedEdges() {
    return addedEdges;
  }
}
