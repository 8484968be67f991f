package org.peerquery.storage.connector;

import java.util.BitSet;
import org.peerquery.model.Row;
import org.peerquery.storage.operator.MemoryEstimates;

/** A request for the rows of one table that have one value in one column, and its result. */
public final class Lookup {
  private static final int OVERHEAD_BYTES = 96;
  private static final Row[] NO_ROWS = {};

  private final int tableIndex;
  private final int keyColumn;
  private final Object key;
  private final BitSet columns;
  private final int hash;
  private Row[] rows = NO_ROWS;

  /** The rows have cells only in {@code columns}, which the caller must not modify. */
  public Lookup(int tableIndex, int keyColumn, Object key, BitSet columns) {
    this.tableIndex = tableIndex;
    this.keyColumn = keyColumn;
    this.key = key;
    this.columns = columns;
    long product =
        (((long) tableIndex << 44) + ((long) keyColumn << 32) + key.hashCode())
            * 0x9E3779B97F4A7C15L;
    this.hash = (int) (product >>> 32 ^ product >>> 48);
  }

  public int getHash() {
    return hash;
  }

  public Row[] getRows() {
    return rows;
  }

  public void setRows(Row[] rows) {
    this.rows = rows;
  }

  public boolean isSameRequest(Lookup other) {
    return hash == other.hash
        && tableIndex == other.tableIndex
        && keyColumn == other.keyColumn
        && key.equals(other.key)
        && columns.equals(other.columns);
  }

  public long estimateBytes() {
    long bytes = OVERHEAD_BYTES + MemoryEstimates.estimateValueBytes(key);
    for (Row row : rows) {
      bytes += MemoryEstimates.estimateBytes(row);
    }
    return bytes;
  }
}
