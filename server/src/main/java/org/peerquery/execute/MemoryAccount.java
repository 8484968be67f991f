package org.peerquery.execute;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.operator.MemoryEstimates;

/** One query's share of the memory that concurrent queries have for rows. Not thread-safe. */
final class MemoryAccount implements AutoCloseable {
  /** Exempt from the shared budget, so that a large query cannot make a small one partial. */
  private static final long EXEMPT_BYTES = 1 << 20;

  /** A row, its copies as a binding and as a result, and their entries in hash tables. */
  private static final int ROW_BYTES = 400;

  private static final int CELL_BYTES = 40;

  /** A reference. A query can select one fetched cell hundreds of times. */
  private static final int OUTPUT_CELL_BYTES = 4;

  private final MemoryPool pool;
  private final long rowBytes;
  private final MemoryReservation deliveredRows;

  /** The part of {@code deliveredRows} that {@link #reserveRows} has been called for. */
  private long acceptedBytes;

  /** Omits {@code deliveredRows}. */
  private long usedBytes;

  private long reservedRowCount;

  MemoryAccount(MemoryPool pool, int outputColumnCount) {
    this.rowBytes = ROW_BYTES + (long) OUTPUT_CELL_BYTES * outputColumnCount;
    this.pool = pool;
    deliveredRows = new MemoryReservation(pool);
  }

  /** Returns the reservation that counts results from the end of their dispatch on. */
  MemoryReservation getDeliveredRows() {
    return deliveredRows;
  }

  /** Returns a bound on what the rows of the answer hold. */
  long getAnswerBytes() {
    return acceptedBytes + usedBytes;
  }

  /** Accounts for rows from a peer. Returns why they do not fit, or null. */
  @Nullable UnreachedReason reserveRows(List<Row> rows) {
    long cellBytes = 0;
    for (Row row : rows) {
      for (int column = 0; column < row.size(); column++) {
        cellBytes +=
            CELL_BYTES
                + (row.get(column) instanceof String text
                    ? MemoryEstimates.estimateTextBytes(text)
                    : 0);
      }
    }
    // The rows of an earlier attempt were not delivered to this account.
    long countedBytes = Math.min(cellBytes, deliveredRows.getHeldBytes() - acceptedBytes);
    UnreachedReason refusal = reserveBytes(rowBytes * rows.size() + cellBytes - countedBytes);
    if (refusal == null) {
      acceptedBytes += countedBytes;
      reservedRowCount += rows.size();
    }
    return refusal;
  }

  /**
   * Accounts for a join result with more rows than were reserved. It shares its cells with its
   * inputs.
   */
  @Nullable UnreachedReason reserveJoinRows(int rowCount) {
    UnreachedReason refusal = reserveBytes(Math.max(0, rowCount - reservedRowCount) * rowBytes);
    if (refusal == null) {
      reservedRowCount = Math.max(reservedRowCount, rowCount);
    }
    return refusal;
  }

  @Override
  public void close() {
    pool.releaseBytes(getChargedBytes(usedBytes));
    deliveredRows.close();
  }

  private @Nullable UnreachedReason reserveBytes(long byteCount) {
    long charge = getChargedBytes(usedBytes + byteCount) - getChargedBytes(usedBytes);
    if (charge > 0 && !pool.tryReserveBulk(charge)) {
      return deliveredRows.getHeldBytes() + usedBytes + byteCount > pool.getBulkLimit()
          ? UnreachedReason.ROW_LIMIT
          : UnreachedReason.OVERLOADED;
    }
    usedBytes += byteCount;
    return null;
  }

  private static long getChargedBytes(long byteCount) {
    return Math.max(0, byteCount - EXEMPT_BYTES);
  }
}
