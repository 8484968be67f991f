package org.peerquery.rewrite;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.model.MappingPath;

/** A goal that one search reached at a peer, and the path that led there. */
final class Rewriting {
  private final GoalNode node;
  private final int peerIndex;
  private final MappingPath path;
  private final int depth;
  private final long nodeId;
  private final long priority;
  private @Nullable Goal goal;
  private boolean superseded;

  Rewriting(
      GoalNode node,
      @Nullable Goal goal,
      int peerIndex,
      MappingPath path,
      @Nullable Rewriting parent) {
    this.node = node;
    this.goal = goal;
    this.peerIndex = peerIndex;
    this.path = path;
    depth = parent == null ? 0 : parent.depth + 1;
    nodeId = node.getId();
    GoalMeasures measures = node.getMeasures();
    priority =
        (long) measures.lostColumnCount() << 48
            | (long) measures.filterCount() << 36
            | (long) depth << 16
            | peerIndex;
  }

  GoalNode getNode() {
    return node;
  }

  long getNodeId() {
    return nodeId;
  }

  /** Orders by lost columns, then filters, then path length, so the most general goal is first. */
  long getPriority() {
    return priority;
  }

  int getPeerIndex() {
    return peerIndex;
  }

  MappingPath getPath() {
    return path;
  }

  int getDepth() {
    return depth;
  }

  /** Returns whether a later goal at the same peer contains this one. */
  boolean isSuperseded() {
    return superseded;
  }

  Goal getGoal() {
    if (goal == null) {
      goal = node.decodeGoal();
    }
    return goal;
  }

  boolean containsRewriting(Rewriting other, int keptCount, Workspace workspace) {
    return node.equals(other.node)
        || node.containsNode(
            other.node, keptCount, () -> workspace.containsGoal(getGoal(), other.getGoal()));
  }

  void markSuperseded() {
    superseded = true;
  }
}
