package org.peerquery.rewrite.factor;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Preimages;
import org.peerquery.logic.Selection;
import org.peerquery.logic.WordDisjunction;

/**
 * Tests whether goals over stored rows can show a value of a filter, from the stored columns that
 * the filtered cell is copied or reversibly converted from. Used by one thread, for one peer.
 */
public final class GoalScreen {
  private final OutputSources.SourceTest test;

  // The goals of a peer mostly read the same column through the same conversion.
  private @Nullable Domain excludedDomain;
  private long excludedSource;

  public GoalScreen(OutputSources.SourceTest test) {
    this.test = test;
  }

  /** Returns true only if no row of {@code goal} passes all {@code filters}. */
  public boolean excludesGoal(FactoredGoal goal, List<Selection.Filter> filters) {
    for (int index = 0; index < filters.size(); index++) {
      if (excludesFilter(goal, filters.get(index))) {
        return true;
      }
    }
    return false;
  }

  private boolean excludesFilter(FactoredGoal goal, Selection.Filter filter) {
    Conversion conversion = goal.getColumns().getConversion(filter.column());
    if (conversion == null || filter.domain().isEmpty()) {
      return true;
    }
    Preimages preimages = conversion.findPreimages(filter.domain(), test);
    for (int index = 0; index < preimages.byVariable().length; index++) {
      Domain preimage = preimages.byVariable()[index];
      if (preimage != null && excludesArgument(goal, filter.column(), index, preimage)) {
        return true;
      }
    }
    WordDisjunction words = preimages.words();
    return words != null
        && words.excludesColumns(
            words.variables(),
            (index, domain) -> excludesArgument(goal, filter.column(), index, domain));
  }

  @SuppressWarnings("ReferenceEquality") // Equal preimages are mostly one instance.
  private boolean excludesArgument(
      FactoredGoal goal, int column, int argumentIndex, Domain domain) {
    int cell = goal.getColumns().getCell(column, argumentIndex);
    long source =
        goal.getFactors()[ColumnMap.getFactorIndex(cell)].getSlotSource(ColumnMap.getSlot(cell));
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
