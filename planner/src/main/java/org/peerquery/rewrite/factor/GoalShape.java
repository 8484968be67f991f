package org.peerquery.rewrite.factor;

import java.util.List;

/**
 * A {@link FactoredGoal} without the identity of its factors. Many goals have one shape, so what
 * follows from it alone is computed once for all of them.
 *
 * @param id the same only for equal shapes of one {@link ConversionTable}
 */
public record GoalShape(int id, ColumnMap columns, List<FactorShape> factors) {
  /** The {@link Factor}'s properties of the same names. */
  public record FactorShape(int slotCount, boolean isFunctional, boolean hasAnchor) {}
}
