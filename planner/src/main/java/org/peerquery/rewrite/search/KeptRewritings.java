package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.CompiledGraph;

/** The rewritings of one search that no other at their node contains. Used by one thread. */
final class KeptRewritings {
  private final FactorContainment containment;
  private final List<@Nullable List<Rewriting>> rewritingsByNode;

  KeptRewritings(int nodeCount, FactorContainment containment) {
    this.containment = containment;
    rewritingsByNode =
        new ArrayList<>(Collections.<@Nullable List<Rewriting>>nCopies(nodeCount, null));
  }

  List<Rewriting> getRewritings(CompiledGraph.Node node) {
    List<Rewriting> rewritings = rewritingsByNode.get(node.getIndex());
    return rewritings == null ? List.of() : rewritings;
  }

  boolean containsGoal(CompiledGraph.Node node, FactoredGoal goal) {
    List<Rewriting> rewritings = rewritingsByNode.get(node.getIndex());
    for (int index = 0; rewritings != null && index < rewritings.size(); index++) {
      if (containment.containsGoal(rewritings.get(index).getGoal(), goal)) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code added}, and marks and removes the rewritings that it contains. */
  void addRewriting(Rewriting added) {
    List<Rewriting> rewritings = rewritingsByNode.get(added.getNode().getIndex());
    if (rewritings == null) {
      rewritings = new ArrayList<>(4);
      rewritingsByNode.set(added.getNode().getIndex(), rewritings);
    }
    for (int index = rewritings.size() - 1; index >= 0; index--) {
      if (containment.containsGoal(added.getGoal(), rewritings.get(index).getGoal())) {
        rewritings.remove(index).markSuperseded();
      }
    }
    rewritings.add(added);
  }
}
