package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.slf4j.LoggerFactory;

/**
 * Tells, without taking a lock, whether an SQLite file has changed or is locked. Thread-safe.
 *
 * <p>In the rollback journal modes each commit raises the change counter in the file's header
 * before it completes. The file's identity, size and times show a replacement or an overwrite.
 * Commits in WAL mode leave the file alone, so its version includes the {@link WalFiles}.
 *
 * <p>A version is stable once it is older than the resolution of file times. Any later write then
 * changes a time, even one that is rolled back, so a stable version never recurs.
 */
public final class SqliteFileWatch {
  /** Some file systems store times in whole seconds, from a clock that lags by a timer tick. */
  public static final long MIN_STABLE_AGE_MILLIS = 1100;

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

  /**
   * Creates the watch of one database file.
   *
   * @param words the file's status, and its header with the change counter
   * @param walWords the state of the log, or null in a rollback journal mode
   */
  @SuppressWarnings("ArrayRecordComponent") // A version equals only itself.
  public record Version(long[] words, long @Nullable [] walWords, long replacementCount) {
    boolean isWal() {
      return walWords != null;
    }
  }

  /** The state of the file relative to a version. */
  public enum Status {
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

  /** Belongs to the open {@code file}, and is null until that is seen in WAL mode. */
  private @Nullable WalFiles walFiles;

  private @Nullable Version observedVersion;
  private Deadline stabilityDeadline = Deadline.afterMillis(0);

  public SqliteFileWatch(Path path) {
    this.path = path;
    this.replacements = FileReplacements.forPath(path);
    this.file = new NativeFile(path);
  }

  /**
   * Returns the current version if it is stable, which takes an earlier call that saw it too. Call
   * it within a snapshot, so that the file is consistent and has its WAL index.
   */
  public synchronized @Nullable Version findStableVersion() {
    if (observedVersion != null && checkVersion(observedVersion) != Status.CHANGED) {
      return stabilityDeadline.isExpired() && isCurrent(observedVersion) ? observedVersion : null;
    }
    observedVersion = null;
    try {
      observedVersion = readVersion();
      stabilityDeadline = Deadline.afterMillis(MIN_STABLE_AGE_MILLIS);
    } catch (IOException e) {
      LoggerFactory.getLogger(SqliteFileWatch.class).debug("Reading the file's version failed", e);
    }
    return null;
  }

  /** Returns null if changes of this file cannot be watched. */
  public synchronized @Nullable Version readVersion() throws IOException {
    if (!NativeFile.isSupported()) {
      return null;
    }
    replacements.recordFile(Files.readAttributes(path, BasicFileAttributes.class));
    long replacementCount = replacements.getCount();
    file.readStatus(words);
    if (!file.isOpenFor(words)) {
      closeFiles();
      if (!LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(path).type())) {
        return null;
      }
      // If the file was replaced in between, the status is stale: no version is current, and the
      // next call reopens.
      file.openDescriptor(words);
    }
    file.readContent(words, NativeFile.STATUS_WORD_COUNT);
    if ((byte) (words[WRITE_VERSION_WORD] >>> WRITE_VERSION_SHIFT) == ROLLBACK_JOURNAL_VERSION) {
      return new Version(words.clone(), null, replacementCount);
    }
    if (walFiles == null) {
      walFiles = new WalFiles(path.toRealPath());
    } else if (!walFiles.getDatabasePath().equals(path.toRealPath())) {
      // The file has moved. Reopening its index would drop the locks of the open connections.
      return null;
    }
    walFiles.openIndex();
    return new Version(words.clone(), walFiles.readState().clone(), replacementCount);
  }

  /**
   * Returns true only if nothing was committed between {@code version} and this call, and a reader
   * could lock the file.
   */
  boolean isCurrent(Version version) {
    return checkVersion(version) == Status.CURRENT;
  }

  /** Takes three system calls, or five in WAL mode. */
  public synchronized Status checkVersion(Version version) {
    try {
      boolean locked = file.isWriteLocked(PENDING_BYTE, LOCK_BYTE_COUNT, RESERVED_BYTE);
      file.readStatus(words);
      file.readContent(words, NativeFile.STATUS_WORD_COUNT);
      if (!Arrays.equals(words, version.words())
          || (version.isWal()
              && (walFiles == null || !Arrays.equals(walFiles.readState(), version.walWords())))
          || replacements.getCount() != version.replacementCount()) {
        return Status.CHANGED;
      }
      return locked ? Status.LOCKED : Status.CURRENT;
    } catch (IOException unreadable) {
      return Status.CHANGED;
    }
  }

  /** Drops this process's locks on the database. No version is current afterwards. */
  public synchronized void closeFiles() {
    WalFiles closing = walFiles;
    walFiles = null;
    try {
      file.closeDescriptor();
      if (closing != null) {
        closing.closeIndex();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SqliteFileWatch.class).debug("Closing the database file failed", e);
    }
  }
}
