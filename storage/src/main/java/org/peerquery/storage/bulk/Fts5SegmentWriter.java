package org.peerquery.storage.bulk;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Fills an empty FTS5 table of one column and {@code detail = none} with one segment, from terms
 * and row ids in ascending order. The format is that of
 * https://sqlite.org/fts5.html#fts5_data_structures. Used once.
 */
public final class Fts5SegmentWriter {
  private static final int SEGMENT_ID = 1;
  private static final int AVERAGES_ID = 1;
  private static final int STRUCTURE_ID = 10;
  private static final long LEAF_ID = (long) SEGMENT_ID << 37;
  private static final long DOCLIST_INDEX_ID = LEAF_ID | 1L << 36;
  private static final int HEADER_BYTES = 4;

  /** A leaf ends after this size, and with its last row id still fits a page of the file. */
  private static final int LEAF_BYTES = 3960;

  /** FTS5 merges 16 segments of one level, so those of later changes stay below this one. */
  private static final int LEVEL = 8;

  /** A term whose row ids reach this many further leaves gets an index of them. */
  private static final int MIN_INDEXED_LEAF_COUNT = 5;

  private final BTreeWriter data;
  private final BTreeWriter separators;
  private final RecordBuilder record = new RecordBuilder();
  private final ByteArrayBuilder leaf = new ByteArrayBuilder();
  private final ByteArrayBuilder termOffsets = new ByteArrayBuilder();
  private final ByteArrayBuilder doclistIndex = new ByteArrayBuilder();

  /** By leaf number. Their ids follow those of all leaves. */
  private final Map<Integer, byte[]> doclistIndexes = new LinkedHashMap<>();

  private byte[] term = {};
  private int leafNumber = 1;
  private int lastTermOffset;

  /** The row id that the next one is relative to, or 0. */
  private long lastRowId;

  private long lastIndexedRowId;
  private int indexedLeafCount;
  private byte[] separator = {};
  private int separatorLeafNumber = 1;

  /**
   * Takes the writers of the tables {@code _data} and {@code _idx}. The structure precedes the
   * leaves in the first, and names their count, so {@link #finishSegment} returns it.
   */
  public Fts5SegmentWriter(BTreeWriter data, BTreeWriter separators) {
    this.data = data;
    this.separators = separators;
    leaf.appendInteger(0, HEADER_BYTES);
  }

  /** At least one {@link #addRowId} must follow. */
  public void beginTerm(byte[] bytes, int offset, int length) throws IOException, SQLException {
    byte[] next = new byte[length + 1];
    next[0] = '0';
    System.arraycopy(bytes, offset, next, 1, length);
    if (leaf.size > HEADER_BYTES && leaf.size + termOffsets.size + next.length >= LEAF_BYTES) {
      flushLeaf();
    }
    int sharedLength = Arrays.mismatch(term, next);
    boolean isFirstInLeaf = termOffsets.size == 0;
    if (isFirstInLeaf && leafNumber > 1) {
      flushSeparator();
      separator = Arrays.copyOf(next, sharedLength + 1);
      separatorLeafNumber = leafNumber;
    }
    termOffsets.appendVarint(leaf.size - lastTermOffset);
    lastTermOffset = leaf.size;
    int omittedLength = isFirstInLeaf ? 0 : sharedLength;
    if (!isFirstInLeaf) {
      leaf.appendVarint(omittedLength);
    }
    leaf.appendVarint(next.length - omittedLength);
    leaf.appendBytes(next, omittedLength, next.length - omittedLength);
    term = next;
    lastRowId = 0;
  }

  /** {@code rowId} must be positive. */
  public void addRowId(long rowId) throws IOException, SQLException {
    if (lastRowId != 0 && leaf.size + termOffsets.size >= LEAF_BYTES) {
      flushLeaf();
      ByteArrayBuilder.putInteger(leaf.bytes, 0, HEADER_BYTES, 2);
      if (indexedLeafCount++ == 0) {
        doclistIndex.appendByte(0);
        doclistIndex.appendVarint(leafNumber);
      }
      doclistIndex.appendVarint(rowId - lastIndexedRowId);
      lastIndexedRowId = rowId;
      lastRowId = 0;
    }
    leaf.appendVarint(rowId - lastRowId);
    lastRowId = rowId;
  }

  /**
   * Returns the remaining rows of {@code _data} by id, which the caller inserts with SQL. FTS5
   * refuses to delete more than {@code rowCount} rows or {@code tokenCount} tokens.
   */
  public Map<Long, byte[]> finishSegment(long rowCount, long tokenCount)
      throws IOException, SQLException {
    boolean isEmpty = term.length == 0;
    if (!isEmpty) {
      flushLeaf();
      flushSeparator();
    }
    for (Map.Entry<Integer, byte[]> index : doclistIndexes.entrySet()) {
      addBlock(DOCLIST_INDEX_ID + index.getKey(), index.getValue(), index.getValue().length);
    }
    data.finishTree();
    separators.finishTree();
    ByteArrayBuilder averages = new ByteArrayBuilder();
    averages.appendVarint(rowCount);
    averages.appendVarint(tokenCount);
    return Map.of(
        (long) AVERAGES_ID,
        Arrays.copyOf(averages.bytes, averages.size),
        (long) STRUCTURE_ID,
        encodeStructure(isEmpty ? 0 : 1));
  }

  private byte[] encodeStructure(int segmentCount) {
    ByteArrayBuilder structure = new ByteArrayBuilder();
    int levelCount = segmentCount * (LEVEL + 1);
    // The configuration's cookie
    structure.appendInteger(0, Integer.BYTES);
    structure.appendVarint(levelCount);
    structure.appendVarint(segmentCount);
    // The count of leaves written
    structure.appendVarint(0);
    for (int level = 0; level < levelCount; level++) {
      // The count of segments in an unfinished merge
      structure.appendVarint(0);
      structure.appendVarint(level == LEVEL ? 1 : 0);
    }
    if (segmentCount > 0) {
      structure.appendVarint(SEGMENT_ID);
      structure.appendVarint(1);
      structure.appendVarint(leafNumber - 1);
    }
    return Arrays.copyOf(structure.bytes, structure.size);
  }

  private void flushLeaf() throws IOException, SQLException {
    ByteArrayBuilder.putInteger(leaf.bytes, 2, leaf.size, 2);
    leaf.appendBytes(termOffsets);
    addBlock(LEAF_ID + leafNumber++, leaf.bytes, leaf.size);
    leaf.clear();
    leaf.appendInteger(0, HEADER_BYTES);
    termOffsets.clear();
    lastTermOffset = 0;
  }

  /** Writes the entry of the last leaf with a term, and the index of that leaf's last term. */
  private void flushSeparator() throws IOException, SQLException {
    boolean hasIndex = indexedLeafCount >= MIN_INDEXED_LEAF_COUNT;
    if (hasIndex) {
      doclistIndexes.put(separatorLeafNumber, Arrays.copyOf(doclistIndex.bytes, doclistIndex.size));
    }
    separators.addEntry(
        record
            .clear()
            .addInteger(SEGMENT_ID)
            .addBlob(separator, 0, separator.length)
            .addInteger(2L * separatorLeafNumber + (hasIndex ? 1 : 0)));
    doclistIndex.clear();
    indexedLeafCount = 0;
    lastIndexedRowId = 0;
  }

  private void addBlock(long id, byte[] bytes, int length) throws IOException, SQLException {
    data.addRow(id, record.clear().addNull().addBlob(bytes, 0, length));
  }
}
