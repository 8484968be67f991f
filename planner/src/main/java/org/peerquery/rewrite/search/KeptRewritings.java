package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;

/** The rewritings of one search that no other at their node contains. Used by one thread. */
final class KeptRewritings {
  private final FactorContainment containment;
  private final List<@Nullable GoalIndex<Rewriting>> indexesByNode;

  KeptRewritings(int nodeCount, FactorContainment containment) {
    this.containment = containment;
    indexesByNode =
        new ArrayList<>(Collections.<@Nullable GoalIndex<Rewriting>>nCopies(nodeCount, null));
  }

  /** Returns a view of the rewritings at {@code node}. */
  List<Rewriting> getRewritings(CompiledGraph.Node node) {
    GoalIndex<Rewriting> index = indexesByNode.get(node.getIndex());
    return index == null ? List.of() : index;
  }

  boolean containsGoal(CompiledGraph.Node node, FactoredGoal goal) {
    GoalIndex<Rewriting> index = indexesByNode.get(node.getIndex());
    return index != null && index.containsGoal(goal);
  }

  /**
   * Adds a goal that {@link #containsGoal} has just not found, and supersedes those it contains.
   */
  void addRewriting(Rewriting added) {
    GoalIndex<Rewriting> index = indexesByNode.get(added.getNode().getIndex());
    if (index == null) {
      index = new GoalIndex<>(containment);
      indexesByNode.set(added.getNode().getIndex(), index);
    }
    index.addGoal(added.getGoal(), added, Rewriting::markSuperseded);
  }
}
