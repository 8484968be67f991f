package org.peerquery.rewrite.feature;

import java.util.List;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Selection;

/**
 * Tests whether goals over stored rows can show a value of a filter, from the stored columns that
 * the filtered cell is copied or reversibly converted from. Used by one thread, for one peer.
 */
public final class GoalScreen {
  /** Further filters exclude nothing. */
  private static final int MAX_FILTER_COUNT = Long.SIZE - 1;

  private static final long KNOWN = 1L << MAX_FILTER_COUNT;

  private final OutputSources.SourceTest test;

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
      if (cell != null
          && !cell.createSource(goals.getFactor(feature)).excludesDomain(filter.domain(), test)) {
        passedFilters |= 1L << index;
      }
    }
    return passedFilters;
  }
}
