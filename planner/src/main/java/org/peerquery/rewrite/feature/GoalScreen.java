package org.peerquery.rewrite.feature;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Selection;
import org.peerquery.rewrite.factor.Factor;

/**
 * Tests whether goals over stored rows can show a value of a filter, from the stored columns that
 * the filtered cell is copied or reversibly converted from. Used by one thread, for one peer.
 */
public final class GoalScreen {
  /** Further filters exclude nothing. */
  private static final int MAX_FILTER_COUNT = Long.SIZE - 1;

  private static final long KNOWN = 1L << MAX_FILTER_COUNT;

  private final OutputSources.SourceTest test;

  // The goals of a peer mostly read the same column through the same conversion.
  private @Nullable Domain excludedDomain;
  private long excludedSource;

  public GoalScreen(OutputSources.SourceTest test) {
    this.test = test;
  }

  /** Returns true only if no row of {@code goals} passes all {@code filters}. */
  public boolean excludesGoals(GoalList goals, List<Selection.Filter> filters) {
    // By feature, a bit for each filter that a value of it may pass, or 0 until that is known.
    long[] verdicts = new long[goals.getFeatureCount()];
    long filterBits = (1L << Math.min(filters.size(), MAX_FILTER_COUNT)) - 1;
    long passedFilters = 0;
    for (int feature : goals.getFeatures()) {
      if (feature != GoalList.END) {
        if (verdicts[feature] == 0) {
          verdicts[feature] = KNOWN | findPassedFilters(goals, feature, filters);
        }
        passedFilters |= verdicts[feature];
      } else if ((filterBits & ~passedFilters) == 0) {
        return false;
      } else {
        passedFilters = 0;
      }
    }
    return true;
  }

  private long findPassedFilters(GoalList goals, int feature, List<Selection.Filter> filters) {
    long passedFilters = 0;
    for (int index = 0; index < Math.min(filters.size(), MAX_FILTER_COUNT); index++) {
      Selection.Filter filter = filters.get(index);
      Projection.Cell cell = goals.getProjection(feature).findCell(filter.column());
      if (cell != null && !excludesCell(goals.getFactor(feature), cell, filter.domain())) {
        passedFilters |= 1L << index;
      }
    }
    return passedFilters;
  }

  private boolean excludesCell(Factor factor, Projection.Cell cell, Domain domain) {
    return domain.isEmpty()
        || cell.conversion()
            .findPreimages(domain, test)
            .isExcludedBy((index, preimage) -> excludesSlot(factor, cell.slots()[index], preimage));
  }

  @SuppressWarnings("ReferenceEquality") // Equal preimages are mostly one instance.
  private boolean excludesSlot(Factor factor, int slot, Domain domain) {
    long source = factor.getSlotSource(slot);
    if (source == Factor.NO_SOURCE) {
      return false;
    }
    if (domain != excludedDomain || source != excludedSource) {
      if (!test.excludesDomain((int) (source >> Integer.SIZE), (int) source, domain)) {
        return false;
      }
      excludedDomain = domain;
      excludedSource = source;
    }
    return true;
  }
}
