package org.peerquery.dispatch;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.UnreachedReason;
import org.peerquery.record.MemberCopy;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.TableCopy;
import org.peerquery.record.TableScan;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.transport.AddressBook;

/**
 * Copies the tables that a member's fetches read, once those fetches have cost about as much as the
 * scans would. So a small or busy member soon gets no fetches, and a large one a few failed scans.
 * Costs are counted in scanned rows. See journal/table-copies.md. Thread-safe.
 */
final class TableCopier {
  static final int FETCH_COST = 200;

  /** A lookup in a copy earns less, since the record cache would have served most. */
  private static final int LOOKUP_COST = FETCH_COST / 4;

  /** Bounds the scans that follow a burst of commits. */
  private static final long MAX_CREDIT = 8L * TableCopy.MAX_ROW_COUNT;

  private static final int FIRST_ESTIMATED_ROW_COUNT = 1 << 10;
  private static final int ROW_LIMIT_FACTOR = 8;
  private static final int MAX_CONCURRENT_MEMBER_COUNT = 32;
  private static final long SCAN_TIMEOUT_MILLIS = 5_000;

  /** The account of one member, which outlasts its states. */
  private static final class Demand {
    /** The cost of the fetches so far, less that of the scans. */
    final AtomicLong credit = new AtomicLong();

    /** By table. After a scan that overflowed, it is above that scan's limit. */
    final Map<Integer, Long> estimatedRowCounts = new ConcurrentHashMap<>(2);

    final AtomicBoolean isCopying = new AtomicBoolean();

    /** Whether the last attempt has failed, or the member allows none. */
    volatile boolean isUncopied;

    long estimateRowCount(TableScan scan) {
      return estimatedRowCounts.getOrDefault(
          scan.getTableIndex(), (long) FIRST_ESTIMATED_ROW_COUNT);
    }
  }

  /** Turning it off shows what members of any size can expect. */
  private volatile boolean isEnabled =
      Boolean.parseBoolean(System.getProperty("peerquery.copyTables", "true"));

  private final MemberReader reader;
  private final AddressBook addressBook;
  private final RecordCache cache;
  private final DispatchCounters counters;
  private final Map<String, Demand> demands = new ConcurrentHashMap<>();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_MEMBER_COUNT);

  TableCopier(
      MemberReader reader, AddressBook addressBook, RecordCache cache, DispatchCounters counters) {
    this.reader = reader;
    this.addressBook = addressBook;
    this.cache = cache;
    this.counters = counters;
  }

  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  void updateMembers() {
    demands.keySet().removeIf(peer -> addressBook.findMember(peer) == null);
  }

  /** Returns whether {@code peer} will go on getting fetches, so that filters can repay. */
  boolean isUncopied(String peer) {
    return !isEnabled || getDemand(peer).isUncopied;
  }

  /** Counts a fetch that the copy of {@code peer} has answered. */
  void recordLookup(String peer) {
    counters.copyLookups.increment();
    AtomicLong credit = getDemand(peer).credit;
    if (credit.get() < MAX_CREDIT) {
      credit.addAndGet(LOOKUP_COST);
    }
  }

  /** Counts a {@code fetch} that {@code member} gets, and may start to copy what it reads. */
  void recordFetch(MemberRead member, RecordCache.State state, RecordFetch fetch) {
    DataSummary summary = member.summary();
    Demand demand = getDemand(member.getPeer());
    // An earlier release reads fewer spellings of periods.
    if (summary == null || !summary.hasPeriods() || addressBook.isOutdated(member.getPeer())) {
      demand.isUncopied |= summary != null;
      return;
    }
    long credit = demand.credit.addAndGet(FETCH_COST);
    if (!isEnabled || demand.isCopying.get() || state.isUpdatingCopy) {
      return;
    }
    MemberCopy copy = state.getStore().getCopy();
    List<TableScan> scans = copy.listMissingTables(fetch);
    boolean isDue =
        scans.isEmpty()
            ? copy.lacksIndex(fetch)
            : credit >= scans.stream().mapToLong(demand::estimateRowCount).sum();
    if (isDue && demand.isCopying.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            permits.acquireUninterruptibly();
            try {
              demand.isUncopied = !copyTables(member, state, fetch, demand);
            } catch (PeerQueryException malformedOrTooLarge) {
              demand.isUncopied = true;
              demand.credit.set(-MAX_CREDIT);
            } finally {
              permits.release();
              demand.isCopying.set(false);
            }
          });
    }
  }

  private Demand getDemand(String peer) {
    Demand demand = demands.get(peer);
    return demand != null ? demand : demands.computeIfAbsent(peer, _ -> new Demand());
  }

  /** Returns false if a scan fails. The largest is first, since that makes the others useless. */
  private boolean copyTables(
      MemberRead member, RecordCache.State state, RecordFetch fetch, Demand demand) {
    MemberCopy copy = state.getStore().getCopy();
    if (!cache.admitsCopy()) {
      demand.credit.set(0);
      return false;
    }
    for (TableScan scan :
        copy.listMissingTables(fetch).stream()
            .sorted(Comparator.comparingLong(demand::estimateRowCount).reversed())
            .toList()) {
      TableCopy table = cache.putCopy(state, copy) ? scanTable(member, scan, demand) : null;
      if (table == null) {
        return false;
      }
      copy = copy.withTable(fetch, table);
    }
    copy.buildIndexes(fetch);
    return cache.putCopy(state, copy);
  }

  /** Returns null unless the member has read all rows in the state that {@code member} presumes. */
  private @Nullable TableCopy scanTable(MemberRead member, TableScan scan, Demand demand) {
    long estimatedRowCount = demand.estimateRowCount(scan);
    int rowLimit =
        Math.clamp(
            ROW_LIMIT_FACTOR * estimatedRowCount,
            FIRST_ESTIMATED_ROW_COUNT,
            TableCopy.MAX_ROW_COUNT);
    Target target = Target.ofSubquery(member.getPeer(), scan.encodeSubquery(), null);
    Manifest manifest = member.manifest();
    SubqueryResult result =
        reader.readRows(
            manifest == null
                ? target
                : target.redirectToSnapshot(
                    member.getPeer(),
                    manifest.snapshotId(),
                    manifest.revision(),
                    /* hasOtherReplica= */ false),
            rowLimit,
            SCAN_TIMEOUT_MILLIS);
    long rowCount = result.failure() == null ? result.rows().size() : rowLimit;
    counters.scannedRows.add(rowCount);
    demand.credit.addAndGet(-FETCH_COST - rowCount);
    if (result.failure() == null || result.failure() == UnreachedReason.ROW_LIMIT) {
      demand.estimatedRowCounts.put(
          scan.getTableIndex(),
          result.failure() == null
              ? rowCount
              : Math.max(2L * rowLimit, ROW_LIMIT_FACTOR * estimatedRowCount));
    } else if (result.failure() == UnreachedReason.TIMEOUT) {
      // The link may be too slow for this table, so each further attempt takes twice the fetches.
      demand.estimatedRowCounts.put(scan.getTableIndex(), 2 * estimatedRowCount);
    }
    return result.failure() == null && Long.valueOf(result.stateId()).equals(member.findStateId())
        ? scan.readCopy(result.rows())
        : null;
  }
}
