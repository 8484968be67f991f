package org.peerquery.searchbox;

import org.peerquery.model.Column;

/** An SQL expression over {@code table}, with the name of its result column. */
record Field(JoinedTable table, String sql, String label) {
  static Field ofColumn(JoinedTable table, Column column) {
    return new Field(
        table,
        table.formatColumn(column),
        table.parent() == null ? column.name() : table.alias() + " " + column.name());
  }

  Field withLabel(String newLabel) {
    return new Field(table, sql, newLabel);
  }
}
