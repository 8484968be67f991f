package org.peerquery.model;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable tuple of {@link Values canonical values} and NULLs. */
public final class Row {
  private final @Nullable Object[] cells;

  /** 0 until computed. It fills the padding of the object, and a race only computes it again. */
  private int hash;

  /** Takes ownership of {@code cells}. */
  public Row(@Nullable Object[] cells) {
    this.cells = cells;
  }

  public int size() {
    return cells.length;
  }

  public @Nullable Object get(int column) {
    return cells[column];
  }

  /** Returns the first {@code columnCount} cells. */
  public Row getPrefix(int columnCount) {
    return columnCount == cells.length ? this : new Row(Arrays.copyOf(cells, columnCount));
  }

  /** Returns this row with NULL in its first {@code columnCount} cells. */
  public Row clearPrefix(int columnCount) {
    for (int column = 0; column < columnCount; column++) {
      if (cells[column] != null) {
        @Nullable Object[] copy = new Object[cells.length];
        System.arraycopy(cells, columnCount, copy, columnCount, cells.length - columnCount);
        return new Row(copy);
      }
    }
    return this;
  }

  public List<@Nullable Object> toList() {
    return Collections.<@Nullable Object>unmodifiableList(Arrays.<@Nullable Object>asList(cells));
  }

  /** Returns a copy with {@code value} at {@code column}. */
  public Row replaceCell(int column, @Nullable Object value) {
    @Nullable Object[] copy = toList().toArray();
    copy[column] = value;
    return new Row(copy);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row && Arrays.equals(cells, row.cells);
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      known = Arrays.hashCode(cells);
      hash = known;
    }
    return known;
  }

  @Override
  public String toString() {
    return Arrays.toString(cells);
  }
}
