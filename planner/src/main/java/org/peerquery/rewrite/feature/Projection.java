package org.peerquery.rewrite.feature;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Conversion;

/**
 * The result columns that read one factor. It names no layout, so all peers of a search share a few
 * hundred, which a {@link ProjectionTable} interns. Immutable.
 */
final class Projection {
  /** One result column, and the slots that are the arguments of its conversion. */
  @SuppressWarnings("ArrayRecordComponent") // Compared by its elements.
  record Cell(int column, Conversion conversion, int[] slots) {
    Cell shiftSlots(int offset) {
      return new Cell(
          column, conversion, Arrays.stream(slots).map(slot -> slot + offset).toArray());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Cell cell
          && column == cell.column
          && conversion.equals(cell.conversion)
          && Arrays.equals(slots, cell.slots);
    }

    /** Is the same in each search. */
    @Override
    public int hashCode() {
      return (column * 1_000_003 + conversion.getId()) * 8191 + Arrays.hashCode(slots);
    }
  }

  private final int id;
  private final Cell[] cells;
  private final long columns;
  private final int guardCount;
  private final int contentHash;

  /** {@code cells} are in the order of their columns. */
  Projection(int id, List<Cell> cells) {
    this.id = id;
    this.cells = cells.toArray(new Cell[0]);
    long mask = 0;
    int guards = 0;
    int hash = 0;
    for (Cell cell : cells) {
      mask |= 1L << cell.column();
      guards += cell.conversion().getGuardCount();
      hash = mixHash(hash, cell.hashCode());
    }
    columns = mask;
    guardCount = guards;
    contentHash = hash;
  }

  static int mixHash(int hash, int value) {
    int product = (hash ^ value) * 0x9E3779B1;
    return (product ^ product >>> 15) + 1;
  }

  int getId() {
    return id;
  }

  /** Returns the backing array, which the caller must not modify. */
  Cell[] getCells() {
    return cells;
  }

  @Nullable Cell findCell(int column) {
    if ((columns >> column & 1) != 0) {
      for (Cell cell : cells) {
        if (cell.column() == column) {
          return cell;
        }
      }
    }
    return null;
  }

  /** Returns a bit for each column. Past 64 columns the bits repeat. */
  long getColumns() {
    return columns;
  }

  int getGuardCount() {
    return guardCount;
  }

  int getContentHash() {
    return contentHash;
  }
}
