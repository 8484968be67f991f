package org.peerquery.execute;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;

/** The peers that could contribute a row to a plan. Immutable. */
public final class Coverage {
  private final List<String> peers;

  private Coverage(List<String> peers) {
    this.peers = Collections.unmodifiableList(peers);
  }

  public static Coverage collectCoverage(QueryPlan plan) {
    Collection<GoalPlan> goalPlans = plan.goalPlans().values();
    if (goalPlans.size() == 1 && goalPlans.iterator().next().unplanned().isEmpty()) {
      return new Coverage(listPeers(goalPlans.iterator().next()));
    }
    List<String> names = new ArrayList<>();
    for (GoalPlan goalPlan : goalPlans) {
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

  /** Returns a view of the peer of each subquery, which is sorted. */
  public static List<String> listPeers(GoalPlan plan) {
    return new SubqueryPeers(plan.subqueries());
  }

  private static final class SubqueryPeers extends AbstractList<String> implements RandomAccess {
    private final List<PeerSubquery> subqueries;

    SubqueryPeers(List<PeerSubquery> subqueries) {
      this.subqueries = subqueries;
    }

    @Override
    public String get(int index) {
      return subqueries.get(index).peer();
    }

    @Override
    public int size() {
      return subqueries.size();
    }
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
