package org.peerquery.storage.bulk;

import static org.peerquery.storage.connector.sqlite.PageChecksums.PAGE_BYTES;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one B-tree of an SQLite file from entries in ascending order, with one page of each level
 * in memory. The format is that of https://sqlite.org/fileformat.html#b_tree_pages. Used once.
 */
public final class BTreeWriter {
  /** Stays free in each page, so that a later change of a few entries splits none. */
  private static final int SPARE_BYTES = 96;

  private static final int INTERIOR_INDEX_TYPE = 2;
  private static final int INTERIOR_TABLE_TYPE = 5;
  private static final int LEAF_TYPE_FLAG = 8;
  private static final int POINTER_BYTES = Integer.BYTES;
  private static final int OVERFLOW_BYTES = PAGE_BYTES - POINTER_BYTES;
  private static final int MIN_LOCAL_BYTES = (PAGE_BYTES - 12) * 32 / 255 - 23;
  private static final int MAX_LOCAL_INDEX_BYTES = (PAGE_BYTES - 12) * 64 / 255 - 23;
  private static final int MAX_LOCAL_TABLE_BYTES = PAGE_BYTES - 35;

  private final PageAppender pages;
  private final int rootPageNumber;
  private final boolean isTable;
  private final Level leaves = new Level(0);
  private final List<Level> levels = new ArrayList<>(List.of(leaves));
  private final ByteArrayBuilder cell = new ByteArrayBuilder();
  private long lastRowId;

  private BTreeWriter(PageAppender pages, int rootPageNumber, boolean isTable) {
    this.pages = pages;
    this.rootPageNumber = rootPageNumber;
    this.isTable = isTable;
  }

  /** Replaces a table with row ids, which must have only its root page. */
  public static BTreeWriter forTable(PageAppender pages, int rootPageNumber) {
    return new BTreeWriter(pages, rootPageNumber, true);
  }

  /** Replaces an index or a table {@code WITHOUT ROWID}, which must have only its root page. */
  public static BTreeWriter forIndex(PageAppender pages, int rootPageNumber) {
    return new BTreeWriter(pages, rootPageNumber, false);
  }

  public void addRow(long rowId, RecordBuilder record) throws IOException, SQLException {
    cell.clear();
    cell.appendVarint(record.getByteCount());
    cell.appendVarint(rowId);
    appendPayload(record, MAX_LOCAL_TABLE_BYTES);
    leaves.addCell(cell);
    lastRowId = rowId;
  }

  public void addEntry(RecordBuilder record) throws IOException, SQLException {
    cell.clear();
    cell.appendVarint(record.getByteCount());
    appendPayload(record, MAX_LOCAL_INDEX_BYTES);
    leaves.addCell(cell);
  }

  public void finishTree() throws IOException, SQLException {
    int rightChild = 0;
    for (Level level : levels.subList(0, levels.size() - 1)) {
      rightChild = pages.appendPage(level.finishPage(rightChild));
    }
    pages.replacePage(rootPageNumber, levels.getLast().finishPage(rightChild));
  }

  /** Moves the end of a long record to overflow pages. */
  private void appendPayload(RecordBuilder record, int maxLocalBytes)
      throws IOException, SQLException {
    int start = cell.size;
    record.appendTo(cell);
    int byteCount = cell.size - start;
    if (byteCount <= maxLocalBytes) {
      return;
    }
    int localBytes = MIN_LOCAL_BYTES + (byteCount - MIN_LOCAL_BYTES) % OVERFLOW_BYTES;
    int localEnd = start + (localBytes <= maxLocalBytes ? localBytes : MIN_LOCAL_BYTES);
    int firstPageNumber = pages.getNextPageNumber();
    for (int offset = localEnd; offset < cell.size; offset += OVERFLOW_BYTES) {
      byte[] page = new byte[PAGE_BYTES];
      if (cell.size - offset > OVERFLOW_BYTES) {
        int successor = PageAppender.findSuccessor(pages.getNextPageNumber());
        ByteArrayBuilder.putInteger(page, 0, successor, POINTER_BYTES);
      }
      System.arraycopy(
          cell.bytes, offset, page, POINTER_BYTES, Math.min(OVERFLOW_BYTES, cell.size - offset));
      pages.appendPage(page);
    }
    cell.size = localEnd;
    cell.appendInteger(firstPageNumber, POINTER_BYTES);
  }

  /** The unfinished page at one height. Its cells grow down from its end. */
  private final class Level {
    private final int height;
    private final int headerBytes;
    private final byte[] page = new byte[PAGE_BYTES];
    private final ByteArrayBuilder parentCell = new ByteArrayBuilder();
    private int cellCount;
    private int contentStart = PAGE_BYTES;
    private int lastCellBytes;

    Level(int height) {
      this.height = height;
      headerBytes = height == 0 ? 8 : 12;
    }

    void addCell(ByteArrayBuilder added) throws IOException, SQLException {
      if (cellCount > 0
          && headerBytes + 2 * (cellCount + 1) + SPARE_BYTES > contentStart - added.size) {
        flushPage();
      }
      contentStart -= added.size;
      System.arraycopy(added.bytes, 0, page, contentStart, added.size);
      int pointerOffset = headerBytes + 2 * cellCount++;
      page[pointerOffset] = (byte) (contentStart >> Byte.SIZE);
      page[pointerOffset + 1] = (byte) contentStart;
      lastCellBytes = added.size;
    }

    /** The last cell moves to the parent, except from a table's leaf. So no page is ever empty. */
    private void flushPage() throws IOException, SQLException {
      parentCell.clear();
      parentCell.appendInteger(pages.getNextPageNumber(), POINTER_BYTES);
      int rightChild = 0;
      if (isTable && height == 0) {
        parentCell.appendVarint(lastRowId);
      } else {
        int childBytes = height == 0 ? 0 : POINTER_BYTES;
        for (int index = 0; index < childBytes; index++) {
          rightChild = rightChild << Byte.SIZE | (page[contentStart + index] & 0xFF);
        }
        parentCell.appendBytes(page, contentStart + childBytes, lastCellBytes - childBytes);
        contentStart += lastCellBytes;
        cellCount--;
      }
      pages.appendPage(finishPage(rightChild));
      cellCount = 0;
      contentStart = PAGE_BYTES;
      if (height + 1 == levels.size()) {
        levels.add(new Level(height + 1));
      }
      levels.get(height + 1).addCell(parentCell);
    }

    /** Also zeroes the unallocated region, which would keep copies of other rows. */
    byte[] finishPage(int rightChild) {
      int type = isTable ? INTERIOR_TABLE_TYPE : INTERIOR_INDEX_TYPE;
      page[0] = (byte) (height == 0 ? type | LEAF_TYPE_FLAG : type);
      ByteArrayBuilder.putInteger(page, 3, cellCount, 2);
      ByteArrayBuilder.putInteger(page, 5, contentStart, 2);
      if (height > 0) {
        ByteArrayBuilder.putInteger(page, 8, rightChild, POINTER_BYTES);
      }
      Arrays.fill(page, headerBytes + 2 * cellCount, contentStart, (byte) 0);
      return page;
    }
  }
}
