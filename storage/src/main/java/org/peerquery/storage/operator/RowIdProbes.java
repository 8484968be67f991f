package org.peerquery.storage.operator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Probe;

/** The probes that return each row of some tuples once, in their order. Used once. */
final class RowIdProbes implements Iterator<Probe> {
  static final int ROWS_PER_PROBE = 256;

  private final TupleIndex index;
  private final int[] tuples;
  private int position;

  /** The rows of the tuple at {@code position} that earlier probes have. */
  private int skipCount;

  RowIdProbes(TupleIndex index, int[] tuples) {
    this.index = index;
    this.tuples = tuples;
  }

  /** Returns the probe for the rows with {@code rowIds}, in their order. */
  static Probe createProbe(IntStream rowIds) {
    return new Probe(Probe.Kind.ROW_IDS, 0, List.of(Arrays.toString(rowIds.toArray())));
  }

  /** Returns null if the rows are more than {@code maxCount}. */
  @Nullable BitSet findRowIds(long maxCount) {
    if (countRows() > maxCount) {
      return null;
    }
    BitSet rowIds = new BitSet();
    for (int tuple : tuples) {
      index
          .postings()
          .visitRowIds(tuple, 0, index.rowCounts()[tuple], id -> rowIds.set(Math.toIntExact(id)));
    }
    return rowIds;
  }

  long countRows() {
    long rowCount = 0;
    for (int tuple : tuples) {
      rowCount += index.rowCounts()[tuple];
    }
    return rowCount;
  }

  @Override
  public boolean hasNext() {
    return position < tuples.length;
  }

  @Override
  public Probe next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    StringBuilder rowIds = new StringBuilder();
    for (int freeCount = ROWS_PER_PROBE; freeCount > 0 && hasNext(); ) {
      int rowCount = index.rowCounts()[tuples[position]];
      int count = Math.min(freeCount, rowCount - skipCount);
      index
          .postings()
          .visitRowIds(tuples[position], skipCount, count, id -> rowIds.append(',').append(id));
      freeCount -= count;
      skipCount = (skipCount + count) % rowCount;
      position += skipCount == 0 ? 1 : 0;
    }
    rowIds.setCharAt(0, '[');
    return new Probe(Probe.Kind.ROW_IDS, 0, List.of(rowIds.append(']').toString()));
  }
}
