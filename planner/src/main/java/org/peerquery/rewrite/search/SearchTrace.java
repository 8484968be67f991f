package org.peerquery.rewrite.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalStore;
import org.peerquery.rewrite.feature.ProjectionTable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.EdgeDiff;

/**
 * The goals that a search has kept, and the tree of their paths. A plan holds it, to build a
 * member's subquery on demand and to be repaired. An entry is one rewriting, and follows that of
 * its parent. Thread-safe once finished.
 */
public final class SearchTrace {
  /** The parent of a root goal, and the end of a list of entries. */
  public static final int NONE = -1;

  // The flags of an entry. One without any matters only for its descendants.

  /** No other goal at its node contains it. */
  static final int KEPT = 1;

  /** No other goal at its node has a shorter path. */
  static final int SHORTEST = 2;

  /** It is the kept goal with the lowest priority at its node. */
  static final int MOST_GENERAL = 4;

  private static final int FLAG_BITS = 3;

  // The fields of an entry. The edge of a root goal is the inverted index of its node.
  private static final int PARENT = 0;
  private static final int EDGE = 1;
  private static final int GOAL = 2;
  private static final int DEPTH_AND_FLAGS = 3;
  private static final int ENTRY_LENGTH = 4;

  private static final int WORDS_PER_GOAL = 8;

  /** For each entry, in the arrays of the finished trace and in a share of the paths. */
  private static final int ENTRY_BYTES = 32;

  private final CompiledGraph graph;
  private int[] entries;
  private GoalStore goals;
  private int size;

  // The entries with a flag are listed by node, from firstEntries[node] to firstEntries[node + 1].
  private int[] listedEntries = {};
  private int[] firstEntries = {};

  /** Filled on demand, so that paths share their prefixes. A lost update is harmless. */
  private @Nullable MappingPath[] paths = {};

  SearchTrace(CompiledGraph graph, int capacity) {
    this.graph = graph;
    entries = new int[capacity * ENTRY_LENGTH];
    goals = new GoalStore(capacity * WORDS_PER_GOAL);
  }

  public CompiledGraph getGraph() {
    return graph;
  }

  public GoalStore getGoals() {
    return goals;
  }

  /** Counts the entries whose paths {@code other} lacks, which is about what a repair must redo. */
  public int countLostEntries(CompiledGraph other) {
    EdgeDiff diff = other.compareEdges(graph.getEdges());
    BitSet lost = new BitSet();
    for (int entry = 0; entry < size; entry++) {
      if (getParent(entry) != NONE
          && (lost.get(getParent(entry)) || diff.findSuccessor(getEdgeIndex(entry)) == null)) {
        lost.set(entry);
      }
    }
    return lost.cardinality();
  }

  int getSize() {
    return size;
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

  /** Returns the position of the entry's goal in {@link #getGoals}. */
  public int getGoalPosition(int entry) {
    return entries[entry * ENTRY_LENGTH + GOAL];
  }

  /**
   * Returns the entry's goal as features of {@code table}, which is over the factors of its peer.
   */
  public int[] restoreGoal(int entry, FeatureTable table) {
    return goals.restoreGoal(getGoalPosition(entry), table);
  }

  public int getDepth(int entry) {
    return entries[entry * ENTRY_LENGTH + DEPTH_AND_FLAGS] >> FLAG_BITS;
  }

  int getFlags(int entry) {
    return entries[entry * ENTRY_LENGTH + DEPTH_AND_FLAGS] & ((1 << FLAG_BITS) - 1);
  }

  void addFlags(int entry, int flags) {
    entries[entry * ENTRY_LENGTH + DEPTH_AND_FLAGS] |= flags;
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
    return Arrays.copyOfRange(
        listedEntries, firstEntries[node.getIndex()], firstEntries[node.getIndex() + 1]);
  }

  public boolean hasEntries(CompiledGraph.Node node) {
    return firstEntries[node.getIndex()] < firstEntries[node.getIndex() + 1];
  }

  /** Returns the entry at {@code node} with the shortest path, or {@link #NONE}. */
  public int findShortestEntry(CompiledGraph.Node node) {
    return findEntry(node, SHORTEST);
  }

  /** Returns the kept entry at {@code node} that has lost the least, or {@link #NONE}. */
  public int findMostGeneralEntry(CompiledGraph.Node node) {
    return findEntry(node, MOST_GENERAL);
  }

  private int findEntry(CompiledGraph.Node node, int flag) {
    for (int index = firstEntries[node.getIndex()];
        index < firstEntries[node.getIndex() + 1];
        index++) {
      if ((getFlags(listedEntries[index]) & flag) != 0) {
        return listedEntries[index];
      }
    }
    return NONE;
  }

  /** Adds {@code rewriting}, whose parent has an entry, without a flag. Returns its entry. */
  int addRewriting(Rewriting rewriting) {
    Rewriting parent = rewriting.getParent();
    CompiledGraph.Edge edge = rewriting.getEdge();
    return addEntry(
        parent == null ? NONE : parent.getTraceEntry(),
        edge == null ? ~rewriting.getNode().getIndex() : edge.index(),
        goals.addGoal(rewriting.getTable(), rewriting.getGoal()),
        rewriting.getDepth() << FLAG_BITS);
  }

  /** Adds an entry of {@code other}, with its parent's index but with another edge and no flag. */
  void copyEntry(SearchTrace other, int entry, int edgeIndex) {
    addEntry(
        other.getParent(entry),
        edgeIndex,
        goals.copyGoal(other.goals, other.getGoalPosition(entry)),
        other.getDepth(entry) << FLAG_BITS);
  }

  private int addEntry(int parent, int edgeIndex, int goalPosition, int depthAndFlags) {
    int start = size * ENTRY_LENGTH;
    if (start == entries.length) {
      entries = Arrays.copyOf(entries, 2 * start + ENTRY_LENGTH);
    }
    entries[start + PARENT] = parent;
    entries[start + EDGE] = edgeIndex;
    entries[start + GOAL] = goalPosition;
    entries[start + DEPTH_AND_FLAGS] = depthAndFlags;
    return size++;
  }

  /** Removes each entry without a flag at it or at a descendant, which renumbers the others. */
  void finishTrace(ProjectionTable projections) {
    boolean[] isNeeded = new boolean[size];
    int neededCount = 0;
    int wordCount = 0;
    for (int entry = size - 1; entry >= 0; entry--) {
      if (isNeeded[entry] || getFlags(entry) != 0) {
        isNeeded[entry] = true;
        neededCount++;
        wordCount += goals.countWords(getGoalPosition(entry));
        if (getParent(entry) != NONE) {
          isNeeded[getParent(entry)] = true;
        }
      }
    }
    int[] oldEntries = entries;
    GoalStore oldGoals = goals;
    int[] newIndexes = new int[size];
    entries = new int[neededCount * ENTRY_LENGTH];
    goals = new GoalStore(wordCount);
    size = 0;
    for (int entry = 0; entry < isNeeded.length; entry++) {
      if (isNeeded[entry]) {
        int start = entry * ENTRY_LENGTH;
        int parent = oldEntries[start + PARENT];
        newIndexes[entry] =
            addEntry(
                parent == NONE ? NONE : newIndexes[parent],
                oldEntries[start + EDGE],
                goals.copyGoal(oldGoals, oldEntries[start + GOAL]),
                oldEntries[start + DEPTH_AND_FLAGS]);
      }
    }
    goals.finishStore(projections);
    paths = new MappingPath[size];
    listEntriesByNode();
  }

  private void listEntriesByNode() {
    List<CompiledGraph.Edge> edges = graph.getEdges();
    int[] nodes = new int[size];
    firstEntries = new int[graph.getNodeCount() + 1];
    for (int entry = 0; entry < size; entry++) {
      if (getFlags(entry) != 0) {
        int edgeIndex = getEdgeIndex(entry);
        nodes[entry] = edgeIndex < 0 ? ~edgeIndex : edges.get(edgeIndex).source().getIndex();
        firstEntries[nodes[entry]]++;
      }
    }
    for (int node = 1; node < firstEntries.length; node++) {
      firstEntries[node] += firstEntries[node - 1];
    }
    listedEntries = new int[firstEntries[graph.getNodeCount()]];
    for (int entry = size - 1; entry >= 0; entry--) {
      if (getFlags(entry) != 0) {
        listedEntries[--firstEntries[nodes[entry]]] = entry;
      }
    }
  }

  public long estimateBytes() {
    return (long) ENTRY_BYTES * size
        + (long) Integer.BYTES * firstEntries.length
        + goals.estimateBytes();
  }
}
