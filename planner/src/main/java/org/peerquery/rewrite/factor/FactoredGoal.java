package org.peerquery.rewrite.factor;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A goal as a join of {@link Factor}s on their anchor, with a {@link Conversion} of their slots for
 * each result column. Immutable.
 *
 * <p>Goals that differ in which columns they have lost or converted share their factors. The number
 * of distinct factors at a peer thus grows with the sum of such differences, where the number of
 * distinct goals grows with their product.
 *
 * <p>A <i>cell</i> is one slot of one factor, packed into an {@code int}.
 */
public final class FactoredGoal {
  private static final int SLOT_BITS = 16;

  private final Factor[] factors;
  private final @Nullable Conversion[] conversions;
  private final int[] firstCells;
  private final int[] cells;
  private final long knownColumns;

  /**
   * Takes ownership of the arrays.
   *
   * @param factors at least one
   * @param conversions null for a column that is always NULL
   * @param firstCells for each column, the index in {@code cells} of its first argument
   */
  public FactoredGoal(
      Factor[] factors, @Nullable Conversion[] conversions, int[] firstCells, int[] cells) {
    this.factors = factors;
    this.conversions = conversions;
    this.firstCells = firstCells;
    this.cells = cells;
    long known = 0;
    for (int column = 0; column < conversions.length; column++) {
      known |= conversions[column] == null ? 0 : 1L << column;
    }
    knownColumns = known;
  }

  public static int packCell(int factorIndex, int slot) {
    return factorIndex << SLOT_BITS | slot;
  }

  public static int getFactorIndex(int cell) {
    return cell >> SLOT_BITS;
  }

  public static int getSlot(int cell) {
    return cell & ((1 << SLOT_BITS) - 1);
  }

  public int getAnchorTable() {
    return factors[0].getAnchorTable();
  }

  /** Returns the backing array, which the caller must not modify. */
  public Factor[] getFactors() {
    return factors;
  }

  public int getColumnCount() {
    return conversions.length;
  }

  public @Nullable Conversion getConversion(int column) {
    return conversions[column];
  }

  public int getCell(int column, int argumentIndex) {
    return cells[firstCells[column] + argumentIndex];
  }

  /** Returns the arguments of all columns, in an array that the caller must not modify. */
  int[] getCells() {
    return cells;
  }

  /** Returns a bit for each column that can have a value. Past 64 columns the bits repeat. */
  public long getKnownColumns() {
    return knownColumns;
  }

  /** Returns this goal over other factors, whose cells replace {@link #getCells} one by one. */
  FactoredGoal withFactors(Factor[] newFactors, int[] newCells) {
    return new FactoredGoal(newFactors, conversions, firstCells, newCells);
  }

  /** Returns the size of the largest factor plus the depth of the deepest conversion. */
  public int measureSize() {
    int size = 0;
    for (Factor factor : factors) {
      size = Math.max(size, factor.getSize());
    }
    int depth = 0;
    for (Conversion conversion : conversions) {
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
    for (Conversion conversion : conversions) {
      count += conversion == null ? 0 : conversion.getGuardCount();
    }
    return count;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FactoredGoal goal
        && Arrays.equals(factors, goal.factors)
        && Arrays.equals(conversions, goal.conversions)
        && Arrays.equals(cells, goal.cells);
  }

  @Override
  public int hashCode() {
    int hash = Arrays.hashCode(cells);
    for (Factor factor : factors) {
      hash = 31 * hash + factor.getId();
    }
    for (Conversion conversion : conversions) {
      hash = 31 * hash + (conversion == null ? -1 : conversion.getId());
    }
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(conversions)
        + " of "
        + Arrays.toString(cells)
        + " in "
        + Arrays.toString(factors);
  }
}
