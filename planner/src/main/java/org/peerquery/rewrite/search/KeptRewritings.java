package org.peerquery.rewrite.search;

import java.util.Objects;
import org.peerquery.rewrite.feature.FeatureContainment;
import org.peerquery.rewrite.feature.FeatureGoal;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalIndex;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.graph.CompiledGraph;

/** The rewritings of one search that no other at their node contains. Used by one thread. */
final class KeptRewritings {
  private final FeatureContainment containment; private final @Nullable FeatureTable[] featuresByPeer;
  private final List<@Nullable GoalIndex<Rewriting>> indexesByNode;

  KeptRewritings(CompiledGraph graph, FeatureContainment containment) { featuresByPeer = new FeatureTable[graph.getPeerCount()];
    this.containment = containment;
    indexesByNode =
        new ArrayList<>(Collections.<@Nullable GoalIndex<Rewriting>>nCopies(graph.getNodeCount(), null));
  }

  FeatureTable getFeatures(int peerIndex) {
    FeatureTable table = featuresByPeer[peerIndex];
    if (table == null) {
      table = new FeatureTable();
      featuresByPeer[peerIndex] = table;
    }
    return table;
  }

  /** Returns a view of the rewritings at {@code node}. */
  List<Rewriting> getRewritings(CompiledGraph.Node node) {
    GoalIndex<Rewriting> index = indexesByNode.get(node.getIndex());
    return index == null ? List.of() : index;
  }

  boolean containsGoal(CompiledGraph.Node node, FeatureGoal goal) {
    GoalIndex<Rewriting> index = indexesByNode.get(node.getIndex());
    if (index == null) {
      index = new GoalIndex<>(containment);
      indexesByNode.set(node.getIndex(), index);
    }
    return index.containsGoal(goal);
  }

  /**
   * Adds a goal that {@link #containsGoal} has just not found, and supersedes those it contains.
   */
  void addRewriting(Rewriting added) {
    Objects.requireNonNull(indexesByNode.get(added.getNode().getIndex()))
        .addGoal(added.getGoal(), added, Rewriting::markSuperseded);
  }
}
