package org.peerquery.storage.snapshot;

import java.nio.IntBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An integer for each row id of a snapshot's table, which is 0 for an absent row. Immutable.
 *
 * @param values for {@link Kind#CELLS}, the distinct cells; the code of each is its index plus 1
 */
public record RowArray(IntBuffer codes, List<Object> values, long heapBytes) {
  /** Stands for an array whose {@link Kind} does not apply to the rows. */
  public static final RowArray INAPPLICABLE = new RowArray(IntBuffer.allocate(0), List.of(), 0);

  public enum Kind {
    /** 1 for each row, unless two rows have the same record key. */
    RECORDS,
    /** 1 if the column has a value. */
    PRESENCE,
    /** The code of the column's cell, or 0 for NULL, unless the distinct cells are too many. */
    CELLS,
    /** The id of the row of another table that has the column's value, unless there are several. */
    REFERENCES
  }

  /** The last two name the other table's column for {@link Kind#REFERENCES}, and else are 0. */
  public record Key(
      Kind kind, int tableIndex, int column, int referencedTableIndex, int referencedColumn) {
    public Key(Kind kind, int tableIndex, int column) {
      this(kind, tableIndex, column, 0, 0);
    }
  }

  /** Returns a row id from which on all codes are 0. */
  public int getLength() {
    return codes.limit();
  }

  public int getCode(int rowId) {
    return rowId < codes.limit() ? codes.get(rowId) : 0;
  }

  public @Nullable Object findValue(int code) {
    return code == 0 ? null : values.get(code - 1);
  }

  public boolean isApplicable() {
    return getLength() > 0;
  }
}
