package org.peerquery.reference;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;

/**
 * The rows that all paths make from the stored rows of one peer, the origin. Paths never mix
 * origins, so each can be chased alone. Rows have their hidden cells, and can hold {@link Key
 * keys}. Immutable.
 */
public final class OriginChase {
  private final Chase.Closure closure;

  private OriginChase(Chase.Closure closure) {
    this.closure = closure;
  }

  /**
   * Chases {@code tables} through the mappings of {@code graph} that have no network scope. Returns
   * null unless that reaches a fixpoint before {@code deadline}, with at most {@code maxRowCount}
   * rows.
   *
   * @param tracksRecords whether each of the rows ends with its record cell
   */
  public static @Nullable OriginChase chaseRows(
      MappingGraph graph,
      String origin,
      List<List<Row>> tables,
      boolean tracksRecords,
      int maxRowCount,
      Deadline deadline) {
    ChaseLimits defaults = ChaseLimits.DEFAULT;
    ChaseLimits limits =
        new ChaseLimits(
            defaults.instanceCount(), maxRowCount, defaults.roundCount(), defaults.textLength());
    CompiledGraph compiledGraph = new CompiledGraph(graph, tracksRecords);
    try {
      Chase.Closure closure =
          new Chase(graph, compiledGraph, limits, new ChaseBudget(deadline, maxRowCount))
              .followPaths(origin, compiledGraph.extendRecordRows(origin, tables), true);
      return closure.unfinishedPeers().isEmpty() ? new OriginChase(closure) : null;
    } catch (Chase.LimitException e) {
      return null;
    }
  }

  /** Returns the tables of {@code peer} with only the code rows of its layout. */
  public static List<List<Row>> createCodeTables(MappingGraph graph, String peer) {
    return new CompiledGraph(graph, /* tracksRecords= */ true).createCodeTables(peer);
  }

  /**
   * Returns the tables of each path that adds something at {@code peer}. At the origin, the first
   * are the stored rows.
   */
  public List<List<List<Row>>> listInstances(String peer) {
    return closure.instances().getOrDefault(peer, List.of()).stream()
        .map(Instance::tables)
        .toList();
  }

  public int countRows() {
    return closure.instances().values().stream()
        .flatMap(List::stream)
        .mapToInt(Instance::countRows)
        .sum();
  }
}
