package org.peerquery.storage.lookup;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;

/**
 * A read of the rows with one value, or with any of a {@link Domain}, in {@code column}. It is no
 * record, because their generated methods are slow in code from the C1 compiler.
 */
public final class Lookup {
  private final int tableIndex;
  private final int column;
  private final Object key;

  public Lookup(int tableIndex, int column, Object key) {
    this.tableIndex = tableIndex;
    this.column = column;
    this.key = key;
  }

  public static Lookup ofScan(int tableIndex) {
    return new Lookup(tableIndex, -1, Domain.NOT_NULL);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Lookup lookup
        && tableIndex == lookup.tableIndex
        && column == lookup.column
        && key.equals(lookup.key);
  }

  @Override
  public int hashCode() {
    return (tableIndex * 61 + column) * 0x9E3779B9 + key.hashCode();
  }
}
