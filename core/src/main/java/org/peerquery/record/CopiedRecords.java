package org.peerquery.record;

import java.util.concurrent.atomic.AtomicLongArray;
import org.peerquery.model.BitSets;
import org.peerquery.model.SortKey;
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
final class CopiedRecords extends RecordSource {
  /** The factors of one record repeat their joins. */
  private static final int CACHED_JOIN_COUNT = 32;

  /** Reading fewer records takes less time than finding their {@link SortKeys}. */
  private static final int MIN_KEYED_RECORD_COUNT = 4;

  private record Join(int tableIndex, int column, Object key, List<Row> rows) {}

  private final @Nullable TableCopy[] tables;
  private final SortKeys sortKeys;
  private final BitSet anchorIndexes;
  private final @Nullable Join[] recentJoins = new Join[CACHED_JOIN_COUNT];

  CopiedRecords(@Nullable TableCopy[] tables, SortKeys sortKeys, BitSet anchorIndexes) {
    this.sortKeys = sortKeys;
    this.tables = tables;
    this.anchorIndexes = anchorIndexes;
  }

  @Override
  public boolean isEmpty() {
    return anchorIndexes.isEmpty();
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
  List<Row> listPageAnchorRows(
      int tableIndex, FeatureValues values, int[] sortFeatures, SortRange range) {
    SortKey sortKey = range.getKey();
    long lastKey = SortKeys.computeKey(range.getLastValue(), sortKey.descending());
    if (lastKey == SortKeys.UNORDERED || anchorIndexes.cardinality() < MIN_KEYED_RECORD_COUNT) {
      return listAnchorRows(tableIndex);
    }
    TableCopy table = Objects.requireNonNull(tables[tableIndex]);
    int[] anchors = BitSets.listIndexes(anchorIndexes);
    long[] keys = findKeys(table, anchors, values, sortFeatures, sortKey);
    long cutoffKey = Long.MAX_VALUE;
    for (long key : keys) {
      cutoffKey = key > lastKey ? Math.min(cutoffKey, key) : cutoffKey;
    }
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < anchors.length; index++) {
      if (keys[index] <= cutoffKey) {
        rows.add(table.readRow(anchors[index]));
      }
    }
    return rows;
  }

  /** Returns for each of {@code anchors} the least key that one of {@code sortFeatures} gives. */
  private long[] findKeys(
      TableCopy table, int[] anchors, FeatureValues values, int[] sortFeatures, SortKey sortKey) {
    AtomicLongArray[] memos = new AtomicLongArray[sortFeatures.length];
    for (int index = 0; index < memos.length; index++) {
      RecordFeature feature = values.getFeature(sortFeatures[index]);
      memos[index] =
          sortKeys.getKeys(
              feature.factor(),
              feature.cells().get(feature.findCellIndex(sortKey.column())),
              sortKey.descending(),
              table.getRowCount());
    }
    long[] keys = new long[anchors.length];
    for (int position = 0; position < anchors.length; position++) {
      keys[position] = Long.MAX_VALUE;
      boolean isSelected = false;
      for (int index = 0; index < memos.length; index++) {
        long key = memos[index].getOpaque(anchors[position]);
        if (key == SortKeys.UNKNOWN) {
          if (!isSelected) {
            values.selectRecord(table.readRow(anchors[position]));
            isSelected = true;
          }
          Object first = values.findFirstValue(new int[] {sortFeatures[index]}, sortKey, /* isFiltered= */ false);
          key = SortKeys.computeKey(first, sortKey.descending());
          memos[index].setOpaque(anchors[position], key);
        }
        keys[position] = Math.min(keys[position], key);
      }
    }
    return keys;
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
