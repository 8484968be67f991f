package org.peerquery.storage.summary;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Row;
import org.peerquery.record.TableChanges;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch.Version;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.summary.VersionedCache.Contents;
import org.slf4j.LoggerFactory;

/**
 * Finds the rows that commits have changed in an SQLite database, by comparing a scan with a {@link
 * DatabaseDigest}. The filters then only gain the inserted values, and coordinators keep the
 * records that the rows do not affect. See journal/live-commits.md. Used by one thread at a time.
 */
final class ChangeScanner {
  private static final long MAX_DIGEST_BYTES = MemoryBudget.ROW_DIGESTS.getBytes();

  /** The member has no summary during a scan, so a longer one would cost more than it saves. */
  private static final long MAX_SCAN_WORK_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After a first {@link #MAX_SCAN_WORK_NANOS}, scans take one part in this many of the time. */
  private static final int PAUSE_FACTOR = 20;

  private static final long SCAN_TIMEOUT_MILLIS = 30_000;
  private static final long WRITER_TIMEOUT_MILLIS = 300;
  private static final long LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_BASE_COUNT = 4;
  private static final int MAX_FIRST_FILTER_COUNT = 24;

  /** Names the receiver of the missing filters of each version. */
  interface ListenerFactory {
    LongConsumer createListener(Version version);
  }

  private final Catalog catalog;
  private final ListenerFactory listenerFactory;

  /** Describes the state of the summary with {@code digestSummaryId}. */
  private @Nullable DatabaseDigest digest;

  private long digestSummaryId;

  /** A schema whose tables are too large, which is not scanned again. */
  private @Nullable Schema oversizedSchema;

  /** When the pauses that the scans so far require will have passed. */
  private long resumeNanos = System.nanoTime();

  ChangeScanner(Catalog catalog, ListenerFactory listenerFactory) {
    this.catalog = catalog;
    this.listenerFactory = listenerFactory;
  }

  /** Returns whether a scan is worth its cost now. */
  boolean mayScan() {
    return Catalog.isEmbedded(catalog.getConfig())
        && !catalog.getSchema().equals(oversizedSchema)
        && resumeNanos - System.nanoTime() < PAUSE_FACTOR * MAX_SCAN_WORK_NANOS;
  }

  /** Returns the successor of {@code previous}, or null if the database could not be scanned. */
  @Nullable Contents scanDatabase(Contents previous) {
    Deadline writerDeadline = Deadline.afterMillis(WRITER_TIMEOUT_MILLIS);
    while (!Thread.currentThread().isInterrupted()) {
      Session session = Catalog.createSession(catalog.getConfig());
      WorkBudget budget =
          new WorkBudget(
              Deadline.afterMillis(SCAN_TIMEOUT_MILLIS),
              MAX_SCAN_WORK_NANOS,
              LOCK_HOLD_NANOS,
              session);
      try (session) {
        Schema schema =
            catalog.resolveSchema(session, session.beginSnapshot(budget::pollFromEngine));
        Version version = session.findVersion();
        Contents scanned =
            version == null ? null : scanSnapshot(session, budget, version, schema, previous);
        if (scanned != null) {
          return scanned;
        }
      } catch (SQLException | WorkBudget.StoppedException e) {
        LoggerFactory.getLogger(ChangeScanner.class).debug("A scan for changed rows failed", e);
        if (budget.hasReachedRowLimit() || budget.getWorkNanos() >= MAX_SCAN_WORK_NANOS) {
          oversizedSchema = catalog.getSchema();
          digest = null;
        }
        if (!(e instanceof Session.RewrittenException
            || (e instanceof SQLException failure && session.isLockConflict(failure)))) {
          return null;
        }
      } finally {
        long nowNanos = System.nanoTime();
        resumeNanos =
            nowNanos + Math.max(0, resumeNanos - nowNanos) + PAUSE_FACTOR * budget.getWorkNanos();
      }
      if (writerDeadline.isExpired()) {
        break;
      }
      LockSupport.parkNanos(Catalog.LOCK_RETRY_NANOS);
    }
    return null;
  }

  private @Nullable Contents scanSnapshot(
      Session session, WorkBudget budget, Version version, Schema schema, Contents previous)
      throws SQLException {
    DatabaseDigest base =
        digest != null
                && digest.getSchema().fingerprint() == schema.fingerprint()
                && digest.getSchema().digest() == schema.digest()
                && digest.getSchema().tables().equals(schema.tables())
            ? digest
            : null;
    DatabaseDigest scanned =
        base != null ? base.copyDigest() : new DatabaseDigest(schema, MAX_DIGEST_BYTES);
    Map<Integer, TableChanges> scannedChanges = scanned.scanChanges(session, budget);
    Map<Integer, TableChanges> changes =
        base != null && digestSummaryId == previous.summary().getId() ? scannedChanges : null;

    DataSummary summary =
        DataSummary.createEmpty(version.stateId(), schema, listenerFactory.createListener(version));
    boolean isSameState = summary.getId() == previous.summary().getId();
    Set<Long> keys = changes == null ? listIndexedColumns(schema) : new HashSet<>();
    if (previous.schema().fingerprint() == schema.fingerprint()) {
      previous.summary().visitFilters((key, _) -> keys.add(key));
    }
    for (long key : keys) {
      BloomFilter filter = previous.summary().findFilter(key);
      if (filter != null && !isSameState) {
        filter = changes == null ? null : extendFilter(key, filter, changes);
      }
      if (filter == null) {
        filter = FilterBuilder.buildFilter(catalog, session, version, schema, key, budget);
      }
      summary = filter == null ? summary : summary.withFilter(key, filter);
    }
    // A failed check changes the schema, and with it how the rows are read.
    if (!catalog.verifyKeys(schema, session, schema.tables()) || !session.validateSnapshot()) {
      return null;
    }
    digest = scanned;
    digestSummaryId = summary.getId();
    return new Contents(
        version,
        schema,
        summary,
        changes == null ? null : describeChange(previous, summary.getId(), changes));
  }

  /** Returns the keys of the first columns that have an index and are not local. */
  private static Set<Long> listIndexedColumns(Schema schema) {
    Set<Long> keys = new HashSet<>();
    for (PublishedTable table : schema.tables()) {
      List<Column> columns = schema.layout().tables().get(table.index()).columns();
      for (int column = 0;
          column < columns.size() && keys.size() < MAX_FIRST_FILTER_COUNT;
          column++) {
        if (table.columns().get(column).stored().indexed() && !columns.get(column).local()) {
          keys.add(DataSummary.createKey(table.index(), column));
        }
      }
    }
    return keys;
  }

  /** Returns null if the filter would be too full. */
  private static @Nullable BloomFilter extendFilter(
      long key, BloomFilter filter, Map<Integer, TableChanges> changesByTable) {
    TableChanges changes = changesByTable.get((int) (key >>> Integer.SIZE));
    List<Object> values = new ArrayList<>();
    for (Row row : changes == null ? List.<Row>of() : changes.insertedRows()) {
      Object value = row.get((int) key);
      if (value != null) {
        values.add(value);
      }
    }
    return values.isEmpty() ? filter : filter.withValues(values);
  }

  private static StateChange describeChange(
      Contents previous, long summaryId, Map<Integer, TableChanges> changes) {
    List<Long> baseIds = new ArrayList<>(List.of(previous.summary().getId()));
    StateChange earlier = previous.change();
    if (!changes.isEmpty() || earlier == null) {
      return new StateChange(baseIds, summaryId, changes);
    }
    earlier.baseSummaryIds().stream().limit(MAX_BASE_COUNT - 1).forEach(baseIds::add);
    return new StateChange(baseIds, summaryId, earlier.changesByTable());
  }
}
