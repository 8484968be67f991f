package org.peerquery.rewrite;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.MappingPath;
import org.peerquery.record.RecordBody;
import org.peerquery.record.RecordPlan;

/**
 * Makes the plan of a root goal without a search. The plan of its strict columns alone, the <i>core
 * plan</i>, has the same members, and screens them. The few that may match get their goals from the
 * search of a wider goal. Thread-safe.
 */
final class ProjectedPlan {
  /** The filters of a request, and those of them that the core plan has the columns for. */
  private record Filters(List<Selection.Filter> own, List<Selection.Filter> core) {}

  private final KeptSearch search;
  private final List<Integer> coreColumns;
  private final KeptSearch coreSearch;

  /** All members are screened with one list. */
  private volatile Filters lastFilters = new Filters(List.of(), List.of());

  private ProjectedPlan(KeptSearch search, KeptSearch coreSearch, List<Integer> coreColumns) {
    this.coreSearch = coreSearch;
    this.search = search;
    this.coreColumns = coreColumns;
  }

  /**
   * @param search a result of {@link KeptSearch#selectColumns}
   * @param coreColumns for each column of {@code core}, that of the root goal
   */
  static GoalPlanner.Result createPlan(
      KeptSearch search, GoalPlanner.Result core, List<Integer> coreColumns) {
    ProjectedPlan plan =
        new ProjectedPlan(search, Objects.requireNonNull(core.search()), coreColumns);
    List<PeerSubquery> subqueries = new ArrayList<>(core.plan().subqueries().size());
    for (PeerSubquery subquery : core.plan().subqueries()) {
      Member member = plan.new Member(search.getTrace().getGraph().getPeerIndex(subquery.peer()));
      subqueries.add(
          new PeerSubquery(subquery.peer(), member, member.getPaths(), subquery.getWitnessPath()));
    }
    return new GoalPlanner.Result(
        new GoalPlan(
            List.copyOf(subqueries),
            List.of(),
            List.of(),
            List.of(),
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

  /** The subquery of one member, which is created when the core plan first fails to exclude it. */
  private final class Member implements RecordBody {
    private final int peerIndex;
    private volatile @Nullable LazySubquery body;

    Member(int peerIndex) {
      this.peerIndex = peerIndex;
    }

    private synchronized LazySubquery getBody() {
      LazySubquery known = body;
      if (known == null) {
        known = new LazySubquery(search, peerIndex, null);
        body = known;
      }
      return known;
    }

    List<MappingPath> getPaths() {
      return new AbstractList<>() {
        @Override
        public MappingPath get(int index) {
          return getBody().getPaths().get(index);
        }

        @Override
        public int size() {
          return getBody().getPaths().size();
        }
      };
    }

    @Override
    public EncodedSubquery getEncoding() {
      return getBody().getEncoding();
    }

    @Override
    public boolean isAssembled() {
      LazySubquery known = body;
      return known != null && known.isAssembled();
    }

    @Override
    public @Nullable RecordPlan findRecordPlan() {
      return getBody().findRecordPlan();
    }

    @Override
    public boolean excludesFilters(
        long fingerprint, List<Selection.Filter> filters, OutputSources.SourceTest test) {
      // The core plan's goals take no part, since no answer would report a limit that they meet.
      return fingerprint == search.getTrace().getGraph().getPeer(peerIndex).getLayoutFingerprint()
          && coreSearch.excludesFilters(peerIndex, listCoreFilters(filters), test);
    }
  }
}
