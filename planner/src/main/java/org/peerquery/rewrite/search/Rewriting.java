package org.peerquery.rewrite.search;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.graph.CompiledGraph;

/** A goal that one search reached at a node, and the path that led there. */
public final class Rewriting {
  private static final int PRIORITY_FIELD_BITS = 12;
  private static final int SECOND_FILTER_SIZE = 63;

  private final FeatureTable table;
  private final int[] goal;
  private final CompiledGraph.Node node;
  private final @Nullable Rewriting parent;
  private final CompiledGraph.@Nullable Edge edge;
  private final @Nullable Rewriting previousVisit;
  private final int depth;
  private final long priority;
  private @Nullable MappingPath path;
  private boolean superseded;
  private int traceEntry = SearchTrace.NONE;

  // A Bloom filter of the path's nodes, which spares most walks along the path.
  private final long firstNodeBits;
  private final long secondNodeBits;

  Rewriting(
      FeatureTable table,
      int[] goal,
      CompiledGraph.Node node,
      @Nullable Rewriting parent,
      CompiledGraph.@Nullable Edge edge) {
    this.table = table;
    this.goal = goal;
    this.node = node;
    this.parent = parent;
    this.edge = edge;
    long firstBit = 1L << node.getIndex();
    long secondBit = 1L << (node.getIndex() % SECOND_FILTER_SIZE);
    firstNodeBits = firstBit | (parent == null ? 0 : parent.firstNodeBits);
    secondNodeBits = secondBit | (parent == null ? 0 : parent.secondNodeBits);
    Rewriting ancestor =
        parent != null
                && (parent.firstNodeBits & firstBit) != 0
                && (parent.secondNodeBits & secondBit) != 0
            ? parent
            : null;
    while (ancestor != null && !ancestor.node.equals(node)) {
      ancestor = ancestor.parent;
    }
    previousVisit = ancestor;
    depth = parent == null ? 0 : parent.depth + 1;
    long order = Long.bitCount(~table.getKnownColumns(goal));
    priority = appendField(appendField(order, table.countRestrictions(goal)), depth);
  }

  /**
   * Is lowest for the fewest lost columns, then the fewest restrictions, then the shortest path.
   */
  long getPriority() {
    return priority;
  }

  private static long appendField(long order, int value) {
    return order << PRIORITY_FIELD_BITS | Math.min(value, (1 << PRIORITY_FIELD_BITS) - 1);
  }

  public FeatureTable getTable() {
    return table;
  }

  /** Returns features of {@link #getTable}, in an array that the caller must not modify. */
  public int[] getGoal() {
    return goal;
  }

  public FactoredGoal toFactoredGoal() {
    return table.toFactoredGoal(goal);
  }

  int measureSize() {
    return table.measureSize(goal);
  }

  public CompiledGraph.Node getNode() {
    return node;
  }

  public @Nullable Rewriting getParent() {
    return parent;
  }

  /** Returns the last edge of the path, or null for the empty path. */
  public CompiledGraph.@Nullable Edge getEdge() {
    return edge;
  }

  public MappingPath getPath() {
    if (path == null) {
      path = parent == null || edge == null ? MappingPath.Empty.INSTANCE : parent.extendPath(edge);
    }
    return path;
  }

  public MappingPath extendPath(CompiledGraph.Edge next) {
    return new MappingPath.Step(getPath(), next.mapping(), next.source().getPeerName());
  }

  public int getDepth() {
    return depth;
  }

  /** Returns whether a later goal at the same node contains this one. */
  public boolean isSuperseded() {
    return superseded;
  }

  void markSuperseded() {
    superseded = true;
  }

  int getTraceEntry() {
    return traceEntry;
  }

  void setTraceEntry(int entry) {
    traceEntry = entry;
  }

  /** Returns the last earlier rewriting on the path at the same node, or null. */
  @Nullable Rewriting getPreviousVisit() {
    return previousVisit;
  }
}
