package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;

/**
 * The rewritings that one search has kept at each peer. One that a later rewriting contains stays
 * in its list, marked as superseded.
 */
final class KeptRewritings {
  private final List<List<Rewriting>> keptByPeer = new ArrayList<>();
  private final Workspace workspace;
  private int count;

  KeptRewritings(int peerCount, Workspace workspace) {
    this.workspace = workspace;
    for (int index = 0; index < peerCount; index++) {
      keptByPeer.add(new ArrayList<>(2));
    }
  }

  int getCount() {
    return count;
  }

  List<Rewriting> getRewritings(int peerIndex) {
    return keptByPeer.get(peerIndex);
  }

  /** Returns a new, modifiable list. */
  List<GoalNode> listNodes() {
    List<GoalNode> nodes = new ArrayList<>(count);
    for (List<Rewriting> rewritings : keptByPeer) {
      for (Rewriting rewriting : rewritings) {
        nodes.add(rewriting.getNode());
      }
    }
    return nodes;
  }

  boolean hasAnyNode(long[] nodeIds, int peerIndex) {
    List<Rewriting> kept = keptByPeer.get(peerIndex);
    for (int index = 0; index < kept.size(); index++) {
      for (long nodeId : nodeIds) {
        if (kept.get(index).getNodeId() == nodeId) {
          return true;
        }
      }
    }
    return false;
  }

  @Nullable Rewriting findContainer(Goal goal, int peerIndex) {
    for (Rewriting kept : keptByPeer.get(peerIndex)) {
      if (!kept.isSuperseded() && workspace.containsGoal(kept.getGoal(), goal)) {
        return kept;
      }
    }
    return null;
  }

  /** Uses the nodes' memos of containment. */
  @Nullable Rewriting findContainer(Rewriting rewriting) {
    List<Rewriting> candidates = keptByPeer.get(rewriting.getPeerIndex());
    for (Rewriting kept : candidates) {
      if (kept.getNode().equals(rewriting.getNode())
          || (!kept.isSuperseded()
              && kept.containsRewriting(rewriting, candidates.size(), workspace))) {
        return kept;
      }
    }
    return null;
  }

  /** Records in the memos that no kept rewriting contains {@code rewriting}. */
  void memoizeNotContained(Rewriting rewriting) {
    List<Rewriting> candidates = keptByPeer.get(rewriting.getPeerIndex());
    for (Rewriting kept : candidates) {
      if (!kept.isSuperseded()) {
        kept.getNode().containsNode(rewriting.getNode(), candidates.size(), () -> false);
      }
    }
  }

  void addRewriting(Rewriting rewriting) {
    List<Rewriting> kept = keptByPeer.get(rewriting.getPeerIndex());
    for (Rewriting earlier : kept) {
      if (!earlier.isSuperseded() && rewriting.containsRewriting(earlier, kept.size(), workspace)) {
        earlier.markSuperseded();
      }
    }
    kept.add(rewriting);
    count++;
  }
}
