package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How some result columns read one factor, without the numbers of those columns. A {@link
 * ConversionTable} interns it, so all queries share its unfoldings. Thread-safe.
 */
public final class ProjectionShape {
  /** The {@link Part#usedSlots} of a factor that needs no change. */
  public static final long ALL_SLOTS = -1;

  private static final int PART_BYTES = 120;

  /**
   * One result column.
   *
   * @param slots the arguments of {@code conversion}
   * @param isStrict whether a goal that loses the column has no row
   */
  @SuppressWarnings("ArrayRecordComponent") // Compared by its elements.
  public record Cell(Conversion conversion, int[] slots, boolean isStrict) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Cell cell
          && conversion.equals(cell.conversion)
          && isStrict == cell.isStrict
          && Arrays.equals(slots, cell.slots);
    }

    @Override
    public int hashCode() {
      return (2 * conversion.getId() + (isStrict ? 1 : 0)) * 8191 + Arrays.hashCode(slots);
    }
  }

  /**
   * One feature of an unfolding: the join of some of its factors, each with only the slots that
   * {@code shape} reads.
   *
   * @param cellIndexes for each cell of {@code shape}, the one that it was made from; ascending
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Part(
      int[] factorIndexes, long[] usedSlots, ProjectionShape shape, int[] cellIndexes) {
    /** Returns whether its factor is one of the unfolding, unchanged. */
    public boolean hasPlainFactor() {
      return factorIndexes.length == 1 && usedSlots[0] == ALL_SLOTS;
    }
  }

  /**
   * The features of one unfolding.
   *
   * @param parts none if a strict column is lost
   * @param isComplete false if a limit made a column NULL
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Split(Part[] parts, boolean isComplete) {}

  private final ConversionTable table;
  private final List<Cell> cells;
  private final MemoTable<Split> splits = new MemoTable<>();

  ProjectionShape(ConversionTable table, List<Cell> cells) {
    this.table = table;
    this.cells = cells;
  }

  /** Returns the shape of {@code cells} for the factors of {@code factors} and of other layouts. */
  public static ProjectionShape internShape(FactorTable factors, List<Cell> cells) {
    return factors.getConversions().internShape(cells);
  }

  public List<Cell> getCells() {
    return cells;
  }

  /** Returns the memoized result of {@link #splitShape}, or null. */
  public @Nullable Split findSplit(int slotMapId) {
    return splits.get(slotMapId);
  }

  /** Returns the features into which an unfolding of the factor takes these columns. */
  public Split splitShape(Transfer unfolding) {
    Split known = findSplit(unfolding.getSlotMapId());
    if (known != null) {
      return known;
    }
    Split split = ShapeSplitter.splitCells(cells, unfolding.getSlotMap(), table);
    table.addBytes(2 * MemoTable.ENTRY_BYTES + PART_BYTES * split.parts().length);
    return splits.put(unfolding.getSlotMapId(), split);
  }
}
