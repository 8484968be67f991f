package org.peerquery.rewrite.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.rewrite.feature.CellFeature;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalStore;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.EdgeDiff;

/**
 * The goals that a search has kept, and the tree of their paths. A plan holds it, to build a
 * member's subquery on demand and to be repaired. An entry is one rewriting. The entries of a node
 * are adjacent, oldest first. Thread-safe.
 */
public final class SearchTrace {
  /** The parent of a root goal, and the result of a search for an entry that finds none. */
  public static final int NONE = -1;

  // The flags of an entry. One without any matters only for its descendants.

  /** No other goal at its node contains it. */
  static final int KEPT = 1;

  /** No other goal at its node has a shorter path. */
  static final int SHORTEST = 2;

  /** It is the kept goal with the lowest priority at its node. */
  static final int MOST_GENERAL = 4;

  static final int ALL_FLAGS = 7;

  // The fields of an entry. The edge of a root goal is the inverted index of its node.
  static final int PARENT = 0;
  static final int EDGE = 1;

  /** From the lowest bits on: the flags, the {@link Rewriting#getTag tag} and the depth. */
  static final int ATTRIBUTES = 2;

  /** See {@link Rewriting#getStepBits}. */
  static final int STEP_BITS = 3;

  static final int ENTRY_LENGTH = 4;
  static final int TAG_SHIFT = 3;
  static final int DEPTH_SHIFT = 8;

  /** For each entry, in the arrays of the trace and in a share of the paths. */
  private static final int ENTRY_BYTES = 26;

  private final CompiledGraph graph;
  private final int[] entries;
  private final GoalStore goals;

  /** A node has the entries from {@code firstEntries[node]} to {@code firstEntries[node + 1]}. */
  private final int[] firstEntries;

  /** Filled on demand, so that paths share their prefixes. A lost update is harmless. */
  private final @Nullable MappingPath[] paths;

  SearchTrace(CompiledGraph graph, int[] entries, int[] firstEntries, GoalStore goals) {
    this.graph = graph;
    this.entries = entries;
    this.firstEntries = firstEntries;
    this.goals = goals;
    paths = new MappingPath[getSize()];
  }

  public CompiledGraph getGraph() {
    return graph;
  }

  public GoalStore getGoals() {
    return goals;
  }

  /** Counts the entries whose paths {@code other} has changed, which bounds what a repair loses. */
  public int countLostEntries(CompiledGraph other) {
    EdgeDiff diff = other.compareEdges(graph.getEdges());
    return findLostEntries(entry -> diff.findSuccessor(getEdgeIndex(entry)) != null).cardinality();
  }

  /**
   * Returns the entries that fail {@code keepsStep}, and their descendants. It tests only entries
   * with a parent that is not lost.
   */
  BitSet findLostEntries(IntPredicate keepsStep) {
    BitSet lost = new BitSet();
    boolean[] isVisited = new boolean[getSize()];
    for (int entry = 0; entry < isVisited.length; entry++) {
      visitEntry(entry, keepsStep, isVisited, lost);
    }
    return lost;
  }

  private void visitEntry(int entry, IntPredicate keepsStep, boolean[] isVisited, BitSet lost) {
    int parent = getParent(entry);
    if (!isVisited[entry] && parent != NONE) {
      isVisited[entry] = true;
      visitEntry(parent, keepsStep, isVisited, lost);
      if (lost.get(parent) || !keepsStep.test(entry)) {
        lost.set(entry);
      }
    }
  }

  /** Returns a copy of the fields of all entries, with room for {@code capacity} entries. */
  int[] copyEntries(int capacity) {
    return Arrays.copyOf(entries, capacity * ENTRY_LENGTH);
  }

  int getTag(int entry) {
    return entries[entry * ENTRY_LENGTH + ATTRIBUTES] >> TAG_SHIFT & (Integer.SIZE - 1);
  }

  int getStepBits(int entry) {
    return entries[entry * ENTRY_LENGTH + STEP_BITS];
  }

  int getSize() {
    return entries.length / ENTRY_LENGTH;
  }

  public int getParent(int entry) {
    return entries[entry * ENTRY_LENGTH + PARENT];
  }

  int getEdgeIndex(int entry) {
    return entries[entry * ENTRY_LENGTH + EDGE];
  }

  /** Returns the last edge of the path of an entry that has a parent. */
  public CompiledGraph.Edge getEdge(int entry) {
    return graph.getEdges().get(getEdgeIndex(entry));
  }

  int getNodeIndex(int entry) {
    return getEdgeIndex(entry) < 0 ? ~getEdgeIndex(entry) : getEdge(entry).source().getIndex();
  }

  /** Accepts the count of nodes too, for which it returns the count of entries. */
  int getFirstEntry(int nodeIndex) {
    return firstEntries[nodeIndex];
  }

  /** Returns the position of the entry's goal in {@link #getGoals}. */
  public long getGoalPosition(int entry) {
    int nodeIndex = getNodeIndex(entry);
    return GoalStore.getPosition(nodeIndex, entry - firstEntries[nodeIndex]);
  }

  /**
   * Returns the entry's goal as features of {@code table}, which is over the factors of its peer.
   */
  public int[] restoreGoal(int entry, FeatureTable table) {
    return goals.restoreGoal(getGoalPosition(entry), table);
  }

  /** Lists the features with {@code column} of the kept goals at {@code node}. */
  public List<CellFeature> listCellFeatures(CompiledGraph.Node node, int column) {
    int[] goalIndexes = listEntries(node, KEPT);
    for (int index = 0; index < goalIndexes.length; index++) {
      goalIndexes[index] -= firstEntries[node.getIndex()];
    }
    return goals.listCellFeatures(node.getIndex(), goalIndexes, column);
  }

  public int getDepth(int entry) {
    return entries[entry * ENTRY_LENGTH + ATTRIBUTES] >> DEPTH_SHIFT;
  }

  int getFlags(int entry) {
    return entries[entry * ENTRY_LENGTH + ATTRIBUTES] & ALL_FLAGS;
  }

  public boolean isKept(int entry) {
    return (getFlags(entry) & KEPT) != 0;
  }

  public MappingPath getPath(int entry) {
    MappingPath path = paths[entry];
    if (path == null) {
      path =
          getParent(entry) == NONE
              ? MappingPath.Empty.INSTANCE
              : extendPath(getParent(entry), getEdge(entry));
      paths[entry] = path;
    }
    return path;
  }

  public MappingPath extendPath(int entry, CompiledGraph.Edge edge) {
    return new MappingPath.Step(getPath(entry), edge.mapping(), edge.source().getPeerName());
  }

  /** Lists the kept goals at {@code node} and the one with the shortest path, oldest first. */
  public int[] listEntries(CompiledGraph.Node node) {
    return listEntries(node, ALL_FLAGS);
  }

  /** Lists the indexes of {@link #listEntries} in the node's block, the shortest paths first. */
  public int[] listGoalIndexes(CompiledGraph.Node node) {
    int[] listed = listEntries(node);
    long[] keys = new long[listed.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = (long) getDepth(listed[index]) << Integer.SIZE | listed[index];
    }
    Arrays.sort(keys);
    for (int index = 0; index < keys.length; index++) {
      listed[index] = getGoalIndex(node, (int) keys[index]);
    }
    return listed;
  }

  /** Returns the index of an entry at {@code node} in the node's block. */
  public int getGoalIndex(CompiledGraph.Node node, int entry) {
    return entry - firstEntries[node.getIndex()];
  }

  /** The inverse of {@link #getGoalIndex}. */
  public int getEntry(CompiledGraph.Node node, int goalIndex) {
    return firstEntries[node.getIndex()] + goalIndex;
  }

  private int[] listEntries(CompiledGraph.Node node, int flags) {
    int end = firstEntries[node.getIndex() + 1];
    int[] listed = new int[end - firstEntries[node.getIndex()]];
    int count = 0;
    for (int entry = end - listed.length; entry < end; entry++) {
      listed[count] = entry;
      count += (getFlags(entry) & flags) != 0 ? 1 : 0;
    }
    return count == listed.length ? listed : Arrays.copyOf(listed, count);
  }

  public boolean hasEntries(CompiledGraph.Node node) {
    return findEntry(node, ALL_FLAGS) != NONE;
  }

  /** Returns the entry at {@code node} with the shortest path, or {@link #NONE}. */
  public int findShortestEntry(CompiledGraph.Node node) {
    return findEntry(node, SHORTEST);
  }

  /** Returns the kept entry at {@code node} that has lost the least, or {@link #NONE}. */
  public int findMostGeneralEntry(CompiledGraph.Node node) {
    return findEntry(node, MOST_GENERAL);
  }

  private int findEntry(CompiledGraph.Node node, int flags) {
    int end = firstEntries[node.getIndex() + 1];
    for (int entry = firstEntries[node.getIndex()]; entry < end; entry++) {
      if ((getFlags(entry) & flags) != 0) {
        return entry;
      }
    }
    return NONE;
  }

  public long estimateBytes() {
    return (long) ENTRY_BYTES * getSize()
        + (long) Integer.BYTES * firstEntries.length
        + goals.estimateBytes();
  }
}
