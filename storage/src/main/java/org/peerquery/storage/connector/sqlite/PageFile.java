package org.peerquery.storage.connector.sqlite;

import static org.peerquery.storage.connector.sqlite.PageChecksums.PAGE_BYTES;

import java.io.BufferedOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.SubqueryPriority;

/**
 * Reads the pages of an immutable SQLite file, and verifies each with its {@link PageChecksums
 * checksum}. Used by one thread.
 *
 * <p>The file is either complete or an <i>overlay</i>: a sparse file with only the pages that
 * differ from its {@linkplain #resolveBase base file}. An overlay's checksums are followed by a
 * bitmap of its own pages, the page count, the content id and {@link #OVERLAY_MARKER}.
 */
public final class PageFile implements PageSource {
  static final long OVERLAY_MARKER = 0x4f7665726c617931L;
  private static final int OVERLAY_FOOTER_BYTES = 3 * Long.BYTES;
  private static final int CHECKSUMS_PER_READ = 1024;

  /** Holds all checksums of 4 GB. */
  private static final int CHECKSUM_BLOCK_COUNT = 1024;

  private static final int BUFFER_BYTES = 64 * PAGE_BYTES;

  private record ChecksumBlock(int firstPageIndex, ByteBuffer checksums) {}

  /** By real path, the number of open instances. */
  private static final Map<Path, Integer> OPEN_COUNTS = new ConcurrentHashMap<>();

  private final Path realPath;

  // Unlike a channel, these stay open when the thread is interrupted.
  private final RandomAccessFile file;
  private @Nullable RandomAccessFile base;

  private final @Nullable ChecksumBlock[] checksumBlocks = new ChecksumBlock[CHECKSUM_BLOCK_COUNT];
  private BitSet overlayPages = new BitSet(0);
  private int pageCount;
  private long contentId;

  private PageFile(Path realPath, RandomAccessFile file) {
    this.realPath = realPath;
    this.file = file;
  }

  /** A file without a trailer opens too, with an arbitrary content id. */
  public static PageFile openFile(Path path) throws IOException {
    Path realPath = path.toRealPath();
    OPEN_COUNTS.merge(realPath, 1, Integer::sum);
    PageFile opened = null;
    try {
      opened = new PageFile(realPath, new RandomAccessFile(realPath.toFile(), "r"));
      opened.readTrailer();
      return opened;
    } catch (IOException | RuntimeException e) {
      if (opened == null) {
        countClosing(realPath);
      } else {
        opened.close();
      }
      throw e;
    }
  }

  /** Returns the hard link to the file from which {@code overlay} takes its other pages. */
  public static Path resolveBase(Path overlay) {
    return overlay.resolveSibling(overlay.getFileName() + ".base");
  }

  /** Returns whether this process reads the file that was opened at {@code realPath}. */
  public static boolean isOpen(Path realPath) {
    return OPEN_COUNTS.containsKey(realPath);
  }

  /**
   * Returns false if {@code path} is missing, has an unreadable block or differs from its trailer.
   * Another failure to open it is thrown, since that can be transient.
   */
  public static boolean verifyFile(Path path) throws IOException {
    try (PageFile pages = openFile(path)) {
      pages.copyPages(OutputStream.nullOutputStream());
      return pages.pageCount > 0;
    } catch (InterruptedIOException e) {
      throw e;
    } catch (FileNotFoundException e) {
      if (Files.exists(path)) {
        throw e;
      }
      return false;
    } catch (NoSuchFileException | DamagedFileException e) {
      return false;
    }
  }

  public long getContentId() {
    return contentId;
  }

  public int getPageCount() {
    return pageCount;
  }

  public boolean isOverlay() {
    return base != null;
  }

  /** Returns the indexes of the pages that an overlay does not read from its base file. */
  public BitSet getOverlayPages() {
    return (BitSet) overlayPages.clone();
  }

  @Override
  public void readPage(int pageIndex, byte[] page) throws IOException {
    if (pageIndex >= pageCount) {
      throw new DamagedFileException(realPath + " lacks the page at index " + pageIndex, null);
    }
    readBytes(
        base == null || overlayPages.get(pageIndex) ? file : base, locatePage(pageIndex), page);
    if (PageChecksums.computeChecksum(ByteBuffer.wrap(page)) != readChecksum(pageIndex)) {
      throw new DamagedFileException(
          "the page at index " + pageIndex + " of " + realPath + " differs from its checksum",
          null);
    }
  }

  /** Replaces the content of {@code destination} with all pages, without a trailer. */
  public void copyPages(Path destination) throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(destination), BUFFER_BYTES)) {
      copyPages(output);
    }
  }

  /** Returns those of an overlay's pages that its base file now has with other content. */
  public BitSet findChangedPages() throws IOException {
    BitSet changed = new BitSet();
    if (base == null) {
      return changed;
    }
    long basePageCount = base.length() / PAGE_BYTES;
    byte[] page = new byte[PAGE_BYTES];
    byte[] basePage = new byte[PAGE_BYTES];
    for (int index = overlayPages.nextSetBit(0);
        index >= 0;
        index = overlayPages.nextSetBit(index + 1)) {
      if (index < basePageCount) {
        readBytes(file, locatePage(index), page);
        readBytes(base, locatePage(index), basePage);
      }
      changed.set(index, index >= basePageCount || !Arrays.equals(page, basePage));
    }
    return changed;
  }

  /**
   * Makes the base file a complete and synced file with this overlay's content. The overlay stays
   * valid throughout, so this can be repeated after a crash.
   *
   * @param changedPages the result of {@link #findChangedPages}
   */
  public void mergeIntoBase(BitSet changedPages) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(resolveBase(realPath).toFile(), "rw")) {
      copyPages(changedPages, output);
      byte[] buffer = new byte[BUFFER_BYTES];
      long end = PageChecksums.locateChecksum(pageCount, pageCount);
      output.seek(locatePage(pageCount));
      for (long offset = locatePage(pageCount); offset < end; offset += buffer.length) {
        buffer = end - offset < buffer.length ? new byte[(int) (end - offset)] : buffer;
        readBytes(file, offset, buffer);
        output.write(buffer);
      }
      output.writeLong(contentId);
      output.setLength(end + Long.BYTES);
      output.getFD().sync();
    }
  }

  @Override
  public void close() throws IOException {
    try (RandomAccessFile _ = file;
        RandomAccessFile _ = base) {
      countClosing(realPath);
    }
  }

  /** Writes {@code pages} at their offsets in {@code output}. */
  void copyPages(BitSet pages, RandomAccessFile output) throws IOException {
    byte[] page = new byte[PAGE_BYTES];
    for (int index = pages.nextSetBit(0); index >= 0; index = pages.nextSetBit(index + 1)) {
      readPage(index, page);
      output.seek(locatePage(index));
      output.write(page);
    }
  }

  int readChecksum(int pageIndex) throws IOException {
    int firstIndex = pageIndex - pageIndex % CHECKSUMS_PER_READ;
    int slot = pageIndex / CHECKSUMS_PER_READ % CHECKSUM_BLOCK_COUNT;
    ChecksumBlock block = checksumBlocks[slot];
    if (block == null || block.firstPageIndex != firstIndex) {
      byte[] bytes = new byte[Math.min(CHECKSUMS_PER_READ, pageCount - firstIndex) * Integer.BYTES];
      readBytes(file, PageChecksums.locateChecksum(firstIndex, pageCount), bytes);
      block = new ChecksumBlock(firstIndex, ByteBuffer.wrap(bytes));
      checksumBlocks[slot] = block;
    }
    return block.checksums.getInt((pageIndex - firstIndex) * Integer.BYTES);
  }

  static long locatePage(int pageIndex) {
    return (long) pageIndex * PAGE_BYTES;
  }

  private void copyPages(OutputStream output) throws IOException {
    byte[] page = new byte[PAGE_BYTES];
    for (int index = 0; index < pageCount; index++) {
      SubqueryPriority.yieldToSubqueries();
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("the read of " + realPath + " was cancelled");
      }
      readPage(index, page);
      output.write(page);
    }
  }

  private void readTrailer() throws IOException {
    long byteCount = file.length();
    if (byteCount <= PAGE_BYTES) {
      return;
    }
    ByteBuffer footer = ByteBuffer.allocate(OVERLAY_FOOTER_BYTES);
    readBytes(file, byteCount - OVERLAY_FOOTER_BYTES, footer.array());
    long overlayPageCount = footer.getLong();
    long overlayId = footer.getLong();
    long last = footer.getLong();
    if (last != OVERLAY_MARKER
        || overlayPageCount < 0
        || overlayPageCount > byteCount / PAGE_BYTES) {
      contentId = last;
      pageCount = Math.toIntExact(PageChecksums.countPages(byteCount));
      return;
    }
    contentId = overlayId;
    pageCount = Math.toIntExact(overlayPageCount);
    byte[] bitmap = new byte[Math.ceilDiv(pageCount, Byte.SIZE)];
    readBytes(file, PageChecksums.locateChecksum(pageCount, pageCount), bitmap);
    overlayPages = BitSet.valueOf(bitmap).get(0, pageCount);
    base = openBase();
  }

  /** A merge that has just ended has renamed the base file to this overlay's name. */
  private RandomAccessFile openBase() throws IOException {
    try {
      return new RandomAccessFile(resolveBase(realPath).toFile(), "r");
    } catch (FileNotFoundException e) {
      if (Files.exists(resolveBase(realPath))) {
        throw e;
      }
      return new RandomAccessFile(realPath.toFile(), "r");
    }
  }

  private void readBytes(RandomAccessFile source, long offset, byte[] bytes) throws IOException {
    try {
      source.seek(offset);
      source.readFully(bytes);
    } catch (IOException e) {
      throw new DamagedFileException("cannot read " + realPath + " at offset " + offset, e);
    }
  }

  private static void countClosing(Path realPath) {
    OPEN_COUNTS.computeIfPresent(realPath, (_, count) -> count == 1 ? null : count - 1);
  }

  private static final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1L;

    DamagedFileException(String message, @Nullable IOException cause) {
      super(message, cause);
    }
  }
}
