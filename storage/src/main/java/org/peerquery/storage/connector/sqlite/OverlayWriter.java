package org.peerquery.storage.connector.sqlite;

import static org.peerquery.storage.connector.sqlite.PageChecksums.PAGE_BYTES;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Writes the {@linkplain PageFile overlay} that holds the changes of one SQLite connection to
 * another file. The overlay has the same base file as that source, or the source itself if that is
 * complete. Used once, by one thread.
 */
public final class OverlayWriter implements PageSource {
  private static final int CHECKSUMS_PER_WRITE = 16 << 10;

  private final PageFile source;
  private final RandomAccessFile output;
  private final BitSet pages;

  /**
   * {@code file} must be empty. The caller closes {@code source} after this.
   *
   * @param copiedPages the pages that the overlay holds even if it does not change them
   */
  public OverlayWriter(PageFile source, BitSet copiedPages, Path file) throws IOException {
    this.source = source;
    pages = source.findChangedPages();
    pages.or(copiedPages.get(0, source.getPageCount()));
    // The header has the page count.
    pages.set(0);
    output = new RandomAccessFile(file.toFile(), "rw");
    try {
      output.setLength(PageFile.locatePage(source.getPageCount()));
      source.copyPages(pages, output);
    } catch (IOException e) {
      output.close();
      throw e;
    }
  }

  @Override
  public void readPage(int pageIndex, byte[] page) throws IOException {
    if (pageIndex < source.getPageCount() && !pages.get(pageIndex)) {
      source.readPage(pageIndex, page);
    } else if (PageFile.locatePage(pageIndex) >= output.length()) {
      Arrays.fill(page, (byte) 0);
    } else {
      output.seek(PageFile.locatePage(pageIndex));
      output.readFully(page);
    }
  }

  /** Returns the indexes of the pages in the overlay. The connection must be closed. */
  public BitSet listPages() throws IOException {
    int pageCount = countPages();
    if (pageCount < source.getPageCount()) {
      throw new IOException("the overlay has fewer pages than its source");
    }
    pages.set(source.getPageCount(), pageCount);
    return (BitSet) pages.clone();
  }

  /** Ends the file, which the caller syncs. The connection must be closed. */
  public void writeTrailer(long contentId) throws IOException {
    BitSet ownPages = listPages();
    int pageCount = countPages();
    byte[] page = new byte[PAGE_BYTES];
    for (int first = 0; first < pageCount; first += CHECKSUMS_PER_WRITE) {
      int end = Math.min(pageCount, first + CHECKSUMS_PER_WRITE);
      ByteBuffer checksums = ByteBuffer.allocate((end - first) * Integer.BYTES);
      for (int index = first; index < end; index++) {
        if (ownPages.get(index)) {
          readPage(index, page);
          checksums.putInt(PageChecksums.computeChecksum(ByteBuffer.wrap(page)));
        } else {
          checksums.putInt(source.readChecksum(index));
        }
      }
      output.seek(PageChecksums.locateChecksum(first, pageCount));
      output.write(checksums.array());
    }
    output.write(Arrays.copyOf(ownPages.toByteArray(), Math.ceilDiv(pageCount, Byte.SIZE)));
    output.writeLong(pageCount);
    output.writeLong(contentId);
    output.writeLong(PageFile.OVERLAY_MARKER);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** Adds the page at {@code pageIndex}, which SQLite writes to the file itself. */
  void addPage(int pageIndex) {
    pages.set(pageIndex);
  }

  private int countPages() throws IOException {
    return Math.toIntExact(output.length() / PAGE_BYTES);
  }
}
