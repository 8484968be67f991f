package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;

/**
 * Makes the plan of a root goal without a search. The plan of its strict columns alone, the <i>core
 * plan</i>, has the same members, and screens them. The few that may match get their goals from the
 * search of a wider goal. Thread-safe.
 */
final class ProjectedPlan implements LazySubquery.Screen {
  /** The filters of a request, and those of them that the core plan has the columns for. */
  private record Filters(List<Selection.Filter> own, List<Selection.Filter> core) {}

  private final List<Integer> coreColumns;
  private final KeptSearch coreSearch;

  /** All members are screened with one list. */
  private volatile Filters lastFilters = new Filters(List.of(), List.of());

  private ProjectedPlan(KeptSearch coreSearch, List<Integer> coreColumns) {
    this.coreSearch = coreSearch;
    this.coreColumns = coreColumns;
  }

  /**
   * @param search a result of {@link KeptSearch#selectColumns}
   * @param coreColumns for each column of {@code core}, that of the root goal
   * @param gaps the result of {@link KeptSearch#findLayoutGaps}
   */
  static GoalPlanner.Result createPlan(
      KeptSearch search, GoalPlanner.Result core, List<Integer> coreColumns, PlanGaps gaps) {
    ProjectedPlan plan = new ProjectedPlan(Objects.requireNonNull(core.search()), coreColumns);
    List<PeerSubquery> subqueries = new ArrayList<>(core.plan().subqueries().size());
    for (PeerSubquery subquery : core.plan().subqueries()) {
      int peerIndex = search.getTrace().getGraph().getPeerIndex(subquery.peer());
      LazySubquery body = new LazySubquery(search, plan, peerIndex, null);
      subqueries.add(
          new PeerSubquery(subquery.peer(), body, body.getPaths(), subquery.getWitnessPath()));
    }
    return new GoalPlanner.Result(
        new GoalPlan(
            List.copyOf(subqueries),
            List.of(),
            gaps.listUnplannedPeers(),
            gaps.listWarnings(List.of(), /* timedOut= */ false),
            new GoalPlan.Statistics(0, 0),
            List.of(),
            search.getLateLimitedPeers()),
        core.stops(),
        /* timedOut= */ false,
        search);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the domains would cost more than it saves.
  private List<Selection.Filter> listCoreFilters(List<Selection.Filter> filters) {
    Filters known = lastFilters;
    if (known.own() != filters) {
      known =
          new Filters(
              filters,
              filters.stream()
                  .filter(filter -> coreColumns.contains(filter.column()))
                  .map(
                      filter ->
                          new Selection.Filter(
                              coreColumns.indexOf(filter.column()), filter.domain()))
                  .toList());
      lastFilters = known;
    }
    return known.core();
  }

  /** Only the core plan's sources take part, since no answer would report a limit of its goals. */
  @Override
  public boolean excludesFilters(
      int peerIndex, List<Selection.Filter> filters, OutputSources.SourceTest test) {
    return coreSearch.excludesFilters(peerIndex, listCoreFilters(filters), test);
  }
}
