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
import org.peerquery.storage.snapshot.CasePrefixCursor;
import org.peerquery.storage.snapshot.RowArrays;

/**
 * Reads an SQLite file that never changes, so it takes no lock and checks no version. The state id
 * is also the hash of the schema.
 */
public final class ImmutableSession implements Session {
  private final SqliteSession session;
  private final long stateId;
  private final @Nullable RowArrays arrays;
  private BooleanSupplier interruption = () -> false;

  /** {@code verifiesPages} needs a {@code file} with {@link PageChecksums}. */
  public ImmutableSession(Path file, long stateId, boolean verifiesPages) {
    this(file, stateId, verifiesPages, null);
  }

  public ImmutableSession(
      Path file, long stateId, boolean verifiesPages, @Nullable RowArrays arrays) {
    this.arrays = arrays;
    this.session =
        new SqliteSession(
            file, verifiesPages ? SqliteSession.Mode.VERIFIED : SqliteSession.Mode.IMMUTABLE);
    this.stateId = stateId;
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    this.interruption = interruption;
    if (!session.isOpen()) {
      session.beginSnapshot(() -> this.interruption.getAsBoolean());
    }
    return stateId;
  }

  @Override
  public long getStateId() {
    return stateId;
  }

  @Override
  public boolean validateSnapshot() {
    return true;
  }

  @Override
  public boolean isCausedByWriter(Throwable failure) {
    return false;
  }

  @Override
  public boolean hasStableStateId() {
    return true;
  }

  @Override
  public void endSnapshot() {}

  @Override
  public SchemaReader createSchemaReader() {
    return session.createSchemaReader();
  }

  @Override
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    return probe.kind() == Probe.Kind.CASE_PREFIX
        ? new CasePrefixCursor(this, table, columns, probe)
        : session.openCursor(table, columns, probe);
  }

  @Override
  public boolean hasRowIds(PublishedTable table) {
    return true;
  }

  @Override
  public @Nullable RowArrays findRowArrays() {
    return arrays;
  }

  @Override
  public boolean isLockConflict(SQLException failure) {
    return false;
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }

  @Override
  public boolean isBlockingWriter() {
    return false;
  }

  @Override
  public void close() {
    session.close();
  }
}
