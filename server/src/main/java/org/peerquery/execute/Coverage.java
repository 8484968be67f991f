package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;

/** The peers that could contribute a row to a plan. Immutable. */
public final class Coverage {
  private final List<String> peers;

  private Coverage(List<String> peers) {
    this.peers = Collections.unmodifiableList(peers);
  }

  public static Coverage collectCoverage(QueryPlan plan) {
    List<String> names = new ArrayList<>();
    for (GoalPlan goalPlan : plan.goalPlans().values()) {
      goalPlan.subqueries().forEach(subquery -> names.add(subquery.peer()));
      goalPlan.unplanned().forEach(peer -> names.add(peer.peer()));
    }
    // The subqueries of each goal are in order, so this only merges a few runs.
    names.sort(null);
    List<String> peers = new ArrayList<>();
    for (String name : names) {
      if (peers.isEmpty() || !peers.getLast().equals(name)) {
        peers.add(name);
      }
    }
    return new Coverage(peers);
  }

  /** Returns the names of the peers, sorted. */
  public List<String> getPeers() {
    return peers;
  }

  /** Returns the index of {@code peer} in {@link #getPeers}. */
  public int findPeerIndex(String peer) {
    return Collections.binarySearch(peers, peer);
  }
}
