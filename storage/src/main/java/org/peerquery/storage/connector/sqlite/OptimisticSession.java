package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.DiskReserve;
import org.peerquery.storage.catalog.AncestorCursor;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Leaf;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.SlowAccess;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Observation;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Version;
import org.peerquery.storage.scheduler.WorkBudget;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;

/**
 * Reads an SQLite file so that the member's own programs notice as little as possible.
 *
 * <p>While the database file holds every commit, it is read as an immutable file, which takes no
 * lock and creates no file. As with a seqlock, such a read is valid if the file's status is the
 * same afterwards. Otherwise a snapshot has a connection with {@linkplain LockedAccess locks},
 * which ends with it. A snapshot of the previous version opens that only once it needs a row.
 */
public final class OptimisticSession implements Session {
  /** After this many invalid snapshots in a row, the next takes a lock. */
  private static final int MAX_INVALID_COUNT = 2;

  /** A statement that has blocked a writer for this long fails, whatever its caller allows. */
  private static final long MAX_WRITER_WAIT_MILLIS = 2000;

  private static final long WRITER_CHECK_MILLIS = 50;
  private static final int COPY_BUFFER_BYTES = 256 << 10;

  private final SqliteFileWatch watch;
  private final LockedAccess access;
  private final SqliteSession locking;
  private final SqliteSession immutable;

  /** Reads the copy of a {@linkplain #detachSnapshot detached} snapshot. */
  private @Nullable SqliteSession detached;

  /** The source of the open snapshot's rows, or null if it has none yet. */
  private @Nullable SqliteSession reader;

  /** The version of the latest snapshot, or null if it is unknown. */
  private @Nullable Version version;

  private BooleanSupplier interruption = () -> false;
  private @Nullable SlowAccess firstScan;
  private Deadline writerCheckDeadline = Deadline.afterMillis(0);
  private @Nullable Deadline yieldDeadline;
  private boolean requiresLock;
  private boolean isInvalid;
  private int invalidCount;
  private long schemaDigest;
  private long stateId;

  public OptimisticSession(Path file) {
    this.watch = SqliteFileWatch.forPath(file);
    this.access = new LockedAccess(watch);
    this.locking = new SqliteSession(file, SqliteSession.Mode.READ_ONLY);
    this.immutable = new SqliteSession(file, SqliteSession.Mode.IMMUTABLE);
  }

  static SQLException createLockConflict() {
    return new SQLException("the database is locked", null, SQLiteErrorCode.SQLITE_BUSY.code);
  }

  @Override
  public @Nullable Version findVersion() {
    return version;
  }

  @Override
  public void preferLocks() {
    requiresLock = true;
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    this.interruption = interruption;
    yieldDeadline = null;
    endSnapshot();
    access.removeKeptLog();
    if (isInvalid && ++invalidCount >= MAX_INVALID_COUNT) {
      requiresLock = true;
    }
    isInvalid = false;
    try {
      Observation observation = observeUnlockedFile();
      if (requiresLock) {
        openLocked();
      } else if (observation.isSelfContained()) {
        openImmutable(observation);
      } else if (version == null || !version.equals(observation.version())) {
        if (watch.hasRecentWriter()) {
          throw createLockConflict();
        }
        openLocked();
      }
    } catch (IOException e) {
      close();
      throw createAccessError(e);
    } catch (SQLException e) {
      endSnapshot();
      throw e;
    }
    requiresLock = false;
    return schemaDigest;
  }

  @Override
  public @Nullable Long resumeSnapshot(BooleanSupplier interruption) {
    if (version == null || !immutable.isOpen() || requiresLock || isInvalid) {
      return null;
    }
    try {
      Observation observation = watch.observeFiles();
      if (observation.isLocked()
          || !observation.isSelfContained()
          || !version.equals(observation.version())) {
        return null;
      }
    } catch (IOException unreadable) {
      return null;
    }
    this.interruption = interruption;
    reader = immutable;
    return schemaDigest;
  }

  /** Under SQLite's own SHARED lock, a file with a rollback journal is one committed state. */
  @Override
  public void detachSnapshot(Path file) throws IOException, SQLException {
    FileStatus database = access.findJournaledDatabase();
    if (reader != locking || database == null) {
      return;
    }
    copyDatabase(database, file);
    if (!database.equals(FileStatus.readStatus(watch.getPath()))) {
      // A program that takes no lock, such as cp, has written the file.
      throw new RewrittenException();
    }
    endSnapshot();
    SqliteSession copy = new SqliteSession(file, SqliteSession.Mode.IMMUTABLE);
    detached = copy;
    copy.beginSnapshot(this::shouldInterrupt);
    reader = copy;
  }

  private void copyDatabase(FileStatus database, Path file) throws IOException, SQLException {
    if (DiskReserve.countAvailableBytes(file) < database.size()) {
      long neededByteCount = database.size() + DiskReserve.RESERVE_BYTES;
      throw new IOException("the copy needs " + neededByteCount + " free bytes");
    }
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    try (OutputStream output = Files.newOutputStream(file)) {
      long offset = 0;
      for (int length; (length = watch.readContent(database.fileKey(), offset, buffer)) >= 0; ) {
        if (shouldInterrupt()) {
          throw new RewrittenException();
        }
        output.write(buffer, 0, length);
        offset += length;
      }
    }
  }

  @Override
  public long getStateId() {
    return stateId;
  }

  @Override
  public boolean validateSnapshot() {
    isInvalid = isInvalid || (reader == immutable && !isFileUnchanged());
    if (!isInvalid) {
      invalidCount = 0;
    }
    return !isInvalid;
  }

  @Override
  public boolean isCausedByWriter(Throwable failure) {
    return failure instanceof RewrittenException || !validateSnapshot();
  }

  @Override
  public boolean hasStableStateId() {
    return version != null;
  }

  @Override
  public void endSnapshot() {
    reader = null;
    if (detached != null) {
      detached.close();
      detached = null;
    }
    locking.close();
    access.releaseLock();
  }

  @Override
  public SchemaReader createSchemaReader() throws SQLException {
    return getReader().createSchemaReader();
  }

  @Override
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    if (table.hierarchy() != null) {
      return new AncestorCursor(this, table.hierarchy());
    }
    if (firstScan == null && !probe.usesIndex(table)) {
      firstScan = new SlowAccess.TableScan(table, probe);
    }
    return getReader().openCursor(table, columns, probe);
  }

  @Override
  public Cursor openFilteredCursor(PublishedTable table, BitSet columns, Probe probe, Probe filter)
      throws SQLException {
    return getReader().openFilteredCursor(table, columns, probe, filter);
  }

  @Override
  public boolean hasRowIds(PublishedTable table) throws SQLException {
    return getReader().hasRowIds(table);
  }

  /** The file lacks the commits that are in the log. */
  @Override
  public @Nullable List<Leaf> listLeaves(PublishedTable table, WorkBudget budget)
      throws SQLException {
    Version read = version;
    return reader != immutable || read == null
        ? null
        : immutable.listLeaves(
            table,
            (offset, buffer) -> watch.readContent(read.database().fileKey(), offset, buffer),
            budget);
  }

  @Override
  public @Nullable SlowAccess takeSlowAccess() {
    SlowAccess scan = firstScan;
    firstScan = null;
    return scan;
  }

  @Override
  public boolean isLockConflict(SQLException failure) {
    return SqliteSession.isLockConflict(failure);
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }

  /**
   * A writer waits for the readers with the PENDING lock. Where locks cannot be tested, its filled
   * rollback journal is the only sign.
   */
  @Override
  public boolean isBlockingWriter() {
    if (detached != null) {
      return false;
    }
    try {
      return reader == immutable
          ? access.holdsLock() && watch.hasPendingWriter()
          : watch.hasPendingWriter() || SqliteFileWatch.hasJournal(watch.getPath().toRealPath());
    } catch (IOException missing) {
      return false;
    }
  }

  @Override
  public void close() {
    adoptVersion(null);
    endSnapshot();
  }

  private boolean shouldInterrupt() {
    if (access.holdsLock() && writerCheckDeadline.isExpired()) {
      writerCheckDeadline = Deadline.afterMillis(WRITER_CHECK_MILLIS);
      if (!isBlockingWriter()) {
        yieldDeadline = null;
      } else if (yieldDeadline == null) {
        yieldDeadline = Deadline.afterMillis(MAX_WRITER_WAIT_MILLIS);
      } else if (yieldDeadline.isExpired()) {
        isInvalid = true;
        return true;
      }
    }
    return interruption.getAsBoolean();
  }

  private Observation observeUnlockedFile() throws IOException, SQLException {
    Observation observation = watch.observeFiles();
    if (observation.isLocked()) {
      throw createLockConflict();
    }
    if (observation.database().size() == 0) {
      throw new SQLException("the file " + watch.getPath() + " is empty");
    }
    return observation;
  }

  private void openImmutable(Observation observation) throws SQLException {
    adoptVersion(observation.version());
    if (!immutable.isOpen()) {
      try {
        // This snapshot holds no lock, and stays open for as long as the version is current.
        schemaDigest = immutable.beginSnapshot(this::shouldInterrupt);
      } catch (SQLException e) {
        boolean isCausedByWriter = !isFileUnchanged();
        adoptVersion(null);
        throw isCausedByWriter ? createLockConflict() : e;
      }
      if (!isFileUnchanged()) {
        adoptVersion(null);
        throw createLockConflict();
      }
    }
    reader = immutable;
  }

  private void openLocked() throws IOException, SQLException {
    Observation observation = access.acquireLock();
    if (observation.isWal() && !observation.hasLog() && watch.isWatchable()) {
      // The lock keeps new commits in the log, until that is long enough for a checkpoint.
      if (!observation.isSelfContained()) {
        throw createLockConflict();
      }
      openImmutable(observation);
      return;
    }
    LockedAccess.checkConnectable(observation);
    schemaDigest = locking.beginSnapshot(this::shouldInterrupt);
    reader = locking;
    Version before = observation.version();
    adoptVersion(before != null && before.equals(watch.readVersion()) ? before : null);
  }

  private SqliteSession getReader() throws SQLException {
    if (reader != null) {
      return reader;
    }
    long expectedStateId = stateId;
    try {
      observeUnlockedFile();
      openLocked();
    } catch (IOException | SQLException e) {
      LoggerFactory.getLogger(OptimisticSession.class).debug("The next snapshot reports this", e);
    }
    if (reader == null || stateId != expectedStateId) {
      isInvalid = true;
      throw new SQLException("the database changed after the snapshot began");
    }
    return reader;
  }

  private void adoptVersion(@Nullable Version newVersion) {
    if (newVersion == null || !newVersion.equals(version)) {
      immutable.close();
      version = newVersion;
      stateId = newVersion == null ? Session.createStateId() : newVersion.stateId();
    }
  }

  /** A commit that is only in the log leaves the file, and so this snapshot, intact. */
  private boolean isFileUnchanged() {
    try {
      return version != null && version.database().equals(watch.readDatabaseStatus());
    } catch (IOException missing) {
      return false;
    }
  }

  private SQLException createAccessError(IOException cause) {
    return new SQLException(
        "the file "
            + watch.getPath()
            + " is missing or unreadable; the peer's user needs read access to it and to its -wal"
            + " and -shm files",
        cause);
  }
}
