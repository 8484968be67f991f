package org.peerquery.storage.operator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * The columns that recent subqueries have used. A peer reports its lookups with all of them, so
 * that they also serve askers who select other columns. Used by one thread.
 */
public final class ReadColumns {
  private static final BitSet NO_COLUMNS = new BitSet();

  /** An element is replaced, never modified, because statements keep it. */
  private final BitSet[] columnsByTable;

  ReadColumns(int tableCount) {
    columnsByTable = new BitSet[tableCount];
    forgetColumns();
  }

  /** Adds the columns of {@code subquery}, and returns those to read until the next call. */
  public IntFunction<BitSet> addColumns(CompiledSubquery subquery) {
    for (int table = 0; table < columnsByTable.length; table++) {
      if (subquery.readsTable(table)) {
        BitSet union = new BitSet();
        union.or(columnsByTable[table]);
        // The record column is computed from all others.
        union.clear(subquery.getLayout().getColumnCount(table) - 1);
        union.or(subquery.getUsedColumns(table));
        columnsByTable[table] = union;
      }
    }
    return table -> columnsByTable[table];
  }

  /** Keeps a column with large values from slowing the subqueries that do not use it. */
  public void forgetColumns() {
    Arrays.fill(columnsByTable, NO_COLUMNS);
  }
}
