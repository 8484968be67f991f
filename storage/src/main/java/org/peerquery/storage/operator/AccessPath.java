package org.peerquery.storage.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.TextPattern;
import org.peerquery.storage.lookup.ColumnAccess;

/**
 * A way to find the rows of an atom: probe {@code column} for {@code domain}.
 *
 * @param cost a rank; it has no unit, since no statistics of the member's data are known
 */
record AccessPath(int atomIndex, int column, Domain domain, int cost) {
  static final int RANGE_COST = 3000;

  private static final int ROWS_PER_KEY = 10;
  private static final int PREFIX_COST = 300;

  /** A range of years, and a test of the earlier entries of the index. */
  private static final int PERIOD_COST = 2 * RANGE_COST;

  /** The engine tests a pattern on every entry of the index. */
  private static final int INFIX_COST = 20_000;

  private static final int OPEN_RANGE_COST = 30_000;
  private static final int UNINDEXED_COST = 50_000;

  /** A mapping's constant is mostly a code, such as a role, that a large share of the rows has. */
  private static final int CONSTANT_COST = 100_000;

  static AccessPath estimatePath(
      int atomIndex, int columnIndex, ColumnAccess column, Domain domain, boolean fromRequest) {
    int cost = 0;
    boolean probed = true;
    boolean uniqueKeys = column.isUnique();
    boolean hasPattern = false;
    boolean hasPrefix = false;
    for (TextPattern pattern : domain.patterns()) {
      hasPattern |= !pattern.negated();
      hasPrefix |= pattern.hasPrefix();
    }
    List<Interval> intervals = domain.intervals();
    for (int index = 0; index < intervals.size() && cost < OPEN_RANGE_COST; index++) {
      Interval interval = intervals.get(index);
      if (interval.isPoint()) {
        probed &= column.supportsKeys();
        cost += column.isUnique() ? 1 : ROWS_PER_KEY;
      } else if (hasPrefix || Prefixes.findPrefix(interval) != null) {
        probed &= column.supportsPrefixes();
        cost += PREFIX_COST;
      } else if (domain.findRequiredPeriod() != null) {
        probed &= column.supportsKeys();
        cost += PERIOD_COST;
      } else if (hasPattern && (column.supportsPatterns() || becomesKeys(column, domain))) {
        cost += INFIX_COST;
      } else {
        probed &= column.supportsRanges() && (interval.low() != null || interval.high() != null);
        cost += interval.low() == null || interval.high() == null ? OPEN_RANGE_COST : RANGE_COST;
        uniqueKeys = false;
      }
    }
    return new AccessPath(
        atomIndex,
        columnIndex,
        domain,
        Math.min(cost, OPEN_RANGE_COST)
            + ((probed && column.isIndexed())
                    || (column.hasWordDictionary() && becomesKeys(column, domain))
                ? 0
                : UNINDEXED_COST)
            + (fromRequest || uniqueKeys ? 0 : CONSTANT_COST));
  }

  /** See {@link WordDictionaries}. */
  private static boolean becomesKeys(ColumnAccess column, Domain domain) {
    return column.supportsKeys() && !domain.listRequiredWords().isEmpty();
  }

  /** Returns whether an index finds a filter's rows, and few others. */
  boolean isNarrow() {
    return usesIndex()
        && isFromRequest()
        && ((cost < INFIX_COST && domain.findRequiredPeriod() == null)
            || !domain.listRequiredWords().isEmpty()
            || domain.getPoints() != null);
  }

  boolean usesIndex() {
    return cost % CONSTANT_COST < UNINDEXED_COST;
  }

  /** Returns whether this path is the better way to read one table. */
  boolean readsFasterThan(@Nullable AccessPath other) {
    return other == null || (usesIndex() == other.usesIndex() ? cost < other.cost : usesIndex());
  }

  boolean isFromRequest() {
    return cost < CONSTANT_COST;
  }
}
