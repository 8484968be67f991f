package org.peerquery.rewrite.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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
  private final BitSet lostEntries;

  /** By peer, the {@link Rewriting#getStepBits} of its lost goals. */
  private final int[] lostStepBits;

  private final Map<Integer, Rewriting> restored = new HashMap<>();

  /** By node, one more than its index in the trace's graph, or 0 if it has no entry to restore. */
  private final int[] earlierNodes;

  private final List<Rewriting> roots;
  private final CompiledGraph.Node rootNode;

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
    this.roots = roots;
    rootNode = graph.getNodes(askerIndex).getFirst();
    lostStepBits = new int[graph.getPeerCount()];
    earlierNodes = new int[graph.getNodeCount()];
    lostEntries =
        trace.findLostEntries(
            entry -> {
              int parent = trace.getParent(entry);
              return (trace.getParent(parent) != SearchTrace.NONE || keepsRoot(parent))
                  && keepsStep(entry);
            });
    peersWithLosses.set(askerIndex);
    for (int node = 0; node < trace.getGraph().getNodeCount(); node++) {
      for (int entry = trace.getFirstEntry(node); entry < trace.getFirstEntry(node + 1); entry++) {
        copyEntry(entry, node);
      }
    }
  }

  /** A factor id has its meaning only at the same instance of the peer. */
  @SuppressWarnings("ReferenceEquality")
  private boolean keepsRoot(int entry) {
    int askerIndex = rootNode.getPeerIndex();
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

  private boolean keepsStep(int entry) {
    if (diff.findSuccessor(trace.getEdgeIndex(entry)) != null) {
      return true;
    }
    CompiledGraph.Edge replacement = diff.findReplacement(trace.getEdgeIndex(entry));
    return replacement != null && givesGoal(replacement, entry);
  }

  private void copyEntry(int entry, int earlierNode) {
    if (trace.getParent(entry) == SearchTrace.NONE) {
      successor.clearFlags(entry);
      successor.locateEntry(entry, null, rootNode);
      lostStepBits[rootNode.getPeerIndex()] |= keepsRoot(entry) ? 0 : trace.getStepBits(entry);
    } else if (lostEntries.get(entry)) {
      successor.clearFlags(entry);
      int peerIndex = graph.findPeerIndex(trace.getEdge(entry).source().getPeerName());
      if (peerIndex >= 0) {
        peersWithLosses.set(peerIndex);
        lostStepBits[peerIndex] |= trace.isKept(entry) ? trace.getStepBits(entry) : 0;
      }
    } else {
      CompiledGraph.Edge edge = getEdge(entry);
      successor.locateEntry(entry, edge, edge.source());
      earlierNodes[edge.source().getIndex()] = earlierNode + 1;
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

  int getLostStepBits(int peerIndex) {
    return lostStepBits[peerIndex];
  }

  /** Returns the builder that starts with the entries that are not lost. */
  TraceBuilder getSuccessor() {
    return successor;
  }

  /** Removes the flags of the entries at {@code node} from {@link #getSuccessor}. */
  void clearFlags(CompiledGraph.Node node) {
    listEntries(node).forEach(successor::clearFlags);
  }

  /** Returns the kept rewritings at {@code node}, and a superseded one with the shortest path. */
  List<Rewriting> restoreRewritings(CompiledGraph.Node node) {
    return listEntries(node).mapToObj(this::restoreRewriting).toList();
  }

  /**
   * Returns the kept rewritings whose steps over {@code edge} are among {@code stepBits}. A step
   * back to a goal's parent can have been omitted, and then has no bit. It is included unless that
   * parent is kept, and so contains its results.
   */
  List<Rewriting> restoreParents(CompiledGraph.Edge edge, int stepBits) {
    return listEntries(edge.target())
        .filter(
            entry ->
                trace.isKept(entry)
                    && ((Rewriting.hashStep(trace.getTag(entry), edge) & stepBits) != 0
                        || (getEdge(entry).target().equals(edge.source())
                            && !trace.isKept(trace.getParent(entry)))))
        .mapToObj(this::restoreRewriting)
        .toList();
  }

  /** Lists the entries that are more than ancestors. */
  private IntStream listEntries(CompiledGraph.Node node) {
    int nextNode = earlierNodes[node.getIndex()];
    return IntStream.range(
            trace.getFirstEntry(Math.max(0, nextNode - 1)), trace.getFirstEntry(nextNode))
        .filter(
            entry ->
                trace.getFlags(entry) != 0
                    && trace.getParent(entry) != SearchTrace.NONE
                    && !lostEntries.get(entry));
  }

  /** Returns null for a root goal. */
  @Nullable Rewriting restoreParent(int entry) {
    int parent = trace.getParent(entry);
    return parent == SearchTrace.NONE ? null : restoreRewriting(parent, getEdge(entry).target());
  }

  private Rewriting restoreRewriting(int entry) {
    return restoreRewriting(entry, getEdge(entry).source());
  }

  private Rewriting restoreRewriting(int entry, CompiledGraph.Node node) {
    return restored.computeIfAbsent(
        entry,
        _ ->
            new Rewriting(
                this,
                trace,
                entry,
                context.getTable(node),
                node,
                trace.getParent(entry) == SearchTrace.NONE ? null : getEdge(entry)));
  }
}
