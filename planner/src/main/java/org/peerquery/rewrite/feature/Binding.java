package org.peerquery.rewrite.feature;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Conversion;

import java.util.List;

/**
 * Some result columns, each as a conversion of slots of one factor. A {@link BindingTable} interns
 * it. Immutable.
 */
public final class Binding {
  /** A result column, and for each argument of its conversion a slot or a cell. */
  @SuppressWarnings("ArrayRecordComponent") // It compares the array's elements.
  record Column(int index, Conversion conversion, int[] arguments) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Column column
          && index == column.index
          && conversion.equals(column.conversion)
          && Arrays.equals(arguments, column.arguments);
    }

    @Override
    public int hashCode() {
      return 31 * (31 * index + conversion.getId()) + Arrays.hashCode(arguments);
    }

    Column mapArguments(IntUnaryOperator mapper) {
      int[] mapped = new int[arguments.length];
      Arrays.setAll(mapped, argument -> mapper.applyAsInt(arguments[argument]));
      return new Column(index, conversion, mapped);
    }
  }

  private final int id;
  private final Column[] columns;
  private long knownColumns;
  private int guardCount;
  private int depth;

  Binding(int id, List<Column> columns) {
    this.id = id;
    this.columns = columns.toArray(new Column[0]);
    for (Column column : columns) {
      knownColumns |= 1L << column.index();
      guardCount += column.conversion().getGuardCount();
      depth = Math.max(depth, column.conversion().getDepth());
    }
  }

  int getId() {
    return id;
  }

  /** Returns the backing array, which the caller must not modify. */
  Column[] getColumns() {
    return columns;
  }

  @Nullable Column findColumn(int index) {
    for (Column column : columns) {
      if (column.index() == index) {
        return column;
      }
    }
    return null;
  }

  /** Returns a bit for each column. Past 64 columns the bits repeat. */
  long getKnownColumns() {
    return knownColumns;
  }

  int getGuardCount() {
    return guardCount;
  }

  /** Returns the depth of the deepest conversion. */
  int getDepth() {
    return depth;
  }
}
