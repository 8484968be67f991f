package org.peerquery.storage.summary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Preimages;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;

/**
 * Tests the filters of one request against the summaries of its peers. It converts and hashes their
 * values once for all peers. Used by one thread.
 */
@SuppressWarnings("IdentityHashMapUsage") // Hashing a domain would read all of its values.
public final class RequestScreen {
  /** The preimages of one domain. Hashing a term reads all of it, so instances are tried first. */
  private static final class PreimageMemo {
    final IdentityHashMap<Term, Preimages> byInstance = new IdentityHashMap<>(4);
    final Map<Term, Preimages> byValue = new HashMap<>();
  }

  private final List<Selection.Filter> filters;
  private final IdentityHashMap<Domain, DomainProbe> probes = new IdentityHashMap<>(4);
  private final IdentityHashMap<Domain, PreimageMemo> preimages = new IdentityHashMap<>(4);

  public RequestScreen(List<Selection.Filter> filters) {
    this.filters = filters;
  }

  /** Returns true only if {@code subquery} has no row that passes the filters. */
  public boolean excludesSubquery(PeerSubquery.Body subquery, DataSummary summary) {
    return subquery.excludesFilters(summary.getFingerprint(), filters, createTest(summary));
  }

  /**
   * Returns the fetches of {@code plan} for {@code planFilters}, without those that {@code summary}
   * excludes. See {@link RecordPlan#listFetches}.
   */
  public @Nullable List<RecordFetch> listFetches(
      RecordPlan plan, List<Selection.Filter> planFilters, @Nullable DataSummary summary) {
    // The filters of another layout are those of other columns.
    return summary == null || summary.getFingerprint() == plan.getLayoutFingerprint()
        ? plan.listFetches(planFilters, createTest(summary))
        : null;
  }

  OutputSources.SourceTest createTest(@Nullable DataSummary summary) {
    return new MemoizingTest() {
      @Override
      public boolean excludesDomain(int tableIndex, int column, Domain domain) {
        if (summary == null) {
          return false;
        }
        DomainProbe probe = getProbe(domain);
        if (!probe.isApplicable()) {
          return false;
        }
        long key = DataSummary.createKey(tableIndex, column);
        BloomFilter filter = summary.findFilter(key);
        if (filter == null) {
          summary.recordMissingFilter(key);
        }
        return filter != null && probe.isExcludedBy(filter, summary.hasSpellings());
      }
    };
  }

  /**
   * Returns filters that select the same rows of {@code subquery} in the version of {@code
   * summary}, without the listed values that it cannot have. Returns null if it has no such row,
   * and the request's own list if no value is dropped.
   */
  public @Nullable List<Selection.Filter> narrowFilters(
      PeerSubquery.Body subquery, DataSummary summary) {
    if (excludesSubquery(subquery, summary)) {
      return null;
    }
    List<Selection.Filter> narrowed = filters;
    for (int index = 0; index < filters.size(); index++) {
      Domain domain = narrowDomain(subquery, summary, filters.get(index));
      if (domain != null) {
        narrowed = new ArrayList<>(narrowed);
        narrowed.set(index, new Selection.Filter(filters.get(index).column(), domain));
      }
    }
    return narrowed;
  }

  /** Returns null unless the domain of {@code filter} has an interval to drop. */
  @SuppressWarnings("ReferenceEquality") // An equal preimage can be of a permutation of the values.
  private @Nullable Domain narrowDomain(
      PeerSubquery.Body subquery, DataSummary summary, Selection.Filter filter) {
    Domain domain = filter.domain();
    if (domain.intervals().size() < 2) {
      return null;
    }
    // If excluding the collected columns excludes the subquery, each value is from one of them.
    List<BloomFilter> sources = new ArrayList<>(2);
    OutputSources.SourceTest collector =
        new MemoizingTest() {
          @Override
          public boolean excludesDomain(int tableIndex, int column, Domain preimage) {
            BloomFilter source = summary.findFilter(DataSummary.createKey(tableIndex, column));
            if (source == null || preimage != domain) {
              return false;
            }
            if (!sources.contains(source)) {
              sources.add(source);
            }
            return true;
          }
        };
    if (!subquery.excludesFilters(summary.getFingerprint(), List.of(filter), collector)) {
      return null;
    }
    BitSet remaining = new BitSet();
    for (BloomFilter source : sources) {
      getProbe(domain).collectIntervals(source, remaining);
    }
    if (remaining.cardinality() == domain.intervals().size()) {
      return null;
    }
    List<Interval> intervals = new ArrayList<>();
    for (int index = remaining.nextSetBit(0); index >= 0; index = remaining.nextSetBit(index + 1)) {
      intervals.add(domain.intervals().get(index));
    }
    return new Domain(domain.allowsKeys(), intervals, domain.patterns());
  }

  DomainProbe getProbe(Domain domain) {
    return probes.computeIfAbsent(domain, DomainProbe::new);
  }

  /** May return the result for an equal {@code term} with another {@code variableCount}. */
  Preimages findPreimages(Term term, int variableCount, Domain domain) {
    PreimageMemo known = preimages.computeIfAbsent(domain, _ -> new PreimageMemo());
    Preimages found = known.byInstance.get(term);
    if (found == null) {
      found =
          known.byValue.computeIfAbsent(
              term, _ -> Preimages.invertTerm(term, variableCount, domain));
      known.byInstance.put(term, found);
    }
    return found;
  }

  private abstract class MemoizingTest implements OutputSources.SourceTest {
    @Override
    public final Preimages findPreimages(Term term, int variableCount, Domain domain) {
      return RequestScreen.this.findPreimages(term, variableCount, domain);
    }
  }
}
