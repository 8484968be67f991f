package org.peerquery.storage.connector.sqlite;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Status;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Version;
import org.peerquery.storage.summary.LookupCache;
import org.slf4j.LoggerFactory;

/**
 * Reads an SQLite file without locks while nobody writes it, and with locks otherwise.
 *
 * <p>A {@linkplain SqliteFileWatch stable version} is adopted under a shared lock, so the file is
 * consistent. As with a seqlock, a read is then valid if the version is the same before and after
 * it. The first check that fails returns the session to locking.
 *
 * <p>A connection without locks ignores the write-ahead log, so in WAL mode every read takes them.
 * A snapshot then has the adopted version's data if that version is current after it began.
 */
public final class OptimisticSession implements Session {
  private final SqliteSession locking;
  private final SqliteSession immutable;
  private final SqliteFileWatch watch;

  /** Null while none is adopted, as is {@code lookupCache}. */
  private @Nullable Version version;

  private @Nullable LookupCache lookupCache;
  private BooleanSupplier interruption = () -> false;
  private long schemaDigest;

  public OptimisticSession(Path file, SqliteFileWatch watch) {
    this.locking = new SqliteSession(file, /* immutable= */ false);
    this.immutable = new SqliteSession(file, /* immutable= */ true);
    this.watch = watch;
  }

  /** Requires an open snapshot. */
  public void adoptVersion(Version stableVersion) {
    if (version != null) {
      return;
    }
    try {
      if (!stableVersion.isWal()) {
        // This snapshot holds no lock, and stays open.
        schemaDigest = immutable.beginSnapshot(() -> interruption.getAsBoolean());
        locking.close();
      }
      version = stableVersion;
      lookupCache = new LookupCache();
    } catch (SQLException e) {
      immutable.close();
      LoggerFactory.getLogger(OptimisticSession.class).debug("Reads continue to take locks", e);
    }
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    this.interruption = interruption;
    if (isLockFree()) {
      if (checkVersion() == Status.CURRENT) {
        return schemaDigest;
      }
      close();
    }
    long digest = locking.beginSnapshot(interruption);
    if (checkVersion() != Status.CURRENT) {
      dropVersion();
    }
    return digest;
  }

  @Override
  public boolean validateSnapshot() {
    return !isLockFree() || checkVersion() != Status.CHANGED;
  }

  @Override
  public @Nullable LookupCache findLookupCache() {
    return lookupCache;
  }

  @Override
  public void endSnapshot() throws SQLException {
    if (!isLockFree()) {
      locking.endSnapshot();
    }
  }

  /** A layout is published before it could be validated, so it is read only under a lock. */
  @Override
  public SchemaReader createSchemaReader() throws SQLException {
    if (isLockFree()) {
      throw new SQLException("another connection has seen a different schema");
    }
    return locking.createSchemaReader();
  }

  @Override
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    return (isLockFree() ? immutable : locking).openCursor(table, columns, probe);
  }

  @Override
  public boolean isLockConflict(SQLException failure) {
    return locking.isLockConflict(failure);
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }

  @Override
  public boolean isBlockingWriter() {
    return !isLockFree() && locking.isBlockingWriter();
  }

  /** Leaves the watch open, since closing it drops the locks of the process's other sessions. */
  @Override
  public void close() {
    dropVersion();
    immutable.close();
    locking.close();
  }

  private void dropVersion() {
    version = null;
    lookupCache = null;
  }

  private boolean isLockFree() {
    return version != null && !version.isWal();
  }

  private Status checkVersion() {
    return version == null ? Status.CHANGED : watch.checkVersion(version);
  }
}
