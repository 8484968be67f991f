package org.peerquery.rewrite.search;

import static org.peerquery.rewrite.search.SearchTrace.ALL_FLAGS;
import static org.peerquery.rewrite.search.SearchTrace.ATTRIBUTES;
import static org.peerquery.rewrite.search.SearchTrace.EDGE;
import static org.peerquery.rewrite.search.SearchTrace.ENTRY_LENGTH;
import static org.peerquery.rewrite.search.SearchTrace.NONE;
import static org.peerquery.rewrite.search.SearchTrace.PARENT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalStore;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * Collects the entries of a {@link SearchTrace} in the order of their arrival. The entries of an
 * earlier trace come first, at their indexes there. Used once, by one thread.
 */
final class TraceBuilder {
  private final CompiledGraph graph;
  private final @Nullable SearchTrace earlier;
  private final int earlierCount;

  /** The goals of the entries after those of {@code earlier}. */
  private final List<int[]> newGoals = new ArrayList<>();

  private int[] entries;
  private int[] nodeIndexes;
  private int size;

  TraceBuilder(CompiledGraph graph, @Nullable SearchTrace earlier) {
    this.graph = graph;
    this.earlier = earlier;
    earlierCount = earlier == null ? 0 : earlier.getSize();
    size = earlierCount;
    nodeIndexes = new int[size + 2 * graph.getNodeCount()];
    entries =
        earlier == null
            ? new int[nodeIndexes.length * ENTRY_LENGTH]
            : earlier.copyEntries(nodeIndexes.length);
  }

  /** Gives an entry its node and its last edge in the new graph, which a root goal lacks. */
  void locateEntry(int entry, CompiledGraph.@Nullable Edge edge, CompiledGraph.Node node) {
    nodeIndexes[entry] = node.getIndex();
    entries[entry * ENTRY_LENGTH + EDGE] = edge == null ? ~node.getIndex() : edge.index();
  }

  /**
   * Adds {@code rewriting}, whose parent has an entry, without a flag. See {@link
   * Rewriting#setTraceEntry} for {@code number}.
   */
  void addRewriting(Rewriting rewriting, int number) {
    if (size == nodeIndexes.length) {
      nodeIndexes = Arrays.copyOf(nodeIndexes, 2 * size + 1);
      entries = Arrays.copyOf(entries, nodeIndexes.length * ENTRY_LENGTH);
    }
    rewriting.setTraceEntry(size, number);
    Rewriting parent = rewriting.getParent();
    locateEntry(size, rewriting.getEdge(), rewriting.getNode());
    entries[size * ENTRY_LENGTH + PARENT] = parent == null ? NONE : parent.getTraceEntry();
    entries[size++ * ENTRY_LENGTH + ATTRIBUTES] =
        rewriting.getDepth() << SearchTrace.DEPTH_SHIFT
            | rewriting.getTag() << SearchTrace.TAG_SHIFT;
    newGoals.add(rewriting.getGoal());
  }

  void addFlags(int entry, int flags) {
    entries[entry * ENTRY_LENGTH + ATTRIBUTES] |= flags;
  }

  void clearFlags(int entry) {
    entries[entry * ENTRY_LENGTH + ATTRIBUTES] &= ~ALL_FLAGS;
  }

  void updateStepBits(Rewriting rewriting) {
    entries[rewriting.getTraceEntry() * ENTRY_LENGTH + SearchTrace.STEP_BITS] =
        rewriting.getStepBits();
  }

  /** Omits each entry without a flag at it or at a descendant, and sorts the others by node. */
  SearchTrace buildTrace(SearchContext context) {
    int[] firstEntries = new int[graph.getNodeCount() + 1];
    boolean[] isNeeded = new boolean[size];
    for (int flagged = 0; flagged < size; flagged++) {
      if ((entries[flagged * ENTRY_LENGTH + ATTRIBUTES] & ALL_FLAGS) != 0) {
        for (int entry = flagged;
            entry != NONE && !isNeeded[entry];
            entry = entries[entry * ENTRY_LENGTH + PARENT]) {
          isNeeded[entry] = true;
          firstEntries[nodeIndexes[entry]]++;
        }
      }
    }
    for (int node = 1; node < firstEntries.length; node++) {
      firstEntries[node] += firstEntries[node - 1];
    }
    int[] sortedEntries = new int[firstEntries[graph.getNodeCount()]];
    int[] newIndexes = new int[size];
    for (int entry = size - 1; entry >= 0; entry--) {
      if (isNeeded[entry]) {
        newIndexes[entry] = --firstEntries[nodeIndexes[entry]];
        sortedEntries[newIndexes[entry]] = entry;
      }
    }
    int[][] blocks = new int[graph.getNodeCount()][];
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
        int index = node.getIndex();
        blocks[index] =
            createBlock(node, sortedEntries, firstEntries[index], firstEntries[index + 1], context);
      }
    }
    return new SearchTrace(
        graph,
        renumberEntries(sortedEntries, newIndexes),
        firstEntries,
        new GoalStore(blocks, context.getProjections()));
  }

  private int[] renumberEntries(int[] sortedEntries, int[] newIndexes) {
    int[] renumbered = new int[sortedEntries.length * ENTRY_LENGTH];
    for (int index = 0; index < sortedEntries.length; index++) {
      int from = sortedEntries[index] * ENTRY_LENGTH;
      int to = index * ENTRY_LENGTH;
      int parent = entries[from + PARENT];
      renumbered[to + PARENT] = parent == NONE ? NONE : newIndexes[parent];
      renumbered[to + EDGE] = entries[from + EDGE];
      renumbered[to + ATTRIBUTES] = entries[from + ATTRIBUTES];
      renumbered[to + SearchTrace.STEP_BITS] = entries[from + SearchTrace.STEP_BITS];
    }
    return renumbered;
  }

  /** Shares the block of the earlier trace if {@code node} has exactly its goals. */
  private int[] createBlock(
      CompiledGraph.Node node, int[] sortedEntries, int start, int end, SearchContext context) {
    if (start == end) {
      return GoalStore.getEmptyBlock();
    }
    int first = sortedEntries[start];
    if (earlier != null
        && first < earlierCount
        && sortedEntries[end - 1] - first == end - 1 - start) {
      int earlierNode = earlier.getNodeIndex(first);
      if (earlier.getFirstEntry(earlierNode) == first
          && earlier.getFirstEntry(earlierNode + 1) == first + end - start) {
        return earlier.getGoals().getBlock(earlierNode);
      }
    }
    FeatureTable table = context.getTable(node);
    List<int[]> goals = new ArrayList<>(end - start);
    for (int index = start; index < end; index++) {
      int entry = sortedEntries[index];
      goals.add(
          earlier != null && entry < earlierCount
              ? earlier.restoreGoal(entry, table)
              : newGoals.get(entry - earlierCount));
    }
    return GoalStore.encodeBlock(table, goals);
  }
}
