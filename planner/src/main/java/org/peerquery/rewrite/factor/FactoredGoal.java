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

  /** Returns a hash that tells apart the goals over one {@link FactorTable}. */
  public int computeHash() {
    int hash = factors.length;
    for (Factor factor : factors) {
      hash = mixHash(hash, factor.getId());
    }
    for (int column = 0; column < columns.getColumnCount(); column++) {
      Conversion conversion = columns.getConversion(column);
      hash = mixHash(hash, conversion == null ? -1 : conversion.getId());
    }
    for (int cell : columns.getCells()) {
      hash = mixHash(hash, cell);
    }
    return hash;
  }

  private static int mixHash(int hash, int value) {
    int product = (hash ^ value) * 0x9E3779B1;
    return (product ^ product >>> 15) + 1;
  }

  /** Returns the size of the largest factor plus the depth of the deepest conversion. */
  public int measureSize() {
    int size = 0;
    for (Factor factor : factors) {
      size = Math.max(size, factor.getSize());
    }
    int depth = 0;
    for (int column = 0; column < columns.getColumnCount(); column++) {
      Conversion conversion = columns.getConversion(column);
      depth = Math.max(depth, conversion == null ? 0 : conversion.getDepth());
    }
    return size + depth;
  }

  /** Returns about the {@link Goals#countParts parts} of the assembled goal. */
  public int countParts() {
    int count = 0;
    for (Factor factor : factors) {
      count += factor.getPartCount();
    }
    return count;
  }

  /** Counts the filters and guards, each of which can cost rows or cells. */
  public int countRestrictions() {
    int count = 0;
    for (Factor factor : factors) {
      count += factor.getFilterCount();
    }
    for (int column = 0; column < columns.getColumnCount(); column++) {
      Conversion conversion = columns.getConversion(column);
      count += conversion == null ? 0 : conversion.getGuardCount();
    }
    return count;
  }

  @Override
  public String toString() {
    return columns + " in " + Arrays.toString(factors);
  }
}
