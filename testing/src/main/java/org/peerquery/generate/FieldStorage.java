package org.peerquery.generate;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The joins from a letter to the columns that store one field: none, a child table, a lookup table,
 * or a child table that references a lookup table.
 *
 * @param columns one column, or two for a split name
 * @param codeTable the code table that the column references
 */
record FieldStorage(
    @Nullable ChildTable child,
    @Nullable LookupTable lookup,
    List<String> columns,
    @Nullable String codeTable) {
  static final String CODE_KEY_COLUMN = "id";
  static final String CODE_TERM_COLUMN = "term";

  /**
   * Rows that reference the letter.
   *
   * @param role selects the rows that hold the field; null if all do
   */
  record ChildTable(String table, String letterColumn, @Nullable Role role) {}

  /**
   * A code in a child table.
   *
   * @param codeTable gives {@code code} the label of the field as its term
   */
  record Role(String column, Object code, @Nullable String codeTable) {}

  /**
   * A table that {@code referenceColumn} of the letter or of its child row references.
   *
   * @param authorityKeyed whether {@code keyColumn} holds the person's identifier
   */
  record LookupTable(
      String table, String keyColumn, String referenceColumn, boolean authorityKeyed) {}

  boolean isInline() {
    return child == null && lookup == null;
  }

  @Nullable Role getRole() {
    return child == null ? null : child.role();
  }

  /** Tests whether both are reached through the same tables. */
  boolean hasSameTables(FieldStorage other) {
    return listTables().equals(other.listTables());
  }

  List<String> listTables() {
    return Stream.of(child == null ? null : child.table(), lookup == null ? null : lookup.table())
        .flatMap(Stream::ofNullable)
        .toList();
  }
}
