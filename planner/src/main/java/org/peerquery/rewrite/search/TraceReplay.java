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
 * a goal on demand, by unfolding along its path. Used by one thread at a time.
 */
public final class TraceReplay {
  /**
   * A path no longer yields its goal, because a limit on work has given a memo another value, or it
   * yields two goals with that hash.
   */
  public static final class MismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final SearchTrace trace;
  private final EdgeDiff diff;
  private final List<Rewriting> roots;
  private final SearchContext context;
  private final BitSet lostEntries = new BitSet();
  private final BitSet peersWithLosses = new BitSet();
  private final @Nullable Rewriting[] restored;

  // For each node, a linked list of its entries that are more than ancestors.
  private final int[] lastEntries;
  private final int[] previousEntries;

  TraceReplay(
      SearchTrace trace,
      CompiledGraph graph,
      List<Rewriting> roots,
      int askerIndex,
      SearchContext context) {
    this.trace = trace;
    this.roots = roots;
    this.context = context;
    diff = graph.compareEdges(trace.getEdges());
    restored = new Rewriting[trace.getSize()];
    previousEntries = new int[trace.getSize()];
    lastEntries = new int[graph.getNodeCount()];
    Arrays.fill(lastEntries, SearchTrace.NONE);
    for (int entry = 0; entry < trace.getSize(); entry++) {
      if (trace.getParent(entry) != SearchTrace.NONE) {
        indexEntry(entry, graph);
      } else if (findRoots(entry, null).isEmpty()) {
        lostEntries.set(entry);
        peersWithLosses.set(askerIndex);
      }
    }
  }

  private void indexEntry(int entry, CompiledGraph graph) {
    CompiledGraph.Edge edge = diff.findSuccessor(trace.getEdgeIndex(entry));
    if (edge == null || lostEntries.get(trace.getParent(entry))) {
      lostEntries.set(entry);
      String peer = trace.getEdges().get(trace.getEdgeIndex(entry)).source().getPeerName();
      int peerIndex = graph.findPeerIndex(peer);
      if (peerIndex >= 0) {
        peersWithLosses.set(peerIndex);
      }
    } else if (trace.getState(entry) != SearchTrace.ANCESTOR) {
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

  boolean hasEntries(CompiledGraph.Node node) {
    return lastEntries[node.getIndex()] != SearchTrace.NONE;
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

  /**
   * Fills the empty {@code successor} with all entries, at their indexes. The lost ones and those
   * at {@code changedPeers} become ancestors.
   */
  void copyEntries(SearchTrace successor, BitSet changedPeers) {
    for (int entry = 0; entry < trace.getSize(); entry++) {
      int parent = trace.getParent(entry);
      CompiledGraph.Edge edge =
          parent == SearchTrace.NONE || lostEntries.get(entry)
              ? null
              : diff.findSuccessor(trace.getEdgeIndex(entry));
      successor.addEntry(
          parent, edge == null ? SearchTrace.NONE : edge.index(), trace.getGoalHash(entry));
      if (edge != null && !changedPeers.get(edge.source().getPeerIndex())) {
        successor.setState(entry, trace.getState(entry));
      }
    }
  }

  private Rewriting restoreRewriting(int entry, CompiledGraph.Node node) {
    Rewriting rewriting = restored[entry];
    if (rewriting != null) {
      return rewriting;
    }
    if (trace.getParent(entry) == SearchTrace.NONE) {
      int[] goal = requireOneGoal(findRoots(entry, node).stream().map(Rewriting::getGoal).toList());
      FeatureTable table = context.getSpace().getTable(node);
      synchronized (table) {
        rewriting = new Rewriting(table, goal, node, null, null);
      }
    } else {
      CompiledGraph.Edge edge =
          Objects.requireNonNull(diff.findSuccessor(trace.getEdgeIndex(entry)));
      rewriting =
          unfoldRewriting(entry, restoreRewriting(trace.getParent(entry), edge.target()), edge);
    }
    if (trace.getState(entry) != SearchTrace.KEPT || rewriting.getParent() == null) {
      rewriting.markSuperseded();
    }
    rewriting.setTraceEntry(entry);
    restored[entry] = rewriting;
    return rewriting;
  }

  private Rewriting unfoldRewriting(int entry, Rewriting parent, CompiledGraph.Edge edge) {
    List<int[]> results = context.clearResults();
    context.unfoldGoal(parent.getGoal(), edge, results);
    FeatureTable table = context.getSpace().getTable(edge.source());
    synchronized (table) {
      List<int[]> matches = new ArrayList<>(1);
      for (int[] raw : results) {
        int[] goal = context.getContainment().minimizeGoal(table, raw);
        if (goal != null && table.computeHash(goal) == trace.getGoalHash(entry)) {
          matches.add(goal);
        }
      }
      return new Rewriting(table, requireOneGoal(matches), edge.source(), parent, edge);
    }
  }

  /** A hash that two different goals share identifies neither. */
  private static int[] requireOneGoal(List<int[]> matches) {
    if (matches.isEmpty()
        || !matches.stream().allMatch(goal -> Arrays.equals(goal, matches.getFirst()))) {
      throw new MismatchException();
    }
    return matches.getFirst();
  }

  /** A null {@code node} stands for any. */
  private List<Rewriting> findRoots(int entry, CompiledGraph.@Nullable Node node) {
    return roots.stream()
        .filter(root -> node == null || root.getNode().equals(node))
        .filter(root -> root.getTable().computeHash(root.getGoal()) == trace.getGoalHash(entry))
        .toList();
  }
}
