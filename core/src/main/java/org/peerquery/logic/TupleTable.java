package org.peerquery.logic;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexedSet;

/** Distinct tuples of integers, numbered in the order of insertion. Not thread-safe. */
final class TupleTable {
  @SuppressWarnings("ArrayRecordComponent") // The array is private, and compared by its content.
  private record Tuple(int[] values) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Tuple tuple && Arrays.equals(values, tuple.values);
    }

    @Override
    public int hashCode() {
      int hash = 0;
      for (int value : values) {
        hash = hash * 8191 + value + 1;
      }
      return hash;
    }
  }

  private final IndexedSet<Tuple> tuples = new IndexedSet<>();

  /** Takes ownership of {@code values}, and returns the index of the equal tuple. */
  int addTuple(int... values) {
    return tuples.addElement(new Tuple(values));
  }

  int size() {
    return tuples.size();
  }

  /** Writes a table of subquery.proto. */
  void writeTuples(IntConsumer writer) {
    for (int index = 0; index < tuples.size(); index++) {
      int[] values = tuples.getElement(index).values;
      writer.accept(values.length);
      for (int value : values) {
        writer.accept(value);
      }
    }
  }

  /** Splits the {@code count} integers that {@link #writeTuples} wrote. */
  static int[][] readTuples(int count, IntUnaryOperator reader) {
    List<int[]> tuples = new ArrayList<>();
    for (int position = 0; position < count; ) {
      int[] values = new int[checkIndex(reader.applyAsInt(position), count - position)];
      position++;
      for (int index = 0; index < values.length; index++) {
        values[index] = reader.applyAsInt(position++);
      }
      tuples.add(values);
    }
    return tuples.toArray(new int[tuples.size()][]);
  }
}
