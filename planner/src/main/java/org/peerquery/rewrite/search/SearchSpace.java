package org.peerquery.rewrite.search;

import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.ProjectionTable;
import org.peerquery.rewrite.feature.StepTable;
import org.peerquery.rewrite.graph.CompiledGraph;

/** The features of one root goal at each node, and their steps along each edge. Thread-safe. */
public final class SearchSpace {
  private final int columnCount;
  private final ProjectionTable projections;
  private final AtomicReferenceArray<FeatureTable> tablesByNode;
  private final AtomicReferenceArray<StepTable> stepsByEdge;

  /**
   * @param strictColumns the columns without whose value a goal has no row
   */
  public SearchSpace(int nodeCount, int edgeCount, int columnCount, BitSet strictColumns) {
    this.columnCount = columnCount;
    projections = new ProjectionTable(strictColumns);
    tablesByNode = new AtomicReferenceArray<>(nodeCount);
    stepsByEdge = new AtomicReferenceArray<>(edgeCount);
  }

  ProjectionTable getProjections() {
    return projections;
  }

  /** Returns a table that belongs to no node. */
  public FeatureTable createTable() {
    return new FeatureTable(columnCount);
  }

  FeatureTable getTable(CompiledGraph.Node node) {
    if (tablesByNode.get(node.getIndex()) == null) {
      tablesByNode.compareAndSet(node.getIndex(), null, createTable());
    }
    return tablesByNode.get(node.getIndex());
  }

  @Nullable StepTable findSteps(CompiledGraph.Edge edge) {
    return stepsByEdge.get(edge.index());
  }

  /** {@code edge} must have a transition. */
  StepTable getSteps(CompiledGraph.Edge edge) {
    if (stepsByEdge.get(edge.index()) == null) {
      stepsByEdge.compareAndSet(
          edge.index(),
          null,
          new StepTable(
              Objects.requireNonNull(edge.transition()),
              getTable(edge.target()),
              getTable(edge.source())));
    }
    return stepsByEdge.get(edge.index());
  }
}
