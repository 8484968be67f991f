package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Cursor;

/**
 * The hashes of one table's rows inside a snapshot's file. Each blob holds those of {@link
 * #ROWS_PER_BLOCK} consecutive row ids, with zeros where there is no row, so that an export loads
 * them without reading the rows. Used by one thread.
 */
final class RowHashTable {
  /** The blob fills a page of 4 KiB. */
  private static final int ROWS_PER_BLOCK = 250;

  interface RowVisitor {
    /** Returns whether to delete the hash. */
    boolean visitRow(long rowId, RowHash hash) throws IOException, SQLException;
  }

  private final StoreConnection connection;
  private final String name;
  private @Nullable ByteBuffer openBlock;
  private long openBlockId;

  RowHashTable(StoreConnection connection, int tableIndex) {
    this.connection = connection;
    this.name = "hashes" + tableIndex;
  }

  void createTable() throws SQLException {
    connection.executeSql("CREATE TABLE " + name + " (id INTEGER PRIMARY KEY, hashes BLOB)");
  }

  /** Needs {@link #flushBlock} afterwards. */
  void putHash(long rowId, RowHash hash) throws SQLException {
    ByteBuffer block = openBlock;
    if (block == null || rowId / ROWS_PER_BLOCK != openBlockId) {
      flushBlock();
      openBlockId = rowId / ROWS_PER_BLOCK;
      block = readBlock(openBlockId);
      openBlock = block;
    }
    int offset = (int) (rowId % ROWS_PER_BLOCK) * RowHash.BYTES;
    block.putLong(offset, hash.high()).putLong(offset + Long.BYTES, hash.low());
  }

  void flushBlock() throws SQLException {
    if (openBlock != null) {
      writeBlock(openBlockId, openBlock);
      openBlock = null;
    }
  }

  /** Adds the hashes that pass {@code filter} to {@code hashes}. */
  void loadHashes(Predicate<RowHash> filter, RowHashSet hashes) throws IOException, SQLException {
    List<RowHash> batch = new ArrayList<>();
    visitRows(
        (_, hash) -> {
          if (filter.test(hash)) {
            batch.add(hash);
          }
          if (batch.size() == RowHashSet.PREFETCH_COUNT) {
            hashes.drainHashes(batch);
          }
          return false;
        });
    hashes.drainHashes(batch);
  }

  /** Visits the rows in the order of their ids. */
  void visitRows(RowVisitor visitor) throws IOException, SQLException {
    String nextIdSql = "SELECT id FROM " + name + " WHERE id > ? ORDER BY id LIMIT 1";
    for (long blockId = -1; ; ) {
      try (Cursor next = connection.openCursor(nextIdSql, blockId)) {
        if (!next.advanceRow() || !(next.readValue(0) instanceof Long nextId)) {
          return;
        }
        blockId = nextId;
      }
      ByteBuffer block = readBlock(blockId);
      boolean isChanged = false;
      for (int index = 0; index < ROWS_PER_BLOCK; index++) {
        int offset = index * RowHash.BYTES;
        long low = block.getLong(offset + Long.BYTES);
        if (low != 0
            && visitor.visitRow(
                blockId * ROWS_PER_BLOCK + index, new RowHash(block.getLong(offset), low))) {
          block.putLong(offset, 0).putLong(offset + Long.BYTES, 0);
          isChanged = true;
        }
      }
      if (isChanged) {
        writeBlock(blockId, block);
      }
    }
  }

  private ByteBuffer readBlock(long blockId) throws SQLException {
    byte[] bytes = connection.queryBytes("SELECT hashes FROM " + name + " WHERE id = ?", blockId);
    return ByteBuffer.wrap(bytes != null ? bytes : new byte[ROWS_PER_BLOCK * RowHash.BYTES]);
  }

  private void writeBlock(long blockId, ByteBuffer block) throws SQLException {
    byte[] bytes = new byte[block.capacity()];
    if (block.equals(ByteBuffer.wrap(bytes))) {
      connection.executeUpdate("DELETE FROM " + name + " WHERE id = ?", blockId);
    } else {
      block.get(0, bytes);
      connection.executeUpdate("INSERT OR REPLACE INTO " + name + " VALUES (?, ?)", blockId, bytes);
    }
  }
}
