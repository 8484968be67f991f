package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Reads the state of an SQLite database's write-ahead log, with two system calls and no lock. Used
 * by one thread at a time.
 *
 * <p>A commit writes frames to the {@code -wal} file, and then publishes them in the 48-byte header
 * of the WAL index, the {@code -shm} file, from which every reader takes its snapshot. That header
 * holds a commit counter, the frame count, the log's salt and the last frame's checksum, so it
 * changes before the commit returns or is visible.
 *
 * <p>A writer in exclusive locking mode keeps the index in its heap, and one that finds no other
 * connection creates a new index. The log's identity, size and modification time show their
 * commits.
 */
final class WalFiles {
  /** A connection of the root user sets the log's owner when it opens, which changes the ctime. */
  private static final int LOG_WORD_COUNT = NativeFile.STATUS_WORD_COUNT_WITHOUT_CTIME;

  private final Path databasePath;
  private final NativeFile log;

  /** Closing it drops this process's locks on the index, so it stays open until it is replaced. */
  private final NativeFile index;

  private final long[] words = new long[LOG_WORD_COUNT + NativeFile.CONTENT_WORD_COUNT];

  /** {@code databasePath} must hold no symbolic link, since SQLite resolves them. */
  WalFiles(Path databasePath) {
    this.databasePath = databasePath;
    this.log = new NativeFile(Path.of(databasePath + "-wal"));
    this.index = new NativeFile(Path.of(databasePath + "-shm"));
  }

  Path getDatabasePath() {
    return databasePath;
  }

  /** Opens the index, unless the file that its path names is open. */
  void openIndex() throws IOException {
    index.readStatus(words);
    if (!index.isOpenFor(words)) {
      index.openDescriptor(words);
    }
  }

  /** Returns the log's status and the index's header, in an array that the next call overwrites. */
  long[] readState() throws IOException {
    log.readStatus(words);
    index.readContent(words, LOG_WORD_COUNT);
    return words;
  }

  void closeIndex() throws IOException {
    index.closeDescriptor();
  }
}
