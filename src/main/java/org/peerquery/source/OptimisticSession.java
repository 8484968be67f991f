package org.peerquery.source;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.source.SqliteFileWatch.Status;
import org.peerquery.source.SqliteFileWatch.Version;
import org.slf4j.LoggerFactory;

/**
 * Reads an SQLite file without locks while nobody writes it, and with locks otherwise.
 *
 * <p>A version is adopted under a shared lock, so the file is consistent, and only once it is older
 * than the resolution of file times, so any later write changes it, even one that is rolled back.
 * As with a seqlock, a read is then valid if the version is the same before and after it. The first
 * check that fails returns the session to locking.
 */
final class OptimisticSession implements Session {
  /** Some file systems store times in whole seconds, from a clock that lags by a timer tick. */
  private static final long MIN_VERSION_AGE_MILLIS = 1100;

  private final SqliteSession locking;
  private final SqliteSession immutable;
  private final SqliteFileWatch watch;
  private @Nullable Version version;
  private Deadline adoptionDeadline = Deadline.afterMillis(0);

  /** Not null exactly while {@code version} is adopted. */
  private @Nullable LookupCache lookupCache;

  private BooleanSupplier interruption = () -> false;
  private long schemaDigest;

  OptimisticSession(Path file) {
    this.locking = new SqliteSession(file, /* immutable= */ false);
    this.immutable = new SqliteSession(file, /* immutable= */ true);
    this.watch = new SqliteFileWatch(file);
  }

  /** Adopts the file's version if an earlier call saw it too. Requires an open snapshot. */
  void observeVersion() {
    try {
      if (isAdopted()) {
        return;
      }
      if (version == null || !watch.isCurrent(version)) {
        version = watch.readVersion();
        adoptionDeadline = Deadline.afterMillis(MIN_VERSION_AGE_MILLIS);
      } else if (adoptionDeadline.isExpired()) {
        // This snapshot holds no lock, and stays open.
        schemaDigest = immutable.beginSnapshot(() -> interruption.getAsBoolean());
        locking.close();
        lookupCache = new LookupCache();
      }
    } catch (IOException | SQLException e) {
      immutable.close();
      LoggerFactory.getLogger(OptimisticSession.class).debug("Reads continue to take locks", e);
    }
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    this.interruption = interruption;
    if (isAdopted()) {
      if (checkVersion() == Status.CURRENT) {
        return schemaDigest;
      }
      close();
    }
    return locking.beginSnapshot(interruption);
  }

  @Override
  public boolean validateSnapshot() {
    return !isAdopted() || checkVersion() != Status.CHANGED;
  }

  @Override
  public @Nullable LookupCache findLookupCache() {
    return lookupCache;
  }

  @Override
  public void endSnapshot() throws SQLException {
    if (!isAdopted()) {
      locking.endSnapshot();
    }
  }

  /** A layout is published before it could be validated, so it is read only under a lock. */
  @Override
  public SchemaReader createSchemaReader() throws SQLException {
    if (isAdopted()) {
      throw new SQLException("another connection has seen a different schema");
    }
    return locking.createSchemaReader();
  }

  @Override
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    return (isAdopted() ? immutable : locking).openCursor(table, columns, probe);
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
    return !isAdopted() && locking.isBlockingWriter();
  }

  /** Leaves the watch open, since closing it drops the locks of the process's other sessions. */
  @Override
  public void close() {
    lookupCache = null;
    immutable.close();
    locking.close();
  }

  void closeWatch() {
    try {
      watch.closeFile();
    } catch (IOException e) {
      LoggerFactory.getLogger(OptimisticSession.class).debug("Closing the file watch failed", e);
    }
  }

  private boolean isAdopted() {
    return lookupCache != null;
  }

  private Status checkVersion() {
    return version == null ? Status.CHANGED : watch.checkVersion(version);
  }
}
