package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.EdgeDiff;

/**
 * The entries of a {@link SearchTrace} whose paths also exist in another graph version. It restores
 * their rewritings on demand. Used by one thread.
 */
final class TraceReplay {
  private final SearchTrace trace;
  private final CompiledGraph graph;
  private final EdgeDiff diff;
  private final SearchContext context;
  private final BitSet lostEntries = new BitSet();
  private final BitSet peersWithLosses = new BitSet();
  private final @Nullable Rewriting[] restored;

  // For each node, a linked list of its entries that are more than ancestors.
  private final int[] lastEntries;
  private final int[] previousEntries;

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
    restored = new Rewriting[trace.getSize()];
    previousEntries = new int[trace.getSize()];
    lastEntries = new int[graph.getNodeCount()];
    Arrays.fill(lastEntries, SearchTrace.NONE);
    for (int entry = 0; entry < trace.getSize(); entry++) {
      if (trace.getParent(entry) != SearchTrace.NONE) {
        indexEntry(entry);
      } else if (!isRoot(entry, roots, askerIndex)) {
        lostEntries.set(entry);
        peersWithLosses.set(askerIndex);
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
                root -> Arrays.equals(root.getGoal(), trace.restoreGoal(entry, root.getTable())));
  }

  private void indexEntry(int entry) {
    CompiledGraph.Edge edge = diff.findSuccessor(trace.getEdgeIndex(entry));
    if (edge == null || lostEntries.get(trace.getParent(entry))) {
      lostEntries.set(entry);
      int peerIndex = graph.findPeerIndex(trace.getEdge(entry).source().getPeerName());
      if (peerIndex >= 0) {
        peersWithLosses.set(peerIndex);
      }
    } else if (trace.getFlags(entry) != 0) {
      previousEntries[entry] = lastEntries[edge.source().getIndex()];
      lastEntries[edge.source().getIndex()] = entry;
    }
  }

  /** Returns the peers at which a path of the trace ends that no longer exists. */
  BitSet getPeersWithLosses() {
    return peersWithLosses;
  }

  List<CompiledGraph.Edge> getAddedEdges() {
    return diff.getAddedEdges();
  }

  /** Returns the kept rewritings at {@code node}, and a superseded one with the shortest path. */
  List<Rewriting> restoreRewritings(CompiledGraph.Node node) {
    List<Rewriting> rewritings = new ArrayList<>();
    for (int entry = lastEntries[node.getIndex()];
        entry != SearchTrace.NONE;
        entry = previousEntries[entry]) {
      rewritings.add(restoreRewriting(entry, node));
    }
    return rewritings.reversed();
  }

  /** Returns a trace that starts with all entries, at their indexes and without their flags. */
  SearchTrace createSuccessor() {
    SearchTrace successor = new SearchTrace(graph, trace.getSize() + graph.getNodeCount());
    for (int entry = 0; entry < trace.getSize(); entry++) {
      CompiledGraph.Edge edge =
          trace.getParent(entry) == SearchTrace.NONE
              ? null
              : diff.findSuccessor(trace.getEdgeIndex(entry));
      // An entry without an edge gets no flag again, so nothing reads its node.
      successor.copyEntry(trace, entry, edge == null ? SearchTrace.NONE : edge.index());
    }
    return successor;
  }

  /** Gives the entries at {@code node} their flags in the result of {@link #createSuccessor}. */
  void copyFlags(CompiledGraph.Node node, SearchTrace successor) {
    for (int entry = lastEntries[node.getIndex()];
        entry != SearchTrace.NONE;
        entry = previousEntries[entry]) {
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
      CompiledGraph.Edge edge =
          Objects.requireNonNull(diff.findSuccessor(trace.getEdgeIndex(entry)));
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
