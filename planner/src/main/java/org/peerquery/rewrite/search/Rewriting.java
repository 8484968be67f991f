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
  private final CompiledGraph.@Nullable Edge edge;
  private final int depth;
  private final long priority;
  private @Nullable MappingPath path;
  private boolean superseded;
  private int traceEntry = SearchTrace.NONE;
  private int tag;
  private int stepBits;

  /** Not null until {@link #getParent} has restored the parent, and set the fields below. */
  private @Nullable TraceReplay replay;

  private @Nullable Rewriting parent;
  private @Nullable Rewriting previousVisit;

  // A Bloom filter of the path's nodes, which spares most walks along the path.
  private long firstNodeBits;
  private long secondNodeBits;

  Rewriting(
      FeatureTable table,
      int[] goal,
      CompiledGraph.Node node,
      @Nullable Rewriting parent,
      CompiledGraph.@Nullable Edge edge) {
    this(table, goal, node, edge, parent == null ? 0 : parent.depth + 1);
    setParent(parent);
  }

  /** Restores an entry of {@code trace}. Few restored goals need their ancestors. */
  Rewriting(
      TraceReplay replay,
      SearchTrace trace,
      int entry,
      FeatureTable table,
      CompiledGraph.Node node,
      CompiledGraph.@Nullable Edge edge) {
    this(table, trace.restoreGoal(entry, table), node, edge, trace.getDepth(entry));
    this.replay = replay;
    setTraceEntry(entry, trace.getTag(entry));
    stepBits = trace.getStepBits(entry);
    // The search adds its root goals again, so a restored one is only an ancestor.
    superseded = !trace.isKept(entry) || edge == null;
  }

  private Rewriting(
      FeatureTable table,
      int[] goal,
      CompiledGraph.Node node,
      CompiledGraph.@Nullable Edge edge,
      int depth) {
    this.table = table;
    this.goal = goal;
    this.node = node;
    this.edge = edge;
    this.depth = depth;
    long order = Long.bitCount(~table.getKnownColumns(goal));
    priority = appendField(appendField(order, table.countRestrictions(goal)), depth);
  }

  private void setParent(@Nullable Rewriting parent) {
    this.parent = parent;
    if (parent != null) {
      var _ = parent.getParent();
    }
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
    TraceReplay source = replay;
    if (source != null) {
      replay = null;
      setParent(source.restoreParent(traceEntry));
    }
    return parent;
  }

  /** Returns the last edge of the path, or null for the empty path. */
  public CompiledGraph.@Nullable Edge getEdge() {
    return edge;
  }

  public MappingPath getPath() {
    if (path == null) {
      Rewriting previous = getParent();
      path =
          previous == null || edge == null ? MappingPath.Empty.INSTANCE : previous.extendPath(edge);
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

  /** The goals at one node should differ in the low bits of {@code number}. */
  void setTraceEntry(int entry, int number) {
    traceEntry = entry;
    tag = number & (Integer.SIZE - 1);
  }

  /** Returns a number below 32 that this goal keeps in all repairs. */
  int getTag() {
    return tag;
  }

  /**
   * Returns the bit of a <i>step</i>: the unfolding of a goal with {@code tag} over {@code edge}.
   */
  static int hashStep(int tag, CompiledGraph.Edge edge) {
    return 1 << (tag + edge.mapping().hashCode());
  }

  /**
   * Returns a Bloom filter of the {@link #hashStep steps} with a result that only this goal is
   * known to contain. A repair that loses this goal takes those steps again.
   */
  int getStepBits() {
    return stepBits;
  }

  void addStepBits(int bits) {
    stepBits |= bits;
  }

  /** Returns the last earlier rewriting on the path at the same node, or null. */
  @Nullable Rewriting getPreviousVisit() {
    var _ = getParent();
    return previousVisit;
  }
}
