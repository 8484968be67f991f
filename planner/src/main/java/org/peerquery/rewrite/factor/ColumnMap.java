package org.peerquery.rewrite.factor;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each result column of a {@link FactoredGoal}, a {@link Conversion} and the cells that are its
 * arguments. A <i>cell</i> is one slot of one factor, packed into an {@code int}. Immutable.
 */
public final class ColumnMap {
  private static final int SLOT_BITS = 16;

  private final @Nullable Conversion[] conversions;
  private final int[] firstCells;
  private final int[] cells;

  /**
   * Takes ownership of the arrays.
   *
   * @param conversions null for a column that is always NULL
   * @param firstCells for each column, the index in {@code cells} of its first argument
   */
  public ColumnMap(@Nullable Conversion[] conversions, int[] firstCells, int[] cells) {
    this.conversions = conversions;
    this.firstCells = firstCells;
    this.cells = cells;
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

  public int getColumnCount() {
    return conversions.length;
  }

  public @Nullable Conversion getConversion(int column) {
    return conversions[column];
  }

  public int getCell(int column, int argumentIndex) {
    return cells[firstCells[column] + argumentIndex];
  }

  /**
   * Returns this map for the join of the factors, in which factor i starts at {@code
   * firstSlots[i]}.
   */
  ColumnMap joinFactors(int[] firstSlots) {
    int[] joined = new int[cells.length];
    Arrays.setAll(
        joined,
        index -> packCell(0, firstSlots[getFactorIndex(cells[index])] + getSlot(cells[index])));
    return new ColumnMap(conversions, firstCells, joined);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ColumnMap map
        && Arrays.equals(conversions, map.conversions)
        && Arrays.equals(cells, map.cells);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(conversions) + Arrays.hashCode(cells);
  }

  @Override
  public String toString() {
    return Arrays.toString(conversions) + " of " + Arrays.toString(cells);
  }
}
