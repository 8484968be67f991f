package org.peerquery.rewrite.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.EdgeDiff;

/**
 * The tree of paths that a finished search has kept, from which {@link KeptGoals} restores any of
 * its goals. An entry is one rewriting, and follows that of its parent. Immutable once compacted.
 */
public final class SearchTrace {
  /** The parent and the edge of a root goal. */
  static final int NONE = -1;

  /** The state of an entry that matters only for its descendants. */
  static final byte ANCESTOR = 0;

  /** The state of a superseded entry whose path a subquery may list. */
  static final byte SHORTEST = 1;

  /** The state of an entry that no other at its node contains. */
  static final byte KEPT = 2;

  private final List<CompiledGraph.Edge> edges;
  private int[] parents = {};
  private int[] edgeIndexes = {};
  private int[] goalHashes = {};
  private byte[] states = {};
  private int size;

  SearchTrace(List<CompiledGraph.Edge> edges, int capacity) {
    this.edges = edges;
    resizeArrays(capacity);
  }

  /** Counts the entries whose paths {@code graph} lacks, which is about what a repair must redo. */
  public int countLostEntries(CompiledGraph graph) {
    EdgeDiff diff = graph.compareEdges(edges);
    BitSet lost = new BitSet();
    for (int entry = 0; entry < size; entry++) {
      if (parents[entry] != NONE
          && (lost.get(parents[entry]) || diff.findSuccessor(edgeIndexes[entry]) == null)) {
        lost.set(entry);
      }
    }
    return lost.cardinality();
  }

  List<CompiledGraph.Edge> getEdges() {
    return edges;
  }

  int getSize() {
    return size;
  }

  int getParent(int entry) {
    return parents[entry];
  }

  int getEdgeIndex(int entry) {
    return edgeIndexes[entry];
  }

  int getGoalHash(int entry) {
    return goalHashes[entry];
  }

  byte getState(int entry) {
    return states[entry];
  }

  void setState(int entry, byte state) {
    states[entry] = state;
  }

  /** Returns the index of the new entry, whose state is {@link #ANCESTOR}. */
  int addEntry(int parent, int edgeIndex, int goalHash) {
    if (size == parents.length) {
      resizeArrays(2 * size + 1);
    }
    parents[size] = parent;
    edgeIndexes[size] = edgeIndex;
    goalHashes[size] = goalHash;
    return size++;
  }

  /** Removes each {@link #ANCESTOR} without a descendant in another state. */
  void compactEntries() {
    boolean[] isNeeded = new boolean[size];
    for (int entry = size - 1; entry >= 0; entry--) {
      isNeeded[entry] |= states[entry] != ANCESTOR;
      if (isNeeded[entry] && parents[entry] != NONE) {
        isNeeded[parents[entry]] = true;
      }
    }
    int[] newIndexes = new int[size];
    size = 0;
    for (int entry = 0; entry < isNeeded.length; entry++) {
      if (isNeeded[entry]) {
        int parent = parents[entry] == NONE ? NONE : newIndexes[parents[entry]];
        newIndexes[entry] = addEntry(parent, edgeIndexes[entry], goalHashes[entry]);
        states[newIndexes[entry]] = states[entry];
      }
    }
    resizeArrays(size);
  }

  private void resizeArrays(int capacity) {
    parents = Arrays.copyOf(parents, capacity);
    edgeIndexes = Arrays.copyOf(edgeIndexes, capacity);
    goalHashes = Arrays.copyOf(goalHashes, capacity);
    states = Arrays.copyOf(states, capacity);
  }
}
