package org.peerquery.record;

import java.util.List;
import org.peerquery.logic.Output;

/** A factor, and the result columns that read it. */
public record RecordFeature(RecordFactor factor, List<Cell> cells) {
  /** Returns -1 if no cell has {@code column}. */
  int findCellIndex(int column) {
    int index = cells.size() - 1;
    while (index >= 0 && cells.get(index).column() != column) {
      index--;
    }
    return index;
  }

  boolean hasSameColumns(RecordFeature other) {
    boolean isSame = cells.size() == other.cells.size();
    for (int index = 0; index < cells.size() && isSame; index++) {
      isSame = cells.get(index).column() == other.cells.get(index).column();
    }
    return isSame;
  }

  /**
   * One result column, which is NULL unless each of {@code slots} has a value.
   *
   * @param conversion its variable i is the slot {@code slots[i]}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Cell(int column, Output conversion, int[] slots) {}
}
