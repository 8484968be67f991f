package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.storage.connector.sqlite.PageChecksums;

/**
 * Zeroes the unallocated region of each B-tree page in a closed SQLite file, as laid out in
 * https://sqlite.org/fileformat.html#b_tree_pages. When SQLite rebalances pages it can leave copies
 * of moved rows there, which {@code secure_delete} does not reach (journal/snapshot-store.md).
 */
final class PageScrubber {
  static final int PAGE_BYTES = PageChecksums.PAGE_BYTES;

  /**
   * Every other page begins with a page number. Below this count, that number's first byte is 0 or
   * 1, which is no type of a B-tree page.
   */
  private static final long MAX_PAGE_COUNT = 1L << 25;

  private static final int INTERIOR_INDEX = 2;
  private static final int INTERIOR_TABLE = 5;
  private static final int LEAF_INDEX = 10;
  private static final int LEAF_TABLE = 13;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int CONTENT_START_OFFSET = 5;

  private PageScrubber() {}

  static boolean canScrub(long byteCount) {
    return byteCount / PAGE_BYTES < MAX_PAGE_COUNT;
  }

  static void scrubFile(Path file) throws IOException {
    BitSet pageIndexes = new BitSet();
    pageIndexes.set(0, Math.toIntExact(Files.size(file) / PAGE_BYTES));
    scrubPages(file, pageIndexes);
  }

  /** Skips the first page, which holds only the header and the schema. */
  static void scrubPages(Path file, BitSet pageIndexes) throws IOException {
    byte[] zeros = new byte[PAGE_BYTES];
    byte[] page = new byte[PAGE_BYTES];
    try (RandomAccessFile pages = new RandomAccessFile(file.toFile(), "rw")) {
      for (int index = pageIndexes.nextSetBit(1);
          index >= 0;
          index = pageIndexes.nextSetBit(index + 1)) {
        SubqueryPriority.yieldToSubqueries();
        long position = (long) index * PAGE_BYTES;
        pages.seek(position);
        pages.readFully(page);
        int start = findUnallocatedStart(ByteBuffer.wrap(page));
        int end = ByteBuffer.wrap(page).getChar(CONTENT_START_OFFSET);
        if (start > 0 && !Arrays.equals(page, start, end, zeros, start, end)) {
          pages.seek(position + start);
          pages.write(zeros, start, end - start);
        }
      }
    }
  }

  /** Returns the offset after the cell pointers, or 0 if {@code page} is no B-tree page. */
  private static int findUnallocatedStart(ByteBuffer page) {
    int pointerBytes = Character.BYTES * page.getChar(CELL_COUNT_OFFSET);
    return switch (page.get(0)) {
      case LEAF_INDEX, LEAF_TABLE -> 8 + pointerBytes;
      case INTERIOR_INDEX, INTERIOR_TABLE -> 12 + pointerBytes;
      default -> 0;
    };
  }
}
