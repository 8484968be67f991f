package org.peerquery.storage.connector.sqlite;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.slf4j.LoggerFactory;

/**
 * Tells, without a lock or a connection, whether an SQLite database has changed. Thread-safe.
 *
 * <p>A write to the database file changes its {@link FileStatus}. A commit in WAL mode changes the
 * header of the WAL index, the {@code -shm} file, before any reader can see it. A writer in
 * exclusive locking mode has no such file, and changes the log's size or time.
 *
 * <p>Closing any descriptor of a file drops all of the process's POSIX locks on it, after which a
 * writer could delete a log that it has not applied. So a process has one watch for each path,
 * which closes a descriptor only once its file was replaced and no session holds a lock.
 */
public final class SqliteFileWatch implements StateWatch {
  /** Network file systems cache a file's pages and attributes until a lock is taken. */
  private static final Set<String> LOCAL_FILE_SYSTEMS =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  private static final int READ_VERSION_OFFSET = 19;
  private static final int WAL_READ_VERSION = 2;
  private static final int INDEX_HEADER_BYTES = 48;
  private static final int SALT_OFFSET = 32;
  private static final int BACKFILL_COUNT_OFFSET = 2 * INDEX_HEADER_BYTES;
  private static final int JOURNAL_HEADER_BYTES = 28;

  /** A writer that closes can delete the WAL index between its status and its opening. */
  private static final int MAX_INDEX_RETRY_COUNT = 16;

  /** A short-lived writer ends within this time, and then never meets a lock of ours. */
  private static final long WRITER_WAIT_MILLIS = 100;

  /** After a wait that did not end in time, more are likely to fail. */
  private static final long WAIT_BACKOFF_MILLIS = 1000;

  /** The most new paths between two sweeps, which bounds the descriptors of deleted files. */
  private static final int MAX_SWEEP_INTERVAL = 512;

  private static final Map<Path, SqliteFileWatch> BY_PATH = new HashMap<>();
  private static int sweepThreshold = 16;

  /** A write-ahead log that is not empty. */
  record LogStatus(Object fileKey, long size, FileTime modifiedTime, String indexHeader) {}

  /**
   * One committed state. It is never current again after another was seen, even if a symbolic link
   * returns to its file.
   *
   * @param log null if the database file holds every commit
   */
  public record Version(long stateId, FileStatus database, @Nullable LogStatus log)
      implements StateWatch.Version {
    @Override
    public String findPersistentKey() {
      return database + " " + log;
    }
  }

  /**
   * What one look at the files showed.
   *
   * @param version null if the file cannot be watched, or changed too recently to show another
   *     write
   * @param isLocked whether a writer's lock excludes readers
   * @param isSelfContained whether the database file alone is the state {@code version}
   */
  record Observation(
      FileStatus database,
      @Nullable Version version,
      boolean isWal,
      boolean hasLog,
      boolean isLocked,
      boolean isSelfContained) {}

  /** The descriptors of one database file. {@code locks} is null if it cannot be watched. */
  private static final class OpenFile {
    final Object fileKey;
    final RandomAccessFile content;
    final @Nullable FileLocks locks;
    final boolean hasExactTimes;
    int sharedLockCount;

    OpenFile(FileStatus status) throws IOException {
      String fileSystem = Files.getFileStore(status.path()).type();
      boolean isWatchable = FileLocks.isSupported() && LOCAL_FILE_SYSTEMS.contains(fileSystem);
      hasExactTimes = FileStatus.hasExactTimes(fileSystem, System.getProperty("os.version", ""));
      fileKey = status.fileKey();
      content = new RandomAccessFile(status.path().toFile(), "r");
      locks = isWatchable ? new FileLocks(status.path()) : null;
    }
  }

  /** The {@code -wal} and {@code -shm} files beside {@code databasePath}. */
  private record Companions(Path databasePath, StatusReader log, StatusReader index) {}

  /** A SHARED lock: nobody can change the journal mode, or delete the log. */
  interface SharedLock {
    void releaseLock();
  }

  private final Path path;
  private final List<Closeable> retiredDescriptors = new ArrayList<>();
  private final KeptLog keptLog = new KeptLog();
  private @Nullable StatusReader databaseReader;
  private @Nullable Companions companions;
  private @Nullable OpenFile file;
  private @Nullable RandomAccessFile index;
  private @Nullable Object indexKey;
  private @Nullable Observation last;
  private Instant lastTime = Instant.MIN;
  private @Nullable Deadline writerDeadline;
  private Deadline backoffDeadline = Deadline.afterMillis(0);
  private int lockingSessionCount;

  private SqliteFileWatch(Path path) {
    this.path = path;
  }

  public static SqliteFileWatch forPath(Path path) {
    synchronized (BY_PATH) {
      if (BY_PATH.size() >= sweepThreshold) {
        BY_PATH.values().forEach(SqliteFileWatch::releaseDeletedFile);
        sweepThreshold = BY_PATH.size() + Math.min(BY_PATH.size(), MAX_SWEEP_INTERVAL);
      }
      return BY_PATH.computeIfAbsent(path.toAbsolutePath(), SqliteFileWatch::new);
    }
  }

  /** Returns null if the file cannot be watched, or was written in the last milliseconds. */
  public @Nullable Version readVersion() throws IOException {
    return observeFiles().version();
  }

  @Override
  public void checkVersion(StateWatch.Version version, Consumer<Status> listener) {
    listener.accept(checkVersion(version));
  }

  public Status checkVersion(StateWatch.Version version) {
    try {
      Observation observation = observeFiles();
      if (!Objects.equals(version, observation.version())) {
        return Status.CHANGED;
      }
      return observation.isLocked() ? Status.UNKNOWN : Status.CURRENT;
    } catch (IOException unreadable) {
      return Status.CHANGED;
    }
  }

  /**
   * Applies a log that this process has kept, before it stops reading the file. A program that is
   * closing has already seen the lock, so this waits briefly for it.
   */
  public void removeKeptLog() {
    Deadline deadline = Deadline.afterMillis(WRITER_WAIT_MILLIS);
    LockedAccess access = new LockedAccess(this);
    while (!access.removeKeptLog() && !deadline.isExpired()) {
      LockSupport.parkNanos(Catalog.LOCK_RETRY_NANOS);
    }
  }

  KeptLog getKeptLog() {
    return keptLog;
  }

  synchronized boolean hasLockingSession() {
    return lockingSessionCount > 0;
  }

  Path getPath() {
    return path;
  }

  synchronized Observation observeFiles() throws IOException {
    Observation previous = last;
    last = null;
    Instant now = Instant.now();
    Observation observation = readObservation(previous, now, readDatabaseStatus());
    boolean mayBeAnotherWriter =
        previous != null
            && !Objects.equals(previous.database(), observation.database())
            && now.isAfter(lastTime.plusMillis(WRITER_WAIT_MILLIS));
    if (observation.isSelfContained()) {
      writerDeadline = null;
    } else if (writerDeadline == null || mayBeAnotherWriter) {
      writerDeadline = Deadline.afterMillis(WRITER_WAIT_MILLIS);
    }
    last = observation;
    lastTime = now;
    return observation;
  }

  /** Returns whether a writer is worth waiting for. One that stays is waited for only once. */
  synchronized boolean hasRecentWriter() {
    if (!isWatchable() || writerDeadline == null || !backoffDeadline.isExpired()) {
      return false;
    }
    if (writerDeadline.isExpired()) {
      backoffDeadline = Deadline.afterMillis(WAIT_BACKOFF_MILLIS);
      return false;
    }
    return true;
  }

  /** {@code database} was read after {@code now}. */
  synchronized Observation readObservation(
      @Nullable Observation previous, Instant now, FileStatus database) throws IOException {
    OpenFile opened = openFile(database);
    boolean isLocked = opened.locks != null && opened.locks.excludesReaders();
    LogStatus log = readLogStatus(database, /* retryCount= */ 0);
    // A checkpoint since the first status can have moved a commit out of the log.
    boolean isConsistent = log != null || database.equals(readDatabaseStatus());
    Version version = previous == null ? null : previous.version();
    if (previous != null
        && isConsistent
        && version != null
        && Objects.equals(version.database(), database)
        && Objects.equals(version.log(), log)) {
      boolean isSelfContained =
          previous.isSelfContained() || (log == null && !isLocked && !hasJournal(database.path()));
      return new Observation(
          database, version, previous.isWal(), log != null, isLocked, isSelfContained);
    }
    opened.content.seek(READ_VERSION_OFFSET);
    boolean isWal = log != null || opened.content.read() == WAL_READ_VERSION;
    boolean hasVersion =
        isConsistent && opened.locks != null && database.isStableAt(now, opened.hasExactTimes);
    return new Observation(
        database,
        hasVersion ? new Version(Session.createStateId(), database, log) : null,
        isWal,
        log != null,
        isLocked,
        hasVersion && log == null && !isLocked && !hasJournal(database.path()));
  }

  /** Returns whether the file that was observed last has versions, and its locks can be tested. */
  synchronized boolean isWatchable() {
    return file != null && file.locks != null;
  }

  /** Returns false if the file that was observed last cannot be watched. */
  synchronized boolean hasLockHolder() throws IOException {
    return file != null && file.locks != null && file.locks.hasLockHolder();
  }

  /** Returns whether a writer waits for the readers of the file, or has excluded them. */
  synchronized boolean hasPendingWriter() throws IOException {
    return file != null && file.locks != null && file.locks.excludesReaders();
  }

  /**
   * Returns the salt of the log and the count of its frames that checkpoints have copied into the
   * database, or null if they have copied none. It reads the index that was observed last.
   */
  synchronized @Nullable String readCheckpointPosition() throws IOException {
    if (index == null || index.length() < BACKFILL_COUNT_OFFSET + Integer.BYTES) {
      return null;
    }
    index.seek(BACKFILL_COUNT_OFFSET);
    int backfillCount = index.readInt();
    index.seek(SALT_OFFSET);
    return backfillCount == 0 ? null : index.readLong() + " " + backfillCount;
  }

  /**
   * Locks the file that was observed last, if it can be watched. Returns null if a writer's lock
   * prevents that.
   */
  synchronized @Nullable SharedLock tryLockShared() {
    OpenFile locked = file;
    FileLocks locks = locked == null ? null : locked.locks;
    if (locked == null || locks == null) {
      return () -> {};
    }
    if (locked.sharedLockCount == 0 && !locks.tryLockShared()) {
      return null;
    }
    locked.sharedLockCount++;
    return () -> {
      synchronized (this) {
        if (--locked.sharedLockCount == 0) {
          locks.unlockShared();
        }
      }
    };
  }

  /**
   * Reads the database file {@code fileKey} at {@code offset}, without opening a descriptor.
   * Returns the number of bytes, or -1 at its end. Throws if another file has replaced it.
   */
  synchronized int readContent(Object fileKey, long offset, byte[] buffer) throws IOException {
    if (file == null || !file.fileKey.equals(fileKey)) {
      throw new IOException("the file " + path + " was replaced");
    }
    file.content.seek(offset);
    return file.content.read(buffer);
  }

  /** Keeps all descriptors open until {@link #endLocking}. */
  synchronized void beginLocking() {
    lockingSessionCount++;
  }

  synchronized void endLocking() {
    lockingSessionCount--;
    closeRetiredDescriptors();
  }

  /** Returns whether a writer has filled the rollback journal of the file {@code realPath}. */
  static boolean hasJournal(Path realPath) throws IOException {
    try (InputStream journal = Files.newInputStream(Path.of(realPath + "-journal"))) {
      // The PERSIST mode keeps the file after a commit and zeroes its header.
      byte[] header = journal.readNBytes(JOURNAL_HEADER_BYTES);
      return !Arrays.equals(header, new byte[header.length]);
    } catch (NoSuchFileException noJournal) {
      return false;
    }
  }

  synchronized FileStatus readDatabaseStatus() throws IOException {
    if (databaseReader == null) {
      databaseReader = new StatusReader(path);
    }
    FileStatus status = databaseReader.findStatus();
    // The JDK's exception names the cause.
    return status != null ? status : FileStatus.readStatus(path);
  }

  private OpenFile openFile(FileStatus database) throws IOException {
    if (file == null || !file.fileKey.equals(database.fileKey())) {
      retireFile();
      OpenFile opened = new OpenFile(database);
      file = opened;
      if (!FileStatus.readStatus(path).fileKey().equals(opened.fileKey)) {
        retireFile();
        return openFile(FileStatus.readStatus(path));
      }
      return opened;
    }
    return file;
  }

  private @Nullable LogStatus readLogStatus(FileStatus database, int retryCount)
      throws IOException {
    if (companions == null || !companions.databasePath.equals(database.path())) {
      companions =
          new Companions(
              database.path(),
              new StatusReader(database.resolveCompanion("-wal")),
              new StatusReader(database.resolveCompanion("-shm")));
    }
    FileStatus log = companions.log.findStatus();
    if (log == null || log.size() == 0) {
      return null;
    }
    FileStatus indexStatus = companions.index.findStatus();
    byte[] header = new byte[INDEX_HEADER_BYTES];
    if (indexStatus != null) {
      if (index == null || !indexStatus.fileKey().equals(indexKey)) {
        retireIndex();
        Path indexPath = indexStatus.path();
        try {
          index = new RandomAccessFile(indexPath.toFile(), "r");
          indexKey = indexStatus.fileKey();
        } catch (IOException e) {
          if (retryCount == MAX_INDEX_RETRY_COUNT) {
            throw e;
          }
          return readLogStatus(database, retryCount + 1);
        }
      }
      index.seek(0);
      // An index that is being created is shorter.
      var _ = index.read(header);
    }
    return new LogStatus(
        log.fileKey(), log.size(), log.modifiedTime(), HexFormat.of().formatHex(header));
  }

  private synchronized void releaseDeletedFile() {
    if (file != null && Files.notExists(path)) {
      retireFile();
    }
  }

  private void retireFile() {
    if (file != null) {
      retiredDescriptors.add(file.content);
      if (file.locks != null) {
        retiredDescriptors.add(file.locks);
      }
    }
    file = null;
    retireIndex();
  }

  private void retireIndex() {
    if (index != null) {
      retiredDescriptors.add(index);
    }
    index = null;
    closeRetiredDescriptors();
  }

  private void closeRetiredDescriptors() {
    while (lockingSessionCount == 0 && !retiredDescriptors.isEmpty()) {
      try {
        retiredDescriptors.removeLast().close();
      } catch (IOException e) {
        LoggerFactory.getLogger(SqliteFileWatch.class).debug("Closing a replaced file failed", e);
      }
    }
  }
}
