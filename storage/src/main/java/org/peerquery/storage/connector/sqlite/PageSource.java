package org.peerquery.storage.connector.sqlite;

import java.io.Closeable;
import java.io.IOException;

/** The pages of one SQLite connection, which {@link ChecksumVfs} reads. Used by one thread. */
public interface PageSource extends Closeable {
  /** Fills {@code page}, which has {@link PageChecksums#PAGE_BYTES}. */
  void readPage(int pageIndex, byte[] page) throws IOException;
}
