package org.peerquery.generate;

import org.jspecify.annotations.Nullable;

/**
 * The joins from a letter to the column that stores one field: none, a child table, a lookup table,
 * or a child table that references a lookup table.
 */
record FieldStorage(@Nullable ChildTable child, @Nullable LookupTable lookup, String column) {
  /**
   * Rows that reference the letter. Those whose {@code roleColumn} is {@code role} hold the field.
   */
  record ChildTable(String table, String letterColumn, String roleColumn, Object role) {}

  /** A table that {@code referenceColumn} of the letter or of its child row references. */
  record LookupTable(String table, String keyColumn, String referenceColumn) {}
}
