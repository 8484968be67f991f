package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of one table's rows inside a snapshot's file. Each blob holds those of {@link
 * #ROWS_PER_BLOCK} consecutive row ids, with zeros where there is no row, so that an export loads
 * them without reading the rows. Used by one thread.
 */
final class RowHashTable {
  /** The blob fills a page of 4 KiB. */
  static final int ROWS_PER_BLOCK = 250;

  interface RowVisitor {
    void visitRow(int rowId, RowHash hash) throws IOException, SQLException;
  }

  private final StoreConnection connection;
  private final String name;
  private final String selectSql;
  private byte[] openBlock = createBlock();
  private long openBlockId = -1;
  private boolean hasUnwrittenHashes;

  RowHashTable(StoreConnection connection, int tableIndex) {
    this.connection = connection;
    name = formatName(tableIndex);
    selectSql = "SELECT hashes FROM " + name + " WHERE id = ?";
  }

  static String formatName(int tableIndex) {
    return "hashes" + tableIndex;
  }

  static byte[] createBlock() {
    return new byte[ROWS_PER_BLOCK * RowHash.BYTES];
  }

  static void putHash(byte[] block, long rowId, @Nullable RowHash hash) {
    ByteBuffer.wrap(block)
        .putLong(locateHash(rowId), hash == null ? 0 : hash.high())
        .putLong(locateHash(rowId) + Long.BYTES, hash == null ? 0 : hash.low());
  }

  void createTable() throws SQLException {
    connection.executeSql("CREATE TABLE " + name + " (id INTEGER PRIMARY KEY, hashes BLOB)");
  }

  @Nullable RowHash findHash(long rowId) throws SQLException {
    openBlock(rowId / ROWS_PER_BLOCK);
    ByteBuffer block = ByteBuffer.wrap(openBlock);
    long low = block.getLong(locateHash(rowId) + Long.BYTES);
    return low == 0 ? null : new RowHash(block.getLong(locateHash(rowId)), low);
  }

  /** A null {@code hash} deletes the row's. Needs {@link #flushBlock} afterwards. */
  void putHash(long rowId, @Nullable RowHash hash) throws SQLException {
    openBlock(rowId / ROWS_PER_BLOCK);
    putHash(openBlock, rowId, hash);
    hasUnwrittenHashes = true;
  }

  void flushBlock() throws SQLException {
    if (!hasUnwrittenHashes) {
      return;
    }
    hasUnwrittenHashes = false;
    if (Arrays.equals(openBlock, createBlock())) {
      connection.executeUpdate("DELETE FROM " + name + " WHERE id = ?", openBlockId);
    } else {
      connection.executeUpdate(
          "INSERT INTO " + name + " VALUES (?1, ?2) ON CONFLICT DO UPDATE SET hashes = ?2",
          openBlockId,
          openBlock);
    }
  }

  /** Visits the rows in the order of their ids. */
  void visitRows(RowVisitor visitor) throws IOException, SQLException {
    long[] halves = new long[2 * ROWS_PER_BLOCK];
    long lastBlockId = connection.queryNumber("SELECT max(id) FROM " + name);
    for (long blockId = 0; blockId <= lastBlockId; blockId++) {
      ByteBuffer.wrap(readBlock(blockId)).asLongBuffer().get(halves);
      int firstRowId = Math.toIntExact((blockId + 1) * ROWS_PER_BLOCK) - ROWS_PER_BLOCK;
      for (int index = 0; index < ROWS_PER_BLOCK; index++) {
        if (halves[2 * index + 1] != 0) {
          visitor.visitRow(
              firstRowId + index, new RowHash(halves[2 * index], halves[2 * index + 1]));
        }
      }
    }
  }

  /** Returns zeros for a block without rows. */
  byte[] readBlock(long blockId) throws SQLException {
    byte[] bytes = connection.queryBytes(selectSql, blockId);
    return bytes != null ? bytes : createBlock();
  }

  private void openBlock(long blockId) throws SQLException {
    if (blockId != openBlockId) {
      flushBlock();
      openBlock = readBlock(blockId);
      openBlockId = blockId;
    }
  }

  private static int locateHash(long rowId) {
    return (int) (rowId % ROWS_PER_BLOCK) * RowHash.BYTES;
  }
}
