package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/**
 * Some anchor rows of a {@link TableCopy}, and all rows of the other tables. It decodes only the
 * rows that a join reaches. Used by one thread at a time.
 */
public final class CopiedRecords extends RecordSource {
  /** The factors of one record repeat their joins. */
  private static final int CACHED_JOIN_COUNT = 32;

  private record Join(int tableIndex, int column, Object key, List<Row> rows) {}

  private final @Nullable TableCopy[] tables;
  private final BitSet anchorIndexes;
  private final @Nullable Join[] recentJoins = new Join[CACHED_JOIN_COUNT];

  CopiedRecords(@Nullable TableCopy[] tables, BitSet anchorIndexes) {
    this.tables = tables;
    this.anchorIndexes = anchorIndexes;
  }

  @Override
  public boolean isEmpty() {
    return anchorIndexes.isEmpty();
  }

  public int getRecordCount() {
    return anchorIndexes.cardinality();
  }

  @Override
  List<Row> listAnchorRows(int tableIndex) {
    TableCopy table = Objects.requireNonNull(tables[tableIndex]);
    List<Row> rows = new ArrayList<>(anchorIndexes.cardinality());
    for (int row = anchorIndexes.nextSetBit(0); row >= 0; row = anchorIndexes.nextSetBit(row + 1)) {
      rows.add(table.readRow(row));
    }
    return rows;
  }

  @Override
  List<Row> findCandidateRows(int tableIndex, int column, Object key) {
    int slot = (key.hashCode() + 7 * tableIndex + 3 * column) & (CACHED_JOIN_COUNT - 1);
    Join join = recentJoins[slot];
    if (join == null
        || join.tableIndex != tableIndex
        || join.column != column
        || !join.key.equals(key)) {
      TableCopy table = Objects.requireNonNull(tables[tableIndex]);
      List<Row> rows = new ArrayList<>(2);
      table.getKeyIndex(column).visitRows(key, row -> rows.add(table.readRow(row)));
      join = new Join(tableIndex, column, key, rows);
      recentJoins[slot] = join;
    }
    return join.rows;
  }
}
