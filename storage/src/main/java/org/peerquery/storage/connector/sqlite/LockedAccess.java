package org.peerquery.storage.connector.sqlite;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Observation;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.SharedLock;
import org.slf4j.LoggerFactory;

/**
 * The time during which one session holds a lock on an SQLite file, and the removal of its traces.
 * Used by one thread at a time.
 *
 * <p>A connection in WAL mode creates the {@code -wal} and {@code -shm} files if they are missing,
 * and the owner of the database cannot write those of another user. So the files are examined under
 * a lock that keeps them in place, before a connection is opened.
 *
 * <p>The last connection to close applies the log and deletes it. A lock of ours keeps the member's
 * connection from doing so, and it is then done here, if the peer's user may write the file.
 */
final class LockedAccess {
  private final SqliteFileWatch watch;
  private @Nullable SharedLock lock;
  private @Nullable Observation observation;
  private @Nullable String checkpointPosition;

  LockedAccess(SqliteFileWatch watch) {
    this.watch = watch;
  }

  /** Takes a SHARED lock, and returns the state of the files under it. */
  Observation acquireLock() throws IOException, SQLException {
    boolean hasOtherConnection = watch.hasLockHolder();
    Observation locked = lockFile();
    if (locked.isWal() && (hasOtherConnection || !locked.hasLog() || !watch.isWatchable())) {
      watch.getKeptLog().recordDatabase(locked.database(), checkpointPosition);
    }
    return locked;
  }

  private Observation lockFile() throws IOException, SQLException {
    watch.beginLocking();
    lock = watch.tryLockShared();
    if (lock == null) {
      watch.endLocking();
      throw OptimisticSession.createLockConflict();
    }
    Observation locked = watch.observeFiles();
    observation = locked;
    checkpointPosition = watch.readCheckpointPosition();
    return locked;
  }

  boolean holdsLock() {
    return lock != null;
  }

  /** Returns the database file under the lock, or null if there is no lock or it is in WAL mode. */
  @Nullable FileStatus findJournaledDatabase() {
    return observation == null || observation.isWal() ? null : observation.database();
  }

  /** Throws if a connection would create a file that the database's owner cannot write. */
  static void checkConnectable(Observation observation) throws IOException, SQLException {
    FileStatus database = observation.database();
    if (observation.isWal()
        && !(Files.exists(database.resolveCompanion("-wal"))
            && Files.exists(database.resolveCompanion("-shm")))
        && !isOwnerOrRoot(database.path())) {
      throw new SQLException(
          "it is in WAL mode, and a reader would create a -shm file that the file's owner cannot"
              + " write; open it once as its owner, or run the peer as that user");
    }
  }

  /** Requires that the session's connection holds no lock any more. */
  void releaseLock() {
    if (lock == null) {
      return;
    }
    Observation before = observation;
    if (before != null
        && before.isWal()
        && (before.version() == null
            || watch.checkVersion(before.version()) == SqliteFileWatch.Status.CHANGED)) {
      watch.getKeptLog().recordDatabase(before.database(), checkpointPosition);
    }
    unlockFile();
    removeKeptLog();
  }

  /**
   * Closes the database in place of a connection that closed while this process held a lock.
   * Returns false if that remains to be done, because a lock is held.
   */
  boolean removeKeptLog() {
    KeptLog keptLog = watch.getKeptLog();
    if (keptLog.findEntry() == null) {
      return true;
    }
    // A session that waits here retries a checkpoint that its own lock has foiled.
    synchronized (keptLog) {
      KeptLog.Entry entry = keptLog.findEntry();
      return entry == null || applyLog(keptLog, entry);
    }
  }

  private boolean applyLog(KeptLog keptLog, KeptLog.Entry entry) {
    try {
      // Whoever releases the last lock applies the log: a session does so here.
      if (watch.hasLockingSession() || watch.hasLockHolder()) {
        return false;
      }
      FileStatus database = watch.observeFiles().database();
      Path log = database.resolveCompanion("-wal");
      if (Files.exists(log)
          && (database.equals(entry.database()) || isChangedByCheckpoint(database, entry))
          && Files.isWritable(database.path())) {
        checkpointLog();
        if (Files.exists(log)) {
          return keptLog.recordFailure(entry);
        }
      }
    } catch (IOException | SQLException e) {
      LoggerFactory.getLogger(LockedAccess.class).debug("Applying the log failed", e);
      return keptLog.recordFailure(entry);
    }
    keptLog.removeEntry(entry);
    return true;
  }

  /**
   * Tells a checkpoint from a copy over the file. A checkpoint advances the position in the index,
   * which only a later commit resets, and that commit writes the log after the file.
   */
  private boolean isChangedByCheckpoint(FileStatus database, KeptLog.Entry entry)
      throws IOException {
    String position = watch.readCheckpointPosition();
    return database.fileKey().equals(entry.database().fileKey())
        && ((position != null && !position.equals(entry.checkpointPosition()))
            || Files.getLastModifiedTime(database.resolveCompanion("-wal"))
                .toInstant()
                .isAfter(database.changeTime()));
  }

  private void checkpointLog() throws IOException, SQLException {
    watch.beginLocking();
    try (SqliteSession session = new SqliteSession(watch.getPath(), SqliteSession.Mode.WRITABLE)) {
      try {
        checkConnectable(lockFile());
        session.beginSnapshot(() -> false);
      } finally {
        unlockFile();
      }
    } finally {
      watch.endLocking();
    }
  }

  private void unlockFile() {
    if (lock != null) {
      lock.releaseLock();
      watch.endLocking();
    }
    lock = null;
    observation = null;
  }

  /** SQLite gives the files that root creates to the owner of the database. */
  private static boolean isOwnerOrRoot(Path file) throws IOException {
    long userId = new UnixSystem().getUid();
    return userId == 0
        || userId == Integer.toUnsignedLong((int) Files.getAttribute(file, "unix:uid"));
  }
}
