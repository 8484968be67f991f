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

  /**
   * The database file when a lock of this session may have kept its log from being deleted. The log
   * must not be applied to a file that has replaced it.
   */
  private @Nullable FileStatus keptLogDatabase;

  LockedAccess(SqliteFileWatch watch) {
    this.watch = watch;
  }

  /** Takes a SHARED lock, and returns the state of the files under it. */
  Observation acquireLock() throws IOException, SQLException {
    boolean hasOtherConnection = watch.hasLockHolder();
    watch.beginLocking();
    lock = watch.tryLockShared();
    if (lock == null) {
      watch.endLocking();
      throw OptimisticSession.createLockConflict();
    }
    Observation locked = watch.observeFiles();
    observation = locked;
    if (locked.isWal() && (hasOtherConnection || !locked.hasLog() || !watch.isWatchable())) {
      keptLogDatabase = locked.database();
    }
    return locked;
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
      keptLogDatabase = before.database();
    }
    unlockFile();
    removeKeptLog();
  }

  /** Closes the database in place of a connection that closed while this session held a lock. */
  void removeKeptLog() {
    if (keptLogDatabase == null) {
      return;
    }
    try {
      if (watch.hasLockHolder()) {
        return;
      }
      FileStatus database = watch.observeFiles().database();
      if (database.equals(keptLogDatabase)
          && Files.exists(database.resolveCompanion("-wal"))
          && Files.isWritable(database.path())) {
        checkpointLog();
      }
    } catch (IOException | SQLException e) {
      LoggerFactory.getLogger(LockedAccess.class).debug("The log stays until the next close", e);
    }
    keptLogDatabase = null;
  }

  private void checkpointLog() throws IOException, SQLException {
    watch.beginLocking();
    try (SqliteSession session = new SqliteSession(watch.getPath(), SqliteSession.Mode.WRITABLE)) {
      try {
        checkConnectable(acquireLock());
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
