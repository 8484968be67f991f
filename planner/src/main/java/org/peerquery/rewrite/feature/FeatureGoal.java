package org.peerquery.rewrite.feature;

import java.util.stream.IntStream;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;

import org.jspecify.annotations.Nullable;

/** A goal as a join of {@link Feature}s with disjoint columns on their anchor. Immutable. */
public final class FeatureGoal {
  private final Feature[] features;
  private final int columnCount;
  private final int anchorTable;
  private final long knownColumns;

  /** Takes ownership of {@code features}, of which there is at least one. */
  public FeatureGoal(Feature[] features, int columnCount) {
    this.features = features;
    this.columnCount = columnCount;
    anchorTable = features[0].getFactor().getAnchorTable();
    long known = 0;
    for (Feature feature : features) {
      known |= feature.getKnownColumns();
    }
    knownColumns = known;
  }

  /** Returns the backing array, which the caller must not modify. */
  public Feature[] getFeatures() {
    return features;
  }

  public int getColumnCount() {
    return columnCount;
  }

  public int getAnchorTable() {
    return anchorTable;
  }

  /** Returns a bit for each column that can have a value. Past 64 columns the bits repeat. */
  public long getKnownColumns() {
    return knownColumns;
  }

  /** Returns the size of the largest factor plus the depth of the deepest conversion. */
  public int measureSize() {
    int size = 0;
    int depth = 0;
    for (Feature feature : features) {
      size = Math.max(size, feature.getFactor().getSize());
      depth = Math.max(depth, feature.getBinding().getDepth());
    }
    return size + depth;
  }

  /** Returns about the {@link Goals#countParts parts} of the assembled goal. */
  public int countParts() {
    int count = 0;
    for (Feature feature : features) {
      count += feature.getFactor().getPartCount();
    }
    return count;
  }

  /** Counts the filters and guards, each of which can cost rows or cells. */
  public int countRestrictions() {
    int count = 0;
    for (Feature feature : features) {
      count += feature.getFactor().getFilterCount() + feature.getBinding().getGuardCount();
    }
    return count;
  }

  /** Returns this goal without references to its search. */
  public FactoredGoal toFactoredGoal() {
    Factor[] factors = new Factor[features.length];
    @Nullable Conversion[] conversions = new Conversion[columnCount];
    int[] firstCells = new int[columnCount];
    IntStream.Builder cells = IntStream.builder();
    int cellCount = 0;
    for (int index = 0; index < features.length; index++) {
      factors[index] = features[index].getFactor();
      for (Binding.Column column : features[index].getBinding().getColumns()) {
        conversions[column.index()] = column.conversion();
        firstCells[column.index()] = cellCount;
        cellCount += column.arguments().length;
        for (int slot : column.arguments()) {
          cells.add(ColumnMap.packCell(index, slot));
        }
      }
    }
    return new FactoredGoal(factors, new ColumnMap(conversions, firstCells, cells.build().toArray()));
  }
}
