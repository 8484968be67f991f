package org.peerquery.storage.connector.sqlite;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.peerquery.model.SubqueryPriority;

/**
 * The trailer after the last page of an immutable SQLite file, which SQLite ignores: the big-endian
 * CRC-32C of each page, and then an id of the content. {@link PageFile} verifies reads with it.
 */
public final class PageChecksums {
  public static final int PAGE_BYTES = 4096;

  private static final int PAGE_COUNT_OFFSET = 28;
  private static final int PAGES_PER_READ = 64;

  private PageChecksums() {}

  /** Returns the number of pages in a file of {@code byteCount} bytes that has a trailer. */
  public static long countPages(long byteCount) {
    return (byteCount - Long.BYTES) / (PAGE_BYTES + Integer.BYTES);
  }

  /** Replaces all after the last page. A crash leaves a complete trailer, or one without the id. */
  public static void writeTrailer(Path file, long contentId) throws IOException {
    removeTrailer(file);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long pageCount = channel.size() / PAGE_BYTES;
      channel.position(pageCount * PAGE_BYTES);
      for (long pageIndex = 0; pageIndex < pageCount; pageIndex += PAGES_PER_READ) {
        SubqueryPriority.yieldToSubqueries();
        writeBytes(channel, computeChecksums(channel, pageIndex, pageCount));
      }
      channel.force(true);
      writeBytes(channel, ByteBuffer.allocate(Long.BYTES).putLong(0, contentId));
    }
  }

  /** Truncates {@code file} to the page count in its header. */
  private static void removeTrailer(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      int pageCount = readBytes(channel, PAGE_COUNT_OFFSET, Integer.BYTES).getInt();
      channel.truncate(Integer.toUnsignedLong(pageCount) * PAGE_BYTES);
    }
  }

  /** Returns the file offset of the checksum of the page at {@code pageIndex}. */
  static long locateChecksum(long pageIndex, long pageCount) {
    return pageCount * PAGE_BYTES + pageIndex * Integer.BYTES;
  }

  static int computeChecksum(ByteBuffer page) {
    CRC32C checksum = new CRC32C();
    checksum.update(page);
    return (int) checksum.getValue();
  }

  /** Returns the checksums of up to {@link #PAGES_PER_READ} pages from {@code firstIndex} on. */
  private static ByteBuffer computeChecksums(FileChannel channel, long firstIndex, long pageCount)
      throws IOException {
    int count = (int) Math.min(PAGES_PER_READ, pageCount - firstIndex);
    ByteBuffer pages = readBytes(channel, firstIndex * PAGE_BYTES, count * PAGE_BYTES);
    ByteBuffer checksums = ByteBuffer.allocate(count * Integer.BYTES);
    for (int index = 0; index < count; index++) {
      checksums.putInt(computeChecksum(pages.slice(index * PAGE_BYTES, PAGE_BYTES)));
    }
    return checksums.flip();
  }

  private static ByteBuffer readBytes(FileChannel channel, long offset, int length)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("the file ends before offset " + (offset + length));
      }
    }
    return bytes.flip();
  }

  private static void writeBytes(FileChannel channel, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }
}
