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
      if (matchesHashes(row, hashes, /* ignoresNullHashes= */ false)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code row} may subsume a deleted row that has NULL in one of its cells. */
  boolean maySubsumeDeletedRow(Row row) {
    return deletedRows.stream()
        .anyMatch(
            hashes ->
                matchesHashes(row, hashes, /* ignoresNullHashes= */ true)
                    && !matchesHashes(row, hashes, /* ignoresNullHashes= */ false));
  }

  private static boolean matchesHashes(Row row, char[] hashes, boolean ignoresNullHashes) {
    for (int column = 0; column < Math.min(row.size(), hashes.length); column++) {
      Object cell = row.get(column);
      if (cell != null
          && hashCell(cell) != hashes[column]
          && !(ignoresNullHashes && hashes[column] == hashCell(null))) {
        return false;
      }
    }
    return true;
  }
}
