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
  private static final int MAX_PAIRWISE_ROW_COUNT = 2048;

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
    if (rows.size() <= MAX_PAIRWISE_ROW_COUNT) {
      return removePairwise(
          new ArrayList<>(rows instanceof Set ? rows : new LinkedHashSet<>(rows)));
    }
    Map<BitSet, List<Row>> rowsByKnownColumns = new HashMap<>();
    for (Row row : rows) {
      rowsByKnownColumns.computeIfAbsent(findKnownColumns(row), _ -> new ArrayList<>()).add(row);
    }
    Set<Row> kept = new LinkedHashSet<>(rows);
    rowsByKnownColumns.getOrDefault(new BitSet(), List.of()).forEach(kept::remove);
    if (rowsByKnownColumns.size() > MAX_PROJECTED_PATTERN_COUNT) {
      return removeByRarestCell(kept, deadlineCheck);
    }
    rowsByKnownColumns.forEach(
        (known, subsumingRows) -> {
          for (BitSet subset : rowsByKnownColumns.keySet()) {
            deadlineCheck.run();
            if (isProperSubset(subset, known)) {
              for (Row row : subsumingRows) {
                kept.remove(projectRow(row, subset));
              }
            }
          }
        });
    return new ArrayList<>(kept);
  }

  /** Compares each row only with those that share its rarest known cell. */
  private static List<Row> removeByRarestCell(Set<Row> rows, Runnable deadlineCheck) {
    IdentityHashMap<Row, List<Row>> candidates = new IdentityHashMap<>();
    for (int column = rows.iterator().next().size() - 1; column >= 0; column--) {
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
    return subset.cardinality() < superset.cardinality() && subset.stream().allMatch(superset::get);
  }

  private static Row projectRow(Row row, BitSet columns) {
    @Nullable Object[] cells = new Object[row.size()];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = columns.get(column) ? row.get(column) : null;
    }
    return new Row(cells);
  }
}
