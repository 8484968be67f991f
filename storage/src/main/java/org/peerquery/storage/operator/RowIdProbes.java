package org.peerquery.storage.operator;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.peerquery.storage.connector.Probe;

/** The probes that return each row of some tuples once, in their order. Used once. */
final class RowIdProbes implements Iterator<Probe> {
  private static final int ROWS_PER_PROBE = 256;

  private final TupleIndex index;
  private final int[] tuples;
  private int position;

  /** The rows of the tuple at {@code position} that earlier probes have. */
  private int skipCount;

  RowIdProbes(TupleIndex index, int[] tuples) {
    this.index = index;
    this.tuples = tuples;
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
