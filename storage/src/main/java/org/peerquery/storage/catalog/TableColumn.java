package org.peerquery.storage.catalog;

import org.jspecify.annotations.Nullable;

/** A column of a table or view. Equal by identity of the table, which is described once. */
public record TableColumn(StoredTable table, StoredColumn column) {
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof TableColumn that
        && table == that.table
        && column.name().equals(that.column.name());
  }

  @Override
  public int hashCode() {
    return 31 * table.name().hashCode() + column.name().hashCode();
  }

  @Override
  public String toString() {
    return table.name() + "." + column.name();
  }
}
