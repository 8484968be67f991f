package org.peerquery.rewrite.graph;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingGraph;

/** Compiles graph versions, and keeps the newest and one other. Thread-safe. */
public final class CompiledGraphCache {
  private final Consumer<CompiledGraph> newestGraphListener;
  private volatile @Nullable CompiledGraph newestGraph;
  private volatile @Nullable CompiledGraph earlierGraph;

  public CompiledGraphCache(Consumer<CompiledGraph> newestGraphListener) {
    this.newestGraphListener = newestGraphListener;
  }

  public CompiledGraph compileGraph(MappingGraph graph) {
    CompiledGraph compiled = findCompiledGraph(graph);
    if (compiled != null) {
      return compiled;
    }
    synchronized (this) {
      compiled = findCompiledGraph(graph);
      if (compiled == null) {
        CompiledGraph newest = newestGraph;
        compiled = CompiledGraph.compileGraph(graph, newest);
        boolean isNewest = newest == null || newest.getGraph().version() <= graph.version();
        earlierGraph = isNewest ? newest : compiled;
        if (isNewest) {
          newestGraph = compiled;
          newestGraphListener.accept(compiled);
        }
      }
      return compiled;
    }
  }

  /** Replaces the memos of {@code graph} by empty ones, unless that has already happened. */
  public synchronized void replaceMemos(CompiledGraph graph) {
    CompiledGraph newest = newestGraph;
    if (newest != null && newest.getMemoIdentity().equals(graph.getMemoIdentity())) {
      CompiledGraph replacement = newest.copyWithoutMemos();
      // A plan of the replacement is cached only once the listener knows its memos.
      newestGraphListener.accept(replacement);
      newestGraph = replacement;
      earlierGraph = null;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the content would take longer than planning.
  private @Nullable CompiledGraph findCompiledGraph(MappingGraph graph) {
    CompiledGraph newest = newestGraph;
    CompiledGraph earlier = earlierGraph;
    return newest != null && newest.getSavedGraph() == graph
        ? newest
        : earlier != null && earlier.getSavedGraph() == graph ? earlier : null;
  }
}
