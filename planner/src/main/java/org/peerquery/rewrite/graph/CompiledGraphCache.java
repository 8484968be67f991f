package org.peerquery.rewrite.graph;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingGraph;

/** Compiles graph versions, and keeps the newest and one other. Thread-safe. */
public final class CompiledGraphCache {
  /** Measuring the memos visits every mapping, so it follows only every so many searches. */
  private static final int SEARCHES_PER_MEASUREMENT = 32;

  private final long maxMemoBytes;
  private final boolean tracksRecords;
  private final Consumer<CompiledGraph> newestGraphListener;
  private final AtomicInteger searchCount = new AtomicInteger();
  private volatile @Nullable CompiledGraph newestGraph;
  private volatile @Nullable CompiledGraph earlierGraph;

  public CompiledGraphCache(
      long maxMemoBytes, boolean tracksRecords, Consumer<CompiledGraph> newestGraphListener) {
    this.tracksRecords = tracksRecords;
    this.maxMemoBytes = maxMemoBytes;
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
        compiled = CompiledGraph.compileGraph(graph, newest, tracksRecords);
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

  /**
   * Starts over with empty memos once those of {@code searched} exceed their budget. Factors and
   * their memos refer to each other, so none can go alone.
   */
  public void limitMemos(CompiledGraph searched) {
    long memoBytes =
        searchCount.incrementAndGet() % SEARCHES_PER_MEASUREMENT == 0
            ? searched.measureMemoBytes()
            : searched.getConversionBytes();
    if (memoBytes > maxMemoBytes) {
      synchronized (this) {
        if (searched.equals(newestGraph)) {
          newestGraph = null;
          earlierGraph = null;
        }
      }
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
