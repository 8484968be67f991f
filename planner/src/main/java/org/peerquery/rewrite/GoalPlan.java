package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.peerquery.logic.Goal;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;

/**
 * The rewriting of one root goal under one graph version. Paths start at the root goal's peer. The
 * planner returns the same instance while it stays cached, so callers can cache by its identity.
 *
 * @param subqueries at most one for each peer, ordered by peer name
 * @param derivations further rows of the root goal, from network-scoped mappings; their components
 *     can lead back to this root goal, which makes the plan recursive
 * @param unplanned peers whose rows may be missing even if all subqueries succeed; a peer can also
 *     have a subquery
 * @param codeGoals further rows of the root goal, which follow from the layouts without a subquery
 * @param lateLimitedPeers a view of the peers whose subquery met a limit when it was first used,
 *     and may lack rows; read it after the subqueries have run
 */
public record GoalPlan(
    List<PeerSubquery> subqueries,
    List<Derivation> derivations,
    List<UnplannedPeer> unplanned,
    List<String> warnings,
    Statistics statistics,
    List<CodeGoal> codeGoals,
    Set<String> lateLimitedPeers) {
  public GoalPlan(
      List<PeerSubquery> subqueries,
      List<Derivation> derivations,
      List<UnplannedPeer> unplanned,
      List<String> warnings,
      Statistics statistics) {
    this(subqueries, derivations, unplanned, warnings, statistics, List.of());
  }

  public GoalPlan(
      List<PeerSubquery> subqueries,
      List<Derivation> derivations,
      List<UnplannedPeer> unplanned,
      List<String> warnings,
      Statistics statistics,
      List<CodeGoal> codeGoals) {
    this(subqueries, derivations, unplanned, warnings, statistics, codeGoals, Set.of());
  }

  /** A rewriting of the root goal that requires only code tables of {@code peer}. */
  public record CodeGoal(String peer, Goal goal) {}

  /** Returns {@link #unplanned}, and the {@link #lateLimitedPeers} so far that it lacks. */
  public List<UnplannedPeer> listAllUnplannedPeers() {
    List<UnplannedPeer> peers = new ArrayList<>(unplanned);
    for (PeerSubquery subquery : subqueries) {
      if (lateLimitedPeers.contains(subquery.peer())
          && unplanned.stream().noneMatch(each -> each.peer().equals(subquery.peer()))) {
        peers.add(
            new UnplannedPeer(
                subquery.peer(), subquery.getWitnessPath(), UnreachedReason.REWRITING_LIMIT));
      }
    }
    return peers;
  }

  /** Returns whether no peer can supply a row. */
  public boolean isEmpty() {
    return subqueries.isEmpty()
        && derivations.isEmpty()
        && unplanned.isEmpty()
        && codeGoals.isEmpty();
  }

  /** A join at the peer where {@code path} ends, whose columns are those of the root goal. */
  public record Derivation(MappingPath path, JoinPlan join) {}

  public record UnplannedPeer(String peer, MappingPath path, UnreachedReason reason) {}

  /** The rewritings that were made, and how many of them containment pruned. */
  public record Statistics(int rewritingCount, int prunedCount) {}
}
