package org.peerquery.storage.snapshot;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Objects;
import org.peerquery.storage.connector.sqlite.SqliteStatement;

/**
 * Tells whether FTS5's {@code secure-delete} would invalidate a doclist index, which lists the
 * leaves of a frequent term. SQLite 3.54 never updates one, and its seek skips empty leaves. That
 * is right while the term's last leaf keeps a row id. Otherwise the seek continues in the next
 * term. The format is that of https://sqlite.org/fts5.html#fts5_data_structures.
 */
final class DoclistIndexes {
  private DoclistIndexes() {}

  /** Returns false if {@code rowIds} has all row ids of the last leaf of an indexed term. */
  static boolean survivesDeletion(StoreConnection connection, String postings, BitSet rowIds)
      throws SQLException {
    // An indexed term ends on the last leaf that begins with a row id, up to the next term's.
    String sql =
        """
      SELECT (SELECT block FROM %1$s_data
        WHERE id > (k.segid << 37) + (k.pgno >> 1)
        AND id <= (k.segid << 37) + coalesce((SELECT pgno >> 1 FROM %1$s_idx
          WHERE segid = k.segid AND term > k.term ORDER BY term LIMIT 1), (1 << 31) - 1)
        AND substr(block, 1, 2) <> x'0000' ORDER BY id DESC LIMIT 1)
      FROM %1$s_idx k WHERE pgno & 1"""
            .formatted(postings);
    try (SqliteStatement leaves = connection.openCursor(sql)) {
      while (leaves.advanceRow()) {
        if (!hasOtherRowId(ByteBuffer.wrap(Objects.requireNonNull(leaves.readBytes(0))), rowIds)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Reads the row ids before the first term of {@code leaf}. */
  private static boolean hasOtherRowId(ByteBuffer leaf, BitSet rowIds) {
    int footerOffset = leaf.getChar(Character.BYTES);
    int endOffset =
        footerOffset < leaf.limit() ? readVarint(leaf.position(footerOffset)) : footerOffset;
    leaf.position(leaf.getChar(0));
    int rowId = 0;
    while (leaf.position() < endOffset) {
      rowId += readVarint(leaf);
      if (!rowIds.get(rowId)) {
        return true;
      }
    }
    return false;
  }

  private static int readVarint(ByteBuffer bytes) {
    int value = 0;
    byte next;
    do {
      next = bytes.get();
      value = value << 7 | (next & 0x7F);
    } while (next < 0);
    return value;
  }
}
