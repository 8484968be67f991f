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

  private static final int SPLIT_ID_BITS = Integer.SIZE - 1;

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
   * @param plainFactorIndex the only one of {@code factorIndexes} if it is unchanged, or else -1
   * @param cellBits {@code cellIndexes} modulo 64
   */
  @SuppressWarnings("ArrayRecordComponent") // Compared by its elements.
  public record Part(
      int[] factorIndexes,
      long[] usedSlots,
      ProjectionShape shape,
      int[] cellIndexes,
      int plainFactorIndex,
      long cellBits) {
    Part(int[] factorIndexes, long[] usedSlots, ProjectionShape shape, int[] cellIndexes) {
      this(
          factorIndexes,
          usedSlots,
          shape,
          cellIndexes,
          factorIndexes.length == 1 && usedSlots[0] == ALL_SLOTS ? factorIndexes[0] : -1,
          toBits(cellIndexes));
    }

    private static long toBits(int[] indexes) {
      long bits = 0;
      for (int index : indexes) {
        bits |= 1L << index;
      }
      return bits;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Part part
          && shape.equals(part.shape)
          && Arrays.equals(factorIndexes, part.factorIndexes)
          && Arrays.equals(usedSlots, part.usedSlots)
          && Arrays.equals(cellIndexes, part.cellIndexes);
    }

    @Override
    public int hashCode() {
      int hash = 31 * Arrays.hashCode(factorIndexes) + Arrays.hashCode(usedSlots);
      return 31 * (31 * hash + Arrays.hashCode(cellIndexes)) + shape.hashCode();
    }
  }

  /**
   * The features of one unfolding.
   *
   * @param parts none if a strict column is lost
   * @param isComplete false if a limit made a column NULL
   */
  @SuppressWarnings("ArrayRecordComponent") // Compared by its elements.
  public record Split(Part[] parts, boolean isComplete) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Split split
          && isComplete == split.isComplete
          && Arrays.equals(parts, split.parts);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(parts);
    }
  }

  private final ConversionTable table;
  private final int id;
  private final List<Cell> cells;

  /** By one more than the id of a slot map, the id of its split; see {@link WordTables}. */
  private volatile long[] splitIds = WordTables.EMPTY;

  private int splitCount;

  ProjectionShape(ConversionTable table, int id, List<Cell> cells) {
    this.id = id;
    this.table = table;
    this.cells = cells;
  }

  /** Returns the shape of {@code cells} for the factors of {@code factors} and of other layouts. */
  public static ProjectionShape internShape(FactorTable factors, List<Cell> cells) {
    return factors.getConversions().internShape(cells);
  }

  int getId() {
    return id;
  }

  public List<Cell> getCells() {
    return cells;
  }

  /** Returns the memoized result of {@link #splitShape}, or null. */
  public @Nullable Split findSplit(int slotMapId) {
    int splitId = WordTables.findValue(splitIds, SPLIT_ID_BITS, slotMapId + 1L);
    return splitId == WordTables.ABSENT ? null : table.getSplit(splitId);
  }

  /** Returns the features into which an unfolding of the factor takes these columns. */
  public Split splitShape(Transfer unfolding) {
    Split known = findSplit(unfolding.getSlotMapId());
    if (known != null) {
      return known;
    }
    int splitId = table.internSplit(ShapeSplitter.splitCells(cells, unfolding.getSlotMap(), table));
    addSplit(unfolding.getSlotMapId(), splitId);
    return table.getSplit(splitId);
  }

  private synchronized void addSplit(int slotMapId, int splitId) {
    table.addBytes(WordTables.ENTRY_BYTES);
    splitIds = WordTables.addValue(splitIds, SPLIT_ID_BITS, splitCount++, slotMapId + 1L, splitId);
  }
}
