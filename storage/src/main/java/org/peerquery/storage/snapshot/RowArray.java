package org.peerquery.storage.snapshot;

import java.nio.IntBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.bulk.DamagedFileException;
import org.peerquery.storage.bulk.MappedWords;

/**
 * An integer for each row id of a snapshot's table, which is 0 for an absent row. Immutable.
 *
 * @param codes null if they are in {@code mapping}, two to a word
 * @param length a row id from which on all codes are 0
 * @param values for {@link Kind#CELLS}, the distinct cells; the code of each is its index plus 1
 */
public record RowArray(
    @Nullable IntBuffer codes,
    @Nullable MappedWords mapping,
    int length,
    List<Object> values,
    long heapBytes) {
  /** Stands for an array whose {@link Kind} does not apply to the rows. */
  public static final RowArray INAPPLICABLE = new RowArray(null, null, 0, List.of(), 0);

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

  public int getLength() {
    return length;
  }

  /** Throws {@link DamagedFileException} if that part of the array's file is damaged. */
  public int getCode(int rowId) {
    if (rowId >= length) {
      return 0;
    }
    if (codes != null) {
      return codes.get(rowId);
    }
    long word = Objects.requireNonNull(mapping).getWord(rowId / 2);
    return (int) (rowId % 2 == 0 ? word >>> Integer.SIZE : word);
  }

  boolean isDamaged() {
    return mapping != null && mapping.isDamaged();
  }

  public @Nullable Object findValue(int code) {
    return code == 0 ? null : values.get(code - 1);
  }

  public boolean isApplicable() {
    return getLength() > 0;
  }
}
