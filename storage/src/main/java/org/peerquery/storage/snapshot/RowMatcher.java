package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.BitSet;

/**
 * Finds a scan's rows in one table of a base snapshot, without holding that table's hashes in
 * memory. A scan mostly repeats the order of the previous one, so each row is first sought near the
 * last match. <i>Anchors</i> find the rows that have moved. It can miss a row, and never gives a
 * wrong one. Used by one thread.
 */
final class RowMatcher {
  private static final int BLOCK_ROWS = RowHashTable.ROWS_PER_BLOCK;
  private static final int WINDOW_BLOCK_COUNT = 3;

  /** After this many rows outside the window, the window follows the next anchor. */
  private static final int MAX_MISS_COUNT = 8;

  private final RowHashTable hashes;
  private final long rowCount;
  private final long maxBytes;
  private final BitSet matchedRowIds = new BitSet();

  /** The halves of the hashes from {@link #windowStart} on. */
  private final long[] window = new long[2 * WINDOW_BLOCK_COUNT * BLOCK_ROWS];

  private int windowStart;
  private int nextRowId = 1;
  private int missCount;

  /** A sample of all rows, and the last rows, where earlier diffs have put those that moved. */
  private final RowIdTable anchors;

  RowMatcher(RowHashTable hashes, long rowCount, long maxBytes) throws IOException, SQLException {
    this.hashes = hashes;
    this.rowCount = rowCount;
    this.maxBytes = maxBytes;
    anchors = new RowIdTable(rowCount, maxBytes);
    addAnchors();
    loadWindow();
  }

  /** Returns whether the base has a row with {@code hash} that was not matched before. */
  boolean matchRow(RowHash hash) throws SQLException {
    int rowId = findInWindow(hash);
    boolean movesWindow = rowId != 0 || ++missCount >= MAX_MISS_COUNT;
    if (rowId == 0) {
      rowId = anchors.findRow(hash.high(), candidate -> hash.equals(hashes.findHash(candidate)));
    }
    if (rowId == 0 || matchedRowIds.get(rowId)) {
      return false;
    }
    matchedRowIds.set(rowId);
    if (movesWindow) {
      missCount = 0;
      nextRowId = rowId + 1;
      if (windowStart != computeWindowStart()) {
        loadWindow();
      }
    }
    return true;
  }

  /** The caller may add further rows. */
  BitSet getMatchedRowIds() {
    return matchedRowIds;
  }

  private void addAnchors() throws IOException, SQLException {
    long capacity = RowIdTable.computeCapacity(maxBytes);
    long tailCount = rowCount <= capacity ? rowCount : capacity / 2;
    long sampleInterval = 3 * rowCount / Math.max(1, capacity) + 1;
    long[] visitedCount = {0};
    hashes.visitRows(
        (rowId, hash) -> {
          if (++visitedCount[0] > rowCount - tailCount || rowId % sampleInterval == 0) {
            anchors.addRow(hash.high(), rowId);
          }
        });
  }

  /** Searches from the expected row on. Returns 0 if the window lacks {@code hash}. */
  private int findInWindow(RowHash hash) {
    int index = 2 * (nextRowId - windowStart);
    for (int count = 0; count < window.length; count += 2) {
      if (window[index] == hash.high() && window[index + 1] == hash.low()) {
        return windowStart + index / 2;
      }
      index = index + 2 == window.length ? 0 : index + 2;
    }
    return 0;
  }

  private int computeWindowStart() {
    return (nextRowId / BLOCK_ROWS - 1) * BLOCK_ROWS;
  }

  private void loadWindow() throws SQLException {
    int keptCount = computeWindowStart() == windowStart + BLOCK_ROWS ? WINDOW_BLOCK_COUNT - 1 : 0;
    System.arraycopy(window, 2 * BLOCK_ROWS, window, 0, 2 * BLOCK_ROWS * keptCount);
    windowStart = computeWindowStart();
    for (int index = keptCount; index < WINDOW_BLOCK_COUNT; index++) {
      ByteBuffer.wrap(hashes.readBlock(windowStart / BLOCK_ROWS + index))
          .asLongBuffer()
          .get(window, 2 * BLOCK_ROWS * index, 2 * BLOCK_ROWS);
    }
  }
}
