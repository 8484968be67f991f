package org.peerquery.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells, without taking a lock, whether an SQLite file has changed or is locked. Thread-safe.
 *
 * <p>In the rollback journal modes each commit raises the change counter in the file's header
 * before it completes. The file's identity, size and times show a replacement or an overwrite.
 * Commits in WAL mode leave the header alone, so such a file has no version.
 */
final class SqliteFileWatch {
  /** Network file systems cache a file's pages and attributes until a lock is taken. */
  private static final Set<String> LOCAL_FILE_SYSTEMS =
      Set.of(
          "ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay", "apfs", "hfs");

  /** Header byte 18, the write version, is 1 in the rollback journal modes and 2 in WAL mode. */
  private static final int WRITE_VERSION_WORD = NativeFile.STATUS_WORD_COUNT + 2;

  private static final int WRITE_VERSION_SHIFT = 16;
  private static final int ROLLBACK_JOURNAL_VERSION = 1;

  // The bytes that SQLite locks. A RESERVED lock still admits readers.
  private static final long PENDING_BYTE = 1L << 30;
  private static final long RESERVED_BYTE = PENDING_BYTE + 1;
  private static final long LOCK_BYTE_COUNT = 512;

  /** {@code words} hold the file's status, and its header with the change counter. */
  @SuppressWarnings("ArrayRecordComponent") // Compared only by checkVersion.
  record Version(long[] words, long replacementCount) {}

  /** The state of the file relative to a version. */
  enum Status {
    CURRENT,
    /** Unchanged so far, but a writer's lock excludes readers. */
    LOCKED,
    /** Written, replaced, missing or unreadable. */
    CHANGED
  }

  private final Path path;
  private final FileReplacements replacements;

  /**
   * Closing it drops this process's locks on the file, so it stays open until the file is replaced.
   */
  private final NativeFile file;

  private final long[] words =
      new long[NativeFile.STATUS_WORD_COUNT + NativeFile.CONTENT_WORD_COUNT];

  /** The status just before the file was opened, or null while it is closed. */
  private long @Nullable [] openedStatus;

  SqliteFileWatch(Path path) {
    this.path = path;
    this.replacements = FileReplacements.forPath(path);
    this.file = new NativeFile(path);
  }

  /** Returns null if changes of this file cannot be watched. */
  @Nullable Version readVersion() throws IOException {
    if (!LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(path).type())
        || !NativeFile.isSupported()) {
      return null;
    }
    synchronized (this) {
      replacements.recordFile(Files.readAttributes(path, BasicFileAttributes.class));
      long replacementCount = replacements.getCount();
      file.readStatus(words);
      if (openedStatus == null || !NativeFile.isSameInode(words, openedStatus)) {
        closeFile();
        file.openDescriptor();
        // If the file was replaced in between, the status is stale: no version is current, and the
        // next call reopens.
        openedStatus = words.clone();
      }
      file.readContent(words, NativeFile.STATUS_WORD_COUNT);
      return (byte) (words[WRITE_VERSION_WORD] >>> WRITE_VERSION_SHIFT) == ROLLBACK_JOURNAL_VERSION
          ? new Version(words.clone(), replacementCount)
          : null;
    }
  }

  /**
   * Returns true only if nothing was committed between {@code version} and this call, and a reader
   * could lock the file.
   */
  boolean isCurrent(Version version) {
    return checkVersion(version) == Status.CURRENT;
  }

  /** Takes three system calls. */
  synchronized Status checkVersion(Version version) {
    if (openedStatus == null) {
      return Status.CHANGED;
    }
    try {
      boolean locked = file.isWriteLocked(PENDING_BYTE, LOCK_BYTE_COUNT, RESERVED_BYTE);
      file.readStatus(words);
      file.readContent(words, NativeFile.STATUS_WORD_COUNT);
      if (!Arrays.equals(words, version.words())
          || replacements.getCount() != version.replacementCount()) {
        return Status.CHANGED;
      }
      return locked ? Status.LOCKED : Status.CURRENT;
    } catch (IOException unreadable) {
      return Status.CHANGED;
    }
  }

  synchronized void closeFile() throws IOException {
    openedStatus = null;
    file.closeDescriptor();
  }
}
