package org.peerquery.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.Values;

/**
 * At least the rows by which two states of one table differ.
 *
 * @param insertedRows rows of the later state, with all published columns
 * @param deletedRows rows of the earlier state, as the {@link #hashCell} of each published column
 */
public record TableChanges(List<Row> insertedRows, List<char[]> deletedRows) {
  /** Returns 0 only for NULL. */
  public static char hashCell(@Nullable Object cell) {
    if (cell == null) {
      return 0;
    }
    int hash = Values.computePortableHash(cell);
    return (char) Math.max(1, (hash * 0x9E3779B9) >>> Character.SIZE);
  }

  /** Returns whether {@code row}, in which NULL stands for any cell, may be a deleted row. */
  boolean mayBeDeleted(Row row) {
    for (char[] hashes : deletedRows) {
      int columnCount = Math.min(row.size(), hashes.length);
      int column = 0;
      while (column < columnCount
          && (row.get(column) == null || hashCell(row.get(column)) == hashes[column])) {
        column++;
      }
      if (column == columnCount) {
        return true;
      }
    }
    return false;
  }
}
