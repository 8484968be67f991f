package org.peerquery.reach;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.rewrite.QueryPlan;

/**
 * Whose rows a query can return, whatever the members store. It names every member once.
 *
 * @param reached the members whose rows arrive, those that lose the fewest columns first
 * @param unplanned the members for which the plan is incomplete
 */
public record Reach(List<Group> reached, List<String> unplanned, List<Exclusion> excluded) {
  /** Members in whose rows the same result columns are NULL on every path. */
  public record Group(List<String> lostColumns, List<String> peers) {}

  /** Describes {@code plan}, whose first result columns have {@code columnNames}. */
  public static Reach describePlan(QueryPlan plan, List<String> columnNames) {
    SortedSet<String> unplanned = new TreeSet<>();
    plan.goalPlans()
        .values()
        .forEach(goalPlan -> goalPlan.unplanned().forEach(peer -> unplanned.add(peer.peer())));
    Map<String, BitSet> lostColumns = LostColumnFinder.findLostColumns(plan);
    plan.goalPlans().values().forEach(goalPlan -> unplanned.addAll(goalPlan.lateLimitedPeers()));
    // A plan can have further columns for the tests of a SEARCH.
    lostColumns.replaceAll((_, columns) -> columns.get(0, columnNames.size()));
    List<Group> groups = new ArrayList<>();
    lostColumns.keySet().stream()
        .filter(peer -> !unplanned.contains(peer))
        .sorted()
        .collect(Collectors.groupingBy(lostColumns::get))
        .forEach(
            (columns, peers) ->
                groups.add(new Group(columns.stream().mapToObj(columnNames::get).toList(), peers)));
    groups.sort(
        Comparator.comparingInt((Group group) -> group.lostColumns().size())
            .thenComparing(group -> group.peers().getFirst()));
    return new Reach(List.copyOf(groups), List.copyOf(unplanned), plan.exclusions().get());
  }
}
