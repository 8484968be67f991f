package org.peerquery.rewrite.factor;

import java.util.Arrays;

/**
 * A goal as a join of {@link Factor}s on their anchor, and a {@link ColumnMap} of their slots.
 * Immutable.
 *
 * <p>Goals that differ in which columns they have lost or converted share their factors. The number
 * of distinct factors at a peer thus grows with the sum of such differences, where the number of
 * distinct goals grows with their product.
 */
public final class FactoredGoal {
  private final Factor[] factors;
  private final ColumnMap columns;

  /** Takes ownership of {@code factors}, of which there is at least one. */
  public FactoredGoal(Factor[] factors, ColumnMap columns) {
    this.factors = factors;
    this.columns = columns;
  }

  public int getAnchorTable() {
    return factors[0].getAnchorTable();
  }

  /** Returns the backing array, which the caller must not modify. */
  public Factor[] getFactors() {
    return factors;
  }

  public ColumnMap getColumns() {
    return columns;
  }

  @Override
  public String toString() {
    return columns + " in " + Arrays.toString(factors);
  }
}
