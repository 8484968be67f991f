package org.peerquery.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Output;

/** A factor, and the result columns that read it. */
public record RecordFeature(RecordFactor factor, List<Cell> cells) {
  @Nullable Cell findCell(int column) {
    for (int index = 0; index < cells.size(); index++) {
      if (cells.get(index).column() == column) {
        return cells.get(index);
      }
    }
    return null;
  }

  /**
   * One result column, which is NULL unless each of {@code slots} has a value.
   *
   * @param conversion its variable i is the slot {@code slots[i]}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Cell(int column, Output conversion, int[] slots) {}
}
