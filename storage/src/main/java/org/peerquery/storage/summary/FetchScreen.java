package org.peerquery.storage.summary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.SortKey;
import org.peerquery.record.FetchAnalysis;
import org.peerquery.record.FilterDefinition;
import org.peerquery.record.RecordColumns;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.storage.bulk.DamagedFileException;

/**
 * Tests one record fetch against the requested filters of its snapshot, and names those that it
 * lacks. Used by one thread.
 */
public final class FetchScreen {
  private final RequestScreen request;
  private final DataSummary summary;
  private final RecordPlan plan;
  private final RecordFetch fetch;
  private final List<FetchAnalysis.Requirement> requirements;
  private final List<FilterDefinition> missingValueFilters = new ArrayList<>(0);
  private final List<FilterDefinition> missingDateFilters = new ArrayList<>(0);

  /** {@code fetch} is one of {@code plan}, which must be for the layout of {@code summary}. */
  public FetchScreen(
      RequestScreen request, DataSummary summary, RecordPlan plan, RecordFetch fetch) {
    this.request = request;
    this.summary = summary;
    this.plan = plan;
    this.fetch = fetch;
    requirements = FetchAnalysis.listRequirements(fetch, request.createTest(null));
  }

  /** Returns true only if the fetch has no record. */
  public boolean excludesFetch() {
    return findSpan(this::testValueFilter) == DateSpan.EMPTY
        || (summary.hasSpellings() && requirements.stream().anyMatch(this::excludesWords));
  }

  /**
   * Returns a page without rows whose cutoff bounds the values of {@code key} in the rows of the
   * fetch that pass {@code filters}. Its {@code hasMore} is false only if there are none. Returns
   * null if the filters give no bound.
   */
  public @Nullable SubqueryResult boundValues(SortKey key, List<Selection.Filter> filters) {
    List<FetchAnalysis.CellOrigin> origins = FetchAnalysis.listOrigins(plan, fetch, key.column());
    if (origins == null) {
      return null;
    }
    Domain domain = null;
    for (Selection.Filter filter : filters) {
      domain = filter.column() == key.column() ? filter.domain() : domain;
    }
    boolean isDescending = key.descending();
    Domain values = domain == null ? Domain.VALUES : domain;
    Object first = null;
    boolean isKnown = true;
    for (FetchAnalysis.CellOrigin origin : origins) {
      int missingCount = missingDateFilters.size();
      int span = findSpan((columns, probe) -> findDatedSpan(columns, probe, origin.columns()));
      if (span == DateSpan.EMPTY) {
        return summary.getEmptyResult();
      }
      DateBounds bounds = findBounds(origin, values);
      if (bounds == null || missingDateFilters.size() > missingCount) {
        isKnown = false;
      } else {
        try {
          Object bound = bounds.findBound(span, values, isDescending);
          first = RowOrder.compareCells(bound, first, isDescending) < 0 ? bound : first;
        } catch (DamagedFileException _) {
          isKnown = false;
        }
      }
    }
    if (!isKnown) {
      return null;
    }
    return first == null && domain != null
        ? summary.getEmptyResult()
        : SubqueryResult.ofCutoff(new SubqueryResult.Cutoff(first), summary.getStateId());
  }

  /** Lists the filters that {@link #excludesFetch} has lacked. */
  public List<FilterDefinition> listMissingValueFilters() {
    return missingValueFilters;
  }

  /** Lists the filters that {@link #boundValues} has lacked. */
  public List<FilterDefinition> listMissingDateFilters() {
    return missingDateFilters;
  }

  /** Returns the span that all requirements leave, given that of each by {@code spanFinder}. */
  private int findSpan(ToIntBiFunction<RecordColumns, DomainProbe> spanFinder) {
    int span = DateSpan.ALL;
    for (int index = 0; index < requirements.size() && span != DateSpan.EMPTY; index++) {
      int required =
          switch (requirements.get(index)) {
            case FetchAnalysis.WordRequirement _ -> DateSpan.ALL;
            case FetchAnalysis.TupleRequirement(RecordColumns columns, List<Object> values) ->
                spanFinder.applyAsInt(columns, new DomainProbe(values));
            case FetchAnalysis.DomainRequirement(List<RecordColumns> choices, Domain domain) -> {
              DomainProbe probe = request.getProbe(domain);
              int union = probe.isApplicable() ? DateSpan.EMPTY : DateSpan.ALL;
              for (RecordColumns columns :
                  probe.isApplicable() ? choices : List.<RecordColumns>of()) {
                union = DateSpan.uniteSpans(union, spanFinder.applyAsInt(columns, probe));
              }
              yield union;
            }
          };
      span = DateSpan.intersectSpans(span, required);
    }
    return span;
  }

  private int testValueFilter(RecordColumns columns, DomainProbe probe) {
    if (columns.isNarrowerThanColumn()) {
      if (summary.findFilter(columns.getValueFilter()) instanceof BloomFilter filter) {
        return probe.isExcludedBy(filter, summary.hasSpellings()) ? DateSpan.EMPTY : DateSpan.ALL;
      }
      missingValueFilters.add(columns.getValueFilter());
    }
    return DateSpan.ALL;
  }

  private boolean excludesWords(FetchAnalysis.Requirement requirement) {
    if (requirement instanceof FetchAnalysis.WordRequirement(RecordColumns columns, var words)) {
      if (summary.findFilter(columns.getWordPairFilter()) instanceof BloomFilter filter) {
        return WordPairs.excludesWords(filter, words);
      }
      missingValueFilters.add(columns.getWordPairFilter());
    }
    return false;
  }

  private int findDatedSpan(RecordColumns columns, DomainProbe probe, RecordColumns dates) {
    FilterDefinition definition = columns.getDatedFilter(dates);
    if (summary.findFilter(definition) instanceof DatedValues filter) {
      return probe.findSpan(filter, summary.hasSpellings());
    }
    missingDateFilters.add(definition);
    return DateSpan.ALL;
  }

  private @Nullable DateBounds findBounds(FetchAnalysis.CellOrigin origin, Domain domain) {
    FilterDefinition definition = origin.columns().getDateList();
    if (summary.findFilter(definition) instanceof DateList list) {
      return list.findBounds(origin.conversion(), domain.findRequiredPeriod() != null);
    }
    missingDateFilters.add(definition);
    return null;
  }
}
