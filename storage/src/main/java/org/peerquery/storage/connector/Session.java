package org.peerquery.storage.connector;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.snapshot.RowArrays;

/**
 * A read-only connection that opens on demand and again after {@link #close}. Used by one thread at
 * a time.
 */
public interface Session extends AutoCloseable, SqlReader {
  /** A writer has invalidated the snapshot. */
  final class RewrittenException extends SQLTransientException {
    private static final long serialVersionUID = 1L;

    public RewrittenException() {
      super("it was rewritten during the read; repeat the request");
    }
  }

  /** Opens cursors on the session, and has no other effect. */
  interface RowReader {
    void readRows() throws SQLException;
  }

  /**
   * Starts a read transaction that sees every earlier commit, and returns a hash of the schema.
   *
   * @param interruption polled while SQL runs; a true result makes that SQL fail
   */
  long beginSnapshot(BooleanSupplier interruption) throws SQLException;

  /**
   * Like {@link #beginSnapshot}, if the previous snapshot is still current and can be read without
   * a lock or a new connection. Otherwise it returns null, and starts nothing.
   */
  default @Nullable Long resumeSnapshot(BooleanSupplier interruption) {
    return null;
  }

  /** Asks that no write invalidate the next snapshot, even if that delays a writer. */
  default void preferLocks() {}

  /**
   * If the open snapshot's lock keeps writers from committing, copies the database to {@code file},
   * continues the snapshot on that copy, and releases the lock. The caller deletes {@code file}.
   * Requires that no cursor is open.
   *
   * @throws IOException if the copy cannot be made; the snapshot then keeps its lock
   */
  default void detachSnapshot(Path file) throws IOException, SQLException {}

  /**
   * Prepares the open snapshot for reading {@code tables}. It may be replaced by a later one, with
   * another {@link #getStateId state id}. Requires that no cursor is open.
   */
  default void prepareTables(List<PublishedTable> tables) throws SQLException {}

  /** Like {@link #prepareTables}, for a caller that only scans all columns of {@code tables}. */
  default void prepareScans(List<PublishedTable> tables) throws SQLException {
    prepareTables(tables);
  }

  /**
   * Releases the open snapshot's locks at a database server, and returns the tables that were
   * prepared. Their next read has another snapshot. Requires that no cursor is open.
   */
  default List<PublishedTable> releaseTables() throws SQLException {
    return List.of();
  }

  /**
   * Fetches rows for several {@code readers} together, so that they later need few statements on
   * the open snapshot. Runs each reader repeatedly, with cursors that may lack rows.
   */
  default void prefetchRows(List<RowReader> readers) throws SQLException {}

  /**
   * Returns a number that is equal for two valid snapshots only if they have the same rows in the
   * prepared tables. {@link #validateSnapshot} can change it.
   */
  long getStateId();

  /**
   * Returns whether all that the open snapshot has read so far is one committed state. If not, the
   * caller begins another. Requires that no cursor is open.
   */
  boolean validateSnapshot() throws SQLException;

  /** Throws unless {@link #validateSnapshot} holds. */
  default void checkSnapshot() throws SQLException {
    if (!validateSnapshot()) {
      throw new RewrittenException();
    }
  }

  /** Returns whether {@code failure} is the work of a writer, which another snapshot overcomes. */
  boolean isCausedByWriter(Throwable failure);

  /** Returns whether each {@link #validateSnapshot} repeats all reads of the open snapshot. */
  default boolean isValidatedByRereading() {
    return false;
  }

  /** Returns whether later snapshots keep the {@link #getStateId state id} until a commit. */
  default boolean hasStableStateId() {
    return false;
  }

  /**
   * Returns the id under which all snapshots have the same rows of the prepared {@code table} as
   * the open one, or 0 if there is none.
   */
  default long findStableStateId(PublishedTable table) throws SQLException {
    return hasStableStateId() && !table.isVolatile() ? getStateId() : 0;
  }

  /** Returns the version that a summary of the open snapshot belongs to, or null if unknown. */
  default StateWatch.@Nullable Version findVersion() {
    return null;
  }

  void endSnapshot() throws SQLException;

  /** Ends the snapshot in which {@code failure} occurred, and closes an unusable connection. */
  default void abandonSnapshot(Throwable failure) {
    close();
  }

  SchemaReader createSchemaReader() throws SQLException;

  /**
   * Runs {@link SchemaReader#passesKeyCheck} on the open snapshot. Requires that the table of
   * {@code sqls} is prepared.
   */
  default boolean passesKeyCheck(List<String> sqls) throws SQLException {
    return createSchemaReader().passesKeyCheck(sqls);
  }

  /** Requires that the tables of {@code sql} are prepared. */
  @Override
  default void visitRows(String sql, RowVisitor visitor) throws SQLException {
    createSchemaReader().visitRows(sql, visitor);
  }

  /** Several cursors can be open at once. All must be closed before {@link #endSnapshot}. */
  Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException;

  /** Opens a scan of which the caller reads at most {@code maxRowCount} rows. */
  default Cursor openSample(PublishedTable table, BitSet columns, int maxRowCount)
      throws SQLException {
    return openCursor(table, columns, Probe.SCAN);
  }

  /**
   * Like {@link #openCursor}, but may omit the rows that {@code filter} would not return. Both
   * probes must be of the kind {@code KEYS}.
   */
  default Cursor openFilteredCursor(PublishedTable table, BitSet columns, Probe probe, Probe filter)
      throws SQLException {
    return openCursor(table, columns, probe);
  }

  /** Returns whether {@code table} takes probes of the kind {@link Probe.Kind#ROW_IDS}. */
  default boolean hasRowIds(PublishedTable table) throws SQLException {
    return false;
  }

  /**
   * Returns null unless this reads a large snapshot. Each cursor of that can also select the row
   * id, as the column after the table's last.
   */
  default @Nullable RowArrays findRowArrays() {
    return null;
  }

  /**
   * Returns the leaves of {@code table} in the order of {@link Probe.Kind#ROW_POSITIONS}, or null
   * if its pages cannot be read or do not determine its rows.
   */
  default @Nullable List<Leaf> listLeaves(PublishedTable table, WorkBudget budget)
      throws SQLException {
    return null;
  }

  /** Returns whether the snapshot can validate only a scan of all columns of {@code table}. */
  default boolean requiresFullScans(PublishedTable table) {
    return false;
  }

  /** Returns whether {@code failure} only means that a writer holds a lock. */
  boolean isLockConflict(SQLException failure);

  /** Returns the likeliest reason for a delay since the previous call, or null if there is none. */
  default @Nullable SlowAccess takeSlowAccess() {
    return null;
  }

  /** Returns whether SQL runs in the calling thread, where its work can be counted. */
  boolean isEmbedded();

  /** Returns whether the snapshot appears to keep one of the member's writers from committing. */
  boolean isBlockingWriter();

  @Override
  void close();

  /** Returns a state id that differs from all others, of earlier processes too, and is not 0. */
  static long createStateId() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }
}
