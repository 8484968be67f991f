package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.bulk.BTreeWriter;
import org.peerquery.storage.bulk.Fts5SegmentWriter;
import org.peerquery.storage.bulk.IndexKeys;
import org.peerquery.storage.bulk.PageAppender;
import org.peerquery.storage.bulk.PostingCursor;
import org.peerquery.storage.bulk.PostingSorter;
import org.peerquery.storage.bulk.RecordBuilder;

/**
 * Writes one table of a new file with its hashes and indexes, in one pass over the rows and without
 * SQL (journal/snapshot-bulk-load.md). Used once: {@link #createTables}, {@link #loadRows} while no
 * connection is open, and {@link #finishTables}.
 */
final class TableLoader {
  /** A column whose values are longer on average is indexed by their first bytes. */
  private static final int LONG_TEXT_LENGTH = 100;

  private static final int SAMPLE_ROW_COUNT = 4096;

  /** A merge holds one key of each run, so SQLite indexes a column with a longer key. */
  private static final int MAX_KEY_BYTES = 16 << 10;

  /** The work of a row's cell, in units of the work of one index entry. */
  private static final int CELL_WORK = 3;

  private final int tableIndex;
  private final List<ValueType> types;
  private final StoredRows rows;
  private final List<Integer> textColumns;
  private final byte[][] columnTags;
  private RecordBuilder record = new RecordBuilder();
  private WordDocument document = new WordDocument();
  private final TableDigest digest =
      new TableDigest(SnapshotProto.SnapshotMetadata.Table.getDefaultInstance());
  private final BitSet longColumns = new BitSet();

  /** The columns that {@link #finishTables} indexes. Only SQLite knows the keys of decimals. */
  private final BitSet deferredColumns = new BitSet();

  /**
   * By text column, the sum of the amounts by which its values exceed {@link #LONG_TEXT_LENGTH}.
   */
  private final long[] excessLengths;

  private long rowCount;
  private long wordCount;
  private Map<Long, byte[]> wordIndexRows = Map.of();

  TableLoader(int tableIndex, List<ValueType> types, StoredRows rows) {
    this.tableIndex = tableIndex;
    this.types = types;
    this.rows = rows;
    textColumns = StoreSchema.listTextColumns(types);
    columnTags = new byte[types.size()][];
    Arrays.setAll(
        columnTags, column -> WordIndex.formatColumnTag(column).getBytes(StandardCharsets.UTF_8));
    excessLengths = new long[types.size()];
  }

  /** Returns a bound of the sum of all that {@link #loadRows} reports. */
  static long estimateWork(long rowCount, int columnCount) {
    return (CELL_WORK + 1) * rowCount * columnCount;
  }

  /** The first rows decide which columns are long. */
  void createTables(StoreConnection connection) throws IOException, SQLException {
    rows.visitRows((cells, _) -> loadDocument(cells), SAMPLE_ROW_COUNT);
    connection.executeSql(
        "CREATE TABLE %s (id INTEGER PRIMARY KEY, %s)"
            .formatted(
                StoreSchema.formatTableName(tableIndex),
                StoreSchema.formatColumnList(types.size())));
    new RowHashTable(connection, tableIndex).createTable();
    if (!textColumns.isEmpty()) {
      new WordIndex(connection, tableIndex, textColumns).createTables();
    }
    for (int column = 0; column < types.size(); column++) {
      deferredColumns.set(column, types.get(column) == ValueType.DECIMAL);
      createIndex(connection, column);
    }
    Arrays.fill(excessLengths, 0);
    releaseBuffers();
  }

  /** They have the size of the longest row, and the loaders of all tables exist together. */
  private void releaseBuffers() {
    record = new RecordBuilder();
    document = new WordDocument();
  }

  /** {@code rootPageNumbers} has those of the file's B-trees, by name. */
  void loadRows(
      PageAppender pages,
      Map<String, Integer> rootPageNumbers,
      PostingSorter sorter,
      LongConsumer workListener)
      throws IOException, SQLException {
    Trees trees = new Trees(pages, rootPageNumbers);
    BTreeWriter table = trees.openTable(StoreSchema.formatTableName(tableIndex));
    BTreeWriter hashes = trees.openTable(RowHashTable.formatName(tableIndex));
    byte[] hashBlock = RowHashTable.createBlock();
    IndexKeys keys = new IndexKeys(sorter);
    rows.visitRows(
        (cells, hash) -> {
          SubqueryPriority.yieldToSubqueries();
          table.addRow(++rowCount, encodeRow(cells));
          if (rowCount % RowHashTable.ROWS_PER_BLOCK == 0) {
            writeHashBlock(hashes, rowCount - 1, hashBlock);
            workListener.accept((long) CELL_WORK * RowHashTable.ROWS_PER_BLOCK * cells.length);
          }
          RowHashTable.putHash(hashBlock, rowCount, hash);
          digest.addRow(hash);
          loadDocument(cells);
          wordCount += document.addKeys(sorter);
          addIndexKeys(cells, keys);
          sorter.finishRow();
        },
        Long.MAX_VALUE);
    if (rowCount > 0) {
      writeHashBlock(hashes, rowCount, hashBlock);
    }
    table.finishTree();
    hashes.finishTree();
    for (int column : textColumns) {
      // The sample was far too short.
      if (!longColumns.get(column) && excessLengths[column] > LONG_TEXT_LENGTH * rowCount) {
        deferredColumns.set(column);
      }
    }
    PostingCursor postings = sorter.openCursor();
    boolean hasKey = postings.advanceKey();
    if (!textColumns.isEmpty()) {
      hasKey = writeWordIndex(trees, postings, hasKey);
    }
    for (int column = 0; column < types.size(); column++) {
      hasKey = writeIndex(trees, column, postings, hasKey);
      workListener.accept(rowCount);
    }
    releaseBuffers();
  }

  SnapshotProto.SnapshotMetadata.Table finishTables(StoreConnection connection)
      throws SQLException {
    if (!textColumns.isEmpty()) {
      new WordIndex(connection, tableIndex, textColumns).finishTables(wordIndexRows);
    }
    for (int column : deferredColumns.stream().toArray()) {
      connection.executeSql("DROP INDEX " + formatIndexName(column));
      createIndex(connection, column);
    }
    return digest.toProto().addAllLongTextColumns(longColumns.stream().boxed().toList()).build();
  }

  private void createIndex(StoreConnection connection, int column) throws SQLException {
    longColumns.set(column, excessLengths[column] > 0);
    connection.executeSql(
        "CREATE INDEX %1$s ON %2$s (%3$s) WHERE %3$s IS NOT NULL"
            .formatted(
                formatIndexName(column),
                StoreSchema.formatTableName(tableIndex),
                StoreSchema.formatIndexKey(
                    StoreSchema.formatColumnName(column),
                    types.get(column),
                    longColumns.get(column))));
  }

  private String formatIndexName(int column) {
    return StoreSchema.formatTableName(tableIndex) + "_" + StoreSchema.formatColumnName(column);
  }

  private RecordBuilder encodeRow(@Nullable Object[] cells) {
    // The row id's column is stored as NULL.
    record.clear().addNull();
    for (Object cell : cells) {
      if (cell instanceof byte[] text) {
        record.addText(text, 0, text.length);
      } else if (cell instanceof Long number) {
        record.addInteger(number);
      } else {
        record.addNull();
      }
    }
    return record;
  }

  private void writeHashBlock(BTreeWriter hashes, long lastRowId, byte[] block)
      throws IOException, SQLException {
    hashes.addRow(
        lastRowId / RowHashTable.ROWS_PER_BLOCK,
        record.clear().addNull().addBlob(block, 0, block.length));
    Arrays.fill(block, (byte) 0);
  }

  private void loadDocument(@Nullable Object[] cells) {
    document.clear();
    for (int index = 0; index < textColumns.size(); index++) {
      int column = textColumns.get(index);
      if (cells[column] instanceof byte[] text) {
        excessLengths[column] += document.addText(columnTags[column], text) - LONG_TEXT_LENGTH;
      }
    }
  }

  /** Computes the keys of {@link StoreSchema#formatIndexKey}. */
  private void addIndexKeys(@Nullable Object[] cells, IndexKeys keys) {
    for (int column = 0; column < cells.length; column++) {
      Object cell = deferredColumns.get(column) ? null : cells[column];
      if (cell instanceof Long number) {
        keys.addInteger(column, number);
      } else if (cell instanceof byte[] text) {
        if (longColumns.get(column)) {
          keys.addBlob(
              column,
              Arrays.copyOf(text, Math.min(text.length + 1, StoreSchema.INDEXED_PREFIX_BYTES)));
        } else if (text.length <= MAX_KEY_BYTES) {
          keys.addText(column, text);
        } else {
          deferredColumns.set(column);
        }
      }
    }
  }

  /** Reads the words, which precede all other keys. Returns whether a key remains. */
  private boolean writeWordIndex(Trees trees, PostingCursor postings, boolean hasFirstKey)
      throws IOException, SQLException {
    String name = WordIndex.formatPostingsName(tableIndex);
    Fts5SegmentWriter segment =
        new Fts5SegmentWriter(trees.openTable(name + "_data"), trees.openIndex(name + "_idx"));
    BTreeWriter vocabulary = trees.openIndex(WordIndex.formatVocabularyName(tableIndex));
    boolean hasKey = hasFirstKey;
    for (; hasKey && IndexKeys.readIndexNumber(postings) < 0; hasKey = postings.advanceKey()) {
      vocabulary.addEntry(
          record.clear().addText(postings.getKey(), 1, postings.getKeyLength() - 1));
      segment.beginTerm(postings.getKey(), 1, postings.getKeyLength() - 1);
      for (long rowId = postings.readRowId(); rowId != 0; rowId = postings.readRowId()) {
        segment.addRowId(rowId);
      }
    }
    vocabulary.finishTree();
    wordIndexRows = segment.finishSegment(rowCount, wordCount);
    return hasKey;
  }

  /** Returns whether a key of a later column remains. */
  private boolean writeIndex(Trees trees, int column, PostingCursor postings, boolean hasFirstKey)
      throws IOException, SQLException {
    BTreeWriter index = trees.openIndex(formatIndexName(column));
    boolean hasKey = hasFirstKey;
    for (;
        hasKey && IndexKeys.readIndexNumber(postings) == column;
        hasKey = postings.advanceKey()) {
      if (!deferredColumns.get(column)) {
        IndexKeys.readValue(postings, record.clear());
        record.markValues();
        for (long rowId = postings.readRowId(); rowId != 0; rowId = postings.readRowId()) {
          index.addEntry(record.resetToMark().addInteger(rowId));
        }
      }
    }
    index.finishTree();
    return hasKey;
  }

  private record Trees(PageAppender pages, Map<String, Integer> rootPageNumbers) {
    BTreeWriter openTable(String name) {
      return BTreeWriter.forTable(pages, Objects.requireNonNull(rootPageNumbers.get(name), name));
    }

    BTreeWriter openIndex(String name) {
      return BTreeWriter.forIndex(pages, Objects.requireNonNull(rootPageNumbers.get(name), name));
    }
  }
}
