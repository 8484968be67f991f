package org.peerquery.storage.bulk;

import static org.peerquery.storage.connector.sqlite.PageChecksums.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import org.peerquery.model.SubqueryPriority;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Adds pages to a closed SQLite file. Page numbers start at 1. Used by one thread. */
public final class PageAppender implements AutoCloseable {
  /** SQLite reserves this page for its locks. */
  private static final int LOCK_PAGE_NUMBER = (1 << 30) / PAGE_BYTES + 1;

  private static final int PAGE_COUNT_OFFSET = 28;
  private static final int BUFFER_PAGE_COUNT = 64;

  private final FileChannel channel;
  private final long maxPageCount;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_PAGE_COUNT * PAGE_BYTES);
  private int pageCount;

  public PageAppender(Path file, long maxPageCount) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
    this.maxPageCount = Math.min(maxPageCount, Integer.MAX_VALUE);
    pageCount = Math.toIntExact(file.toFile().length() / PAGE_BYTES);
  }

  /** Writes the remaining pages and the header's page count, and returns that count. */
  public int finishFile() throws IOException {
    flushBuffer();
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, pageCount), PAGE_COUNT_OFFSET);
    return pageCount;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Returns the number of the page that is appended after the one with {@code pageNumber}. */
  static int findSuccessor(int pageNumber) {
    return pageNumber + (pageNumber + 1 == LOCK_PAGE_NUMBER ? 2 : 1);
  }

  int getNextPageNumber() {
    return findSuccessor(pageCount);
  }

  /** Returns the page's number. Throws {@code SQLITE_FULL} beyond the maximum page count. */
  int appendPage(byte[] page) throws IOException, SQLException {
    int pageNumber = getNextPageNumber();
    if (pageNumber >= maxPageCount) {
      throw new SQLiteException(
          "the file would exceed " + maxPageCount + " pages", SQLiteErrorCode.SQLITE_FULL);
    }
    if (!buffer.hasRemaining() || pageNumber > pageCount + 1) {
      flushBuffer();
    }
    SubqueryPriority.yieldToSubqueries();
    buffer.put(page);
    pageCount = pageNumber;
    return pageNumber;
  }

  /** Overwrites a page that the file had at the start. */
  void replacePage(int pageNumber, byte[] page) throws IOException {
    writeBytes(ByteBuffer.wrap(page), (pageNumber - 1L) * PAGE_BYTES);
  }

  private void flushBuffer() throws IOException {
    buffer.flip();
    writeBytes(buffer, (long) pageCount * PAGE_BYTES - buffer.limit());
    buffer.clear();
  }

  private void writeBytes(ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }
}
