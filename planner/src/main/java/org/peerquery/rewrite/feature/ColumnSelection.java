package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.peerquery.rewrite.factor.FactorTable;

/**
 * How a root goal follows from a wider one: it has some of that one's columns, and only the rows
 * with a value in each of its strict columns. Thread-safe.
 */
public final class ColumnSelection {
  /**
   * What remains of a projection of the wide goal.
   *
   * @param strictSlots the slots of its strict columns
   */
  record Remainder(Projection projection, BitSet strictSlots) {}

  private final List<Integer> wideColumns;
  private final BitSet strictColumns;

  /** The strict columns, as {@link Projection#getColumns} of the wide goal lists them. */
  private long neededColumns;

  /** All members need the same few hundred. */
  private final Map<Projection, Remainder> remainders = new ConcurrentHashMap<>();

  private final ProjectionTable projections;

  /**
   * @param wideColumns for each column, the one of the wide goal; of equal ones, the later are NULL
   * @param strictColumns must include those that are strict in the wide goal
   */
  public ColumnSelection(List<Integer> wideColumns, BitSet strictColumns) {
    this.wideColumns = wideColumns;
    this.strictColumns = strictColumns;
    projections = new ProjectionTable(wideColumns.size(), strictColumns);
    for (int column = 0; column < wideColumns.size(); column++) {
      neededColumns |= strictColumns.get(column) ? 1L << wideColumns.get(column) : 0;
    }
  }

  public int getColumnCount() {
    return wideColumns.size();
  }

  /** Returns a set that the caller must not modify. */
  public BitSet getStrictColumns() {
    return strictColumns;
  }

  long getNeededColumns() {
    return neededColumns;
  }

  /** {@code factors} can be those of any layout. */
  Remainder getRemainder(Projection wide, FactorTable factors) {
    Remainder known = remainders.get(wide);
    return known != null ? known : addRemainder(wide, factors);
  }

  private synchronized Remainder addRemainder(Projection wide, FactorTable factors) {
    List<Projection.Cell> cells = new ArrayList<>();
    BitSet strictSlots = new BitSet(0);
    for (Projection.Cell cell : wide.getCells()) {
      int column = wideColumns.indexOf(cell.column());
      if (column >= 0) {
        cells.add(new Projection.Cell(column, cell.conversion(), cell.slots()));
        for (int slot : cell.slots()) {
          strictSlots.set(slot, strictSlots.get(slot) || strictColumns.get(column));
        }
      }
    }
    Remainder remainder = new Remainder(projections.internCells(cells, factors), strictSlots);
    remainders.put(wide, remainder);
    return remainder;
  }
}
