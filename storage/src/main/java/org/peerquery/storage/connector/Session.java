package org.peerquery.storage.connector;

import java.sql.SQLException;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.summary.LookupCache;

/**
 * A read-only connection that opens on demand and again after {@link #close}. Used by one thread at
 * a time.
 */
public interface Session extends AutoCloseable {
  /**
   * Starts a read transaction that sees every earlier commit, and returns a hash of the schema.
   *
   * @param interruption polled while SQL runs; a true result makes that SQL fail
   */
  long beginSnapshot(BooleanSupplier interruption) throws SQLException;

  /** Returns whether all that the open snapshot has read so far is one committed state. */
  default boolean validateSnapshot() {
    return true;
  }

  /** Returns the cache for the data of the open snapshot, or null if commits cannot be detected. */
  default @Nullable LookupCache findLookupCache() {
    return null;
  }

  void endSnapshot() throws SQLException;

  SchemaReader createSchemaReader() throws SQLException;

  /** Several cursors can be open at once. All must be closed before {@link #endSnapshot}. */
  Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException;

  /** Returns whether {@code failure} only means that a writer holds a lock. */
  boolean isLockConflict(SQLException failure);

  /** Returns whether SQL runs in the calling thread, where its work can be counted. */
  boolean isEmbedded();

  /** Returns whether the snapshot appears to keep one of the member's writers from committing. */
  boolean isBlockingWriter();

  @Override
  void close();
}
