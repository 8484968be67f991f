package org.peerquery.rewrite.search;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.CompiledGraph;

/** A goal that one search reached at a node, and the path that led there. */
public final class Rewriting implements Comparable<Rewriting> {
  private static final int PRIORITY_FIELD_BITS = 12;

  private final FactoredGoal goal;
  private final CompiledGraph.Node node;
  private final @Nullable Rewriting parent;
  private final CompiledGraph.@Nullable Edge edge;
  private final @Nullable Rewriting previousVisit;
  private final int depth;
  private final long priority;
  private @Nullable MappingPath path;
  private volatile boolean superseded;
  private int traceEntry = SearchTrace.NONE;

  /** A bit for each node of the path. The bits repeat after 64 nodes. */
  private final long pathNodes;

  /** {@code sequenceNumber} breaks ties, which makes the search deterministic. */
  Rewriting(
      FactoredGoal goal,
      CompiledGraph.Node node,
      @Nullable Rewriting parent,
      CompiledGraph.@Nullable Edge edge,
      int sequenceNumber) {
    this.goal = goal;
    this.node = node;
    this.parent = parent;
    this.edge = edge;
    long nodeBit = 1L << node.getIndex();
    long earlierNodes = parent == null ? 0 : parent.pathNodes;
    pathNodes = earlierNodes | nodeBit;
    Rewriting ancestor = (earlierNodes & nodeBit) == 0 ? null : parent;
    while (ancestor != null && !ancestor.node.equals(node)) {
      ancestor = ancestor.parent;
    }
    previousVisit = ancestor;
    depth = parent == null ? 0 : parent.depth + 1;
    long order = Long.bitCount(~goal.getColumns().getKnownColumns());
    order = appendField(appendField(order, goal.countRestrictions()), depth);
    priority = order << Integer.SIZE | sequenceNumber;
  }

  private static long appendField(long order, int value) {
    return order << PRIORITY_FIELD_BITS | Math.min(value, (1 << PRIORITY_FIELD_BITS) - 1);
  }

  public FactoredGoal getGoal() {
    return goal;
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

  /** Not thread-safe, since it creates the path on first use. */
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

  /** Orders by the fewest lost columns, then the fewest restrictions, then the shortest path. */
  @Override
  public int compareTo(Rewriting other) {
    return Long.compare(priority, other.priority);
  }
}
