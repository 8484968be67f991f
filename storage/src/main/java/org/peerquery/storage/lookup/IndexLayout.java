package org.peerquery.storage.lookup;

import java.util.List;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.Schema;

/** All that planning a subquery needs to know about a database. */
public final class IndexLayout {

  /** For each table, the flags of each published column, and none for the record column. */
  private final short[][] flags;

  private IndexLayout(short[][] flags) {

    this.flags = flags;
  }

  public static IndexLayout ofSchema(Schema schema) {
    short[][] flags = new short[schema.tables().size()][];
    for (int table = 0; table < flags.length; table++) {
      List<PublishedColumn> columns = schema.tables().get(table).columns();
      flags[table] = new short[columns.size() + 1];
      for (int column = 0; column < columns.size(); column++) {
        flags[table][column] =
            (short) ColumnAccess.ofColumn(schema.tables().get(table), columns.get(column)).flags();
      }
    }
    return new IndexLayout(flags);
  }

  public int getTableCount() {
    return flags.length;
  }

  /** The last column is the record column. */
  public int getColumnCount(int tableIndex) {
    return flags[tableIndex].length;
  }

  public ColumnAccess getColumn(int tableIndex, int column) {
    return new ColumnAccess(flags[tableIndex][column]);
  }
}
