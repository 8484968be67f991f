package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.EdgeDiff;

/**
 * The entries of a {@link SearchTrace} whose paths still give their goals in another graph version.
 * It restores their rewritings on demand. Used by one thread.
 */
final class TraceReplay {
  private final SearchTrace trace;
  private final CompiledGraph graph;
  private final EdgeDiff diff;
  private final SearchContext context;
  private final TraceBuilder successor;
  private final BitSet peersWithLosses = new BitSet();
  private final boolean[] isLost;
  private final @Nullable Rewriting[] restored;

  // For each node, a linked list of its entries that are more than ancestors.
  private final int[] firstEntries;
  private final int[] nextEntries;

  /** The projections of {@code context} must have the ids of those of {@code trace}. */
  TraceReplay(
      SearchTrace trace,
      CompiledGraph graph,
      List<Rewriting> roots,
      int askerIndex,
      SearchContext context) {
    this.trace = trace;
    this.graph = graph;
    this.context = context;
    diff = graph.compareEdges(trace.getGraph().getEdges());
    successor = new TraceBuilder(graph, trace);
    restored = new Rewriting[trace.getSize()];
    isLost = new boolean[trace.getSize()];
    for (int entry : trace.sortByDepth()) {
      if (trace.getParent(entry) != SearchTrace.NONE) {
        copyEntry(entry);
      } else if (isRoot(entry, roots, askerIndex)) {
        // The search adds its root goals again, so this one is only an ancestor.
        successor.copyEntry(entry, null, graph.getNodes(askerIndex).getFirst());
      } else {
        isLost[entry] = true;
        peersWithLosses.set(askerIndex);
      }
    }
    nextEntries = new int[trace.getSize()];
    firstEntries = new int[graph.getNodeCount()];
    Arrays.fill(firstEntries, SearchTrace.NONE);
    for (int entry = trace.getSize() - 1; entry >= 0; entry--) {
      if (!isLost[entry]
          && trace.getFlags(entry) != 0
          && trace.getParent(entry) != SearchTrace.NONE) {
        int nodeIndex = getEdge(entry).source().getIndex();
        nextEntries[entry] = firstEntries[nodeIndex];
        firstEntries[nodeIndex] = entry;
      }
    }
  }

  /** A factor id has its meaning only at the same instance of the peer. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isRoot(int entry, List<Rewriting> roots, int askerIndex) {
    CompiledGraph earlier = trace.getGraph();
    return earlier.getPeer(earlier.getPeerIndex(graph.getPeer(askerIndex).getName()))
            == graph.getPeer(askerIndex)
        && roots.stream()
            .anyMatch(
                root -> hasSameFeatures(root.getGoal(), trace.restoreGoal(entry, root.getTable())));
  }

  private static boolean hasSameFeatures(int[] first, int[] second) {
    return Arrays.equals(
        Arrays.stream(first).sorted().toArray(), Arrays.stream(second).sorted().toArray());
  }

  private void copyEntry(int entry) {
    CompiledGraph.Edge edge = diff.findSuccessor(trace.getEdgeIndex(entry));
    boolean isParentLost = isLost[trace.getParent(entry)];
    if (edge == null && !isParentLost) {
      CompiledGraph.Edge replacement = diff.findReplacement(trace.getEdgeIndex(entry));
      edge = replacement != null && givesGoal(replacement, entry) ? replacement : null;
    }
    if (edge != null && !isParentLost) {
      successor.copyEntry(entry, edge, edge.source());
    } else {
      isLost[entry] = true;
      int peerIndex = graph.findPeerIndex(trace.getEdge(entry).source().getPeerName());
      if (peerIndex >= 0) {
        peersWithLosses.set(peerIndex);
      }
    }
  }

  /**
   * Returns whether an edited mapping still makes all rows of the entry's goal from those of its
   * parent. Most edits change columns that a goal does not read.
   */
  private boolean givesGoal(CompiledGraph.Edge edge, int entry) {
    FeatureTable source = context.getTable(edge.source());
    List<int[]> results = context.clearResults();
    var _ =
        context
            .getUnfolder()
            .unfoldGoal(
                trace.restoreGoal(trace.getParent(entry), context.getTable(edge.target())),
                context.getSteps(edge.target()),
                SearchContext.findEdgeIndex(edge),
                source,
                results);
    GoalIndex<int[]> index = new GoalIndex<>(source);
    results.forEach(result -> index.appendGoal(result, result));
    return index.containsGoal(trace.restoreGoal(entry, source), context.getContainment());
  }

  /** Returns the last edge, in the new graph, of an entry that is not lost. */
  private CompiledGraph.Edge getEdge(int entry) {
    CompiledGraph.Edge edge = diff.findSuccessor(trace.getEdgeIndex(entry));
    return edge != null
        ? edge
        : Objects.requireNonNull(diff.findReplacement(trace.getEdgeIndex(entry)));
  }

  /** Returns the peers at which a path of the trace ends that no longer gives its goal. */
  BitSet getPeersWithLosses() {
    return peersWithLosses;
  }

  List<CompiledGraph.Edge> getAddedEdges() {
    return diff.getAddedEdges();
  }

  /** Returns the kept rewritings at {@code node}, and a superseded one with the shortest path. */
  List<Rewriting> restoreRewritings(CompiledGraph.Node node) {
    List<Rewriting> rewritings = new ArrayList<>();
    for (int entry = firstEntries[node.getIndex()];
        entry != SearchTrace.NONE;
        entry = nextEntries[entry]) {
      rewritings.add(restoreRewriting(entry, node));
    }
    return rewritings;
  }

  /** Returns the builder that starts with the entries that are not lost. */
  TraceBuilder getSuccessor() {
    return successor;
  }

  /** Gives the entries at {@code node} their flags in {@link #getSuccessor}. */
  void copyFlags(CompiledGraph.Node node) {
    for (int entry = firstEntries[node.getIndex()];
        entry != SearchTrace.NONE;
        entry = nextEntries[entry]) {
      successor.addFlags(entry, trace.getFlags(entry));
    }
  }

  /** Returns whether {@code rewriting} was restored, and so was expanded by the earlier search. */
  boolean isRestored(Rewriting rewriting) {
    return rewriting.getTraceEntry() < restored.length;
  }

  private Rewriting restoreRewriting(int entry, CompiledGraph.Node node) {
    Rewriting rewriting = restored[entry];
    if (rewriting != null) {
      return rewriting;
    }
    FeatureTable table = context.getTable(node);
    int[] goal = trace.restoreGoal(entry, table);
    if (trace.getParent(entry) == SearchTrace.NONE) {
      rewriting = new Rewriting(table, goal, node, null, null);
    } else {
      CompiledGraph.Edge edge = getEdge(entry);
      rewriting =
          new Rewriting(
              table, goal, node, restoreRewriting(trace.getParent(entry), edge.target()), edge);
    }
    if (!trace.isKept(entry) || rewriting.getParent() == null) {
      rewriting.markSuperseded();
    }
    rewriting.setTraceEntry(entry);
    restored[entry] = rewriting;
    return rewriting;
  }
}
