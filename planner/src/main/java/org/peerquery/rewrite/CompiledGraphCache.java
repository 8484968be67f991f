package org.peerquery.rewrite;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingGraph;

/** Compiles graph versions, and keeps the newest and one other. Thread-safe. */
final class CompiledGraphCache {
  private volatile @Nullable CompiledGraph newestGraph;
  private volatile @Nullable CompiledGraph earlierGraph;

  @Nullable CompiledGraph getNewestGraph() {
    return newestGraph;
  }

  CompiledGraph compileGraph(MappingGraph graph) {
    CompiledGraph compiled = findCompiledGraph(graph);
    if (compiled != null) {
      return compiled;
    }
    synchronized (this) {
      compiled = findCompiledGraph(graph);
      if (compiled == null) {
        CompiledGraph newest = newestGraph;
        compiled = new CompiledGraph(graph, newest);
        boolean isNewest = newest == null || newest.getGraph().version() <= graph.version();
        earlierGraph = isNewest ? newest : compiled;
        newestGraph = isNewest ? compiled : newest;
      }
      return compiled;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the content would take longer than planning.
  private @Nullable CompiledGraph findCompiledGraph(MappingGraph graph) {
    CompiledGraph newest = newestGraph;
    CompiledGraph earlier = earlierGraph;
    return newest != null && newest.getGraph() == graph
        ? newest
        : earlier != null && earlier.getGraph() == graph ? earlier : null;
  }
}
