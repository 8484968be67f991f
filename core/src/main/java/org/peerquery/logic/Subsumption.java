package org.peerquery.logic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/** Removes the rows that add no fact to a set of rows. */
public final class Subsumption {
  /** Up to here, comparing all pairs is faster than hashing a projection for each NULL pattern. */
  private static final int MAX_PAIRWISE_ROW_COUNT = 512;

  /** Up to here, comparing all pairs is faster than an index of the cells. */
  private static final int MAX_UNINDEXED_ROW_COUNT = 2048;

  private static final int DEADLINE_CHECK_INTERVAL = 256;

  private Subsumption() {}

  /** Above this, comparing all pairs of NULL patterns costs more than an index of the cells. */
  private static final int MAX_PROJECTED_PATTERN_COUNT = 64;

  /**
   * Returns the distinct rows that have a known cell and that no other row subsumes, in their
   * order.
   */
  public static List<Row> removeSubsumed(Collection<Row> rows) {
    return removeSubsumed(rows, () -> {});
  }

  /** {@code deadlineCheck} can throw. It runs after work that is at most linear in {@code rows}. */
  public static List<Row> removeSubsumed(Collection<Row> rows, Runnable deadlineCheck) {
    // Only a row with a NULL can be subsumed, and a large answer often has none.
    if (rows instanceof Set && rows.stream().allMatch(Subsumption::isFullyKnown)) {
      return new ArrayList<>(rows);
    }
    List<Row> distinctRows =
        new ArrayList<>(rows instanceof Set ? rows : new LinkedHashSet<>(rows));
    if (distinctRows.size() <= MAX_PAIRWISE_ROW_COUNT) {
      return removePairwise(distinctRows);
    }
    Map<BitSet, List<Row>> rowsByKnownColumns = new HashMap<>();
    for (Row row : distinctRows) {
      rowsByKnownColumns.computeIfAbsent(findKnownColumns(row), _ -> new ArrayList<>()).add(row);
    }
    // At most one of the distinct rows has no known cell.
    distinctRows.removeAll(rowsByKnownColumns.getOrDefault(new BitSet(), List.of()));
    rowsByKnownColumns.remove(new BitSet());
    if (rowsByKnownColumns.size() <= MAX_PROJECTED_PATTERN_COUNT) {
      return removeByProjection(distinctRows, rowsByKnownColumns, deadlineCheck);
    }
    return distinctRows.size() <= MAX_UNINDEXED_ROW_COUNT
        ? removePairwise(distinctRows)
        : removeByRarestCell(distinctRows, deadlineCheck);
  }

  /**
   * Looks up each row's projection on each smaller NULL pattern. A row's hash is the sum of those
   * of its known cells, so a projection is hashed without being built.
   */
  private static List<Row> removeByProjection(
      List<Row> rows, Map<BitSet, List<Row>> rowsByKnownColumns, Runnable deadlineCheck) {
    // A used slot holds a hash in its high half, and the row's index plus 1 in its low half.
    long[] slots = new long[4 * Integer.highestOneBit(rows.size())];
    int mask = slots.length - 1;
    int[] cellHashes = new int[rows.getFirst().size()];
    for (int index = 0; index < rows.size(); index++) {
      int hash = hashCells(rows.get(index), cellHashes);
      int slot = hash & mask;
      for (int step = 1; slots[slot] != 0; step++) {
        slot = (slot + step) & mask;
      }
      slots[slot] = (long) hash << Integer.SIZE | (index + 1);
    }
    @Nullable Row[] kept = rows.toArray(Row[]::new);
    rowsByKnownColumns.forEach(
        (known, subsumingRows) -> {
          int[][] subsets =
              rowsByKnownColumns.keySet().stream()
                  .filter(subset -> isProperSubset(subset, known))
                  .map(subset -> subset.stream().toArray())
                  .toArray(int[][]::new);
          for (int index = 0; subsets.length > 0 && index < subsumingRows.size(); index++) {
            if (index % DEADLINE_CHECK_INTERVAL == 0) {
              deadlineCheck.run();
            }
            Row row = subsumingRows.get(index);
            hashCells(row, cellHashes);
            for (int[] columns : subsets) {
              int hash = 0;
              for (int column : columns) {
                hash += cellHashes[column];
              }
              for (int slot = hash & mask, step = 1;
                  slots[slot] != 0;
                  slot = (slot + step++) & mask) {
                int otherIndex = (int) slots[slot] - 1;
                Row other = (int) (slots[slot] >>> Integer.SIZE) == hash ? kept[otherIndex] : null;
                if (other != null && hasKnownCellsOf(row, other) && !row.equals(other)) {
                  kept[otherIndex] = null;
                }
              }
            }
          }
        });
    List<Row> keptRows = new ArrayList<>(kept.length);
    for (Row row : kept) {
      if (row != null) {
        keptRows.add(row);
      }
    }
    return keptRows;
  }

  /** Fills {@code cellHashes}, with 0 for NULL, and returns their sum. */
  private static int hashCells(Row row, int[] cellHashes) {
    int sum = 0;
    for (int column = 0; column < cellHashes.length; column++) {
      Object cell = row.get(column);
      long mixed =
          cell == null ? 0 : ((long) cell.hashCode() << 16 | (column + 1)) * 0x9E3779B97F4A7C15L;
      cellHashes[column] = (int) (((mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L) >>> 32);
      sum += cellHashes[column];
    }
    return sum;
  }

  /** Compares each row only with those that share its rarest known cell. */
  private static List<Row> removeByRarestCell(List<Row> rows, Runnable deadlineCheck) {
    IdentityHashMap<Row, List<Row>> candidates = new IdentityHashMap<>();
    for (int column = rows.getFirst().size() - 1; column >= 0; column--) {
      deadlineCheck.run();
      Map<Object, List<Row>> rowsByCell = new HashMap<>();
      for (Row row : rows) {
        Object cell = row.get(column);
        if (cell != null) {
          rowsByCell.computeIfAbsent(cell, _ -> new ArrayList<>(1)).add(row);
        }
      }
      for (List<Row> group : rowsByCell.values()) {
        for (Row row : group) {
          candidates.merge(
              row, group, (known, other) -> known.size() <= other.size() ? known : other);
        }
      }
    }
    List<Row> kept = new ArrayList<>();
    for (Row row : rows) {
      deadlineCheck.run();
      if (Objects.requireNonNull(candidates.get(row)).stream()
          .noneMatch(
              candidate ->
                  hasKnownCellsOf(candidate, /* other= */ row) && !candidate.equals(row))) {
        kept.add(row);
      }
    }
    return kept;
  }

  /**
   * A row's signature has a bit for each known cell, so it includes those of the rows it subsumes.
   */
  private static List<Row> removePairwise(List<Row> distinctRows) {
    long[] signatures = new long[distinctRows.size()];
    for (int index = 0; index < signatures.length; index++) {
      Row row = distinctRows.get(index);
      for (int column = 0; column < row.size(); column++) {
        Object cell = row.get(column);
        if (cell != null) {
          signatures[index] |= 1L << (((cell.hashCode() + column) * 0x9E3779B9) >>> 26);
        }
      }
    }
    List<Row> kept = new ArrayList<>(signatures.length);
    for (int index = 0; index < signatures.length; index++) {
      Row row = distinctRows.get(index);
      long signature = signatures[index];
      boolean isSubsumed = signature == 0;
      int otherCount = isFullyKnown(row) ? 0 : signatures.length;
      for (int other = 0; other < otherCount && !isSubsumed; other++) {
        isSubsumed =
            (signature & ~signatures[other]) == 0
                && other != index
                && hasKnownCellsOf(distinctRows.get(other), row);
      }
      if (!isSubsumed) {
        kept.add(row);
      }
    }
    return kept;
  }

  /** Returns whether {@code row} equals or subsumes {@code other}. */
  public static boolean hasKnownCellsOf(Row row, Row other) {
    for (int column = 0; column < row.size(); column++) {
      Object cell = other.get(column);
      if (cell != null && !cell.equals(row.get(column))) {
        return false;
      }
    }
    return true;
  }

  public static boolean isFullyKnown(Row row) {
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) == null) {
        return false;
      }
    }
    return row.size() > 0;
  }

  private static BitSet findKnownColumns(Row row) {
    BitSet known = new BitSet();
    for (int column = 0; column < row.size(); column++) {
      known.set(column, row.get(column) != null);
    }
    return known;
  }

  private static boolean isProperSubset(BitSet subset, BitSet superset) {
    int column = subset.nextSetBit(0);
    while (column >= 0 && superset.get(column)) {
      column = subset.nextSetBit(column + 1);
    }
    return column < 0 && !subset.equals(superset);
  }
}
