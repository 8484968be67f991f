package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  static final long MAX_PAGE_COUNT = 1L << 25;

  private static final int PAGES_PER_READ = 64;
  private static final int INTERIOR_INDEX = 2;
  private static final int INTERIOR_TABLE = 5;
  private static final int LEAF_INDEX = 10;
  private static final int LEAF_TABLE = 13;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int CONTENT_START_OFFSET = 5;

  private PageScrubber() {}

  /** Skips the first page, which holds only the header and the schema. */
  static void scrubFile(Path file) throws IOException {
    ByteBuffer pages = ByteBuffer.allocate(PAGES_PER_READ * PAGE_BYTES);
    ByteBuffer zeros = ByteBuffer.allocate(PAGE_BYTES);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      for (long position = PAGE_BYTES; channel.read(pages.clear(), position) >= PAGE_BYTES; ) {
        int pageCount = pages.position() / PAGE_BYTES;
        for (int index = 0; index < pageCount; index++, position += PAGE_BYTES) {
          ByteBuffer page = pages.slice(index * PAGE_BYTES, PAGE_BYTES);
          int start = findUnallocatedStart(page);
          int length = page.getChar(CONTENT_START_OFFSET) - start;
          if (start > 0 && !page.slice(start, length).equals(zeros.clear().limit(length))) {
            while (zeros.hasRemaining()) {
              channel.write(zeros, position + start + zeros.position());
            }
          }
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
