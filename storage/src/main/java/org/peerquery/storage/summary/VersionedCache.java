package org.peerquery.storage.summary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.connector.StateWatch.Status;
import org.peerquery.storage.connector.StateWatch.Version;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.scheduler.Threads;

/**
 * Holds the {@link DataSummary} of a database while that is unchanged. Thread-safe.
 *
 * <p>A summary begins without filters, which already lets coordinators keep records, and gets them
 * from the {@link FilterBuilder} or, after a restart, from the {@link SummaryFile}. After a commit,
 * the {@link ChangeScanner} derives the next summary from it, if the database allows. An answer
 * counts only if {@link #confirmContents}, called after the task arrived, finds the version of the
 * contents still current. Stable versions never recur, so that one was also current for everything
 * that was read into the contents, and no commit can be missed.
 */
public final class VersionedCache {
  /** A live database holds its filters in the heap. */
  private static final int MAX_FILTER_COUNT = 48;

  private static final long MAX_FILTER_BYTES = 24 << 20;

  /**
   * What is known about one version of the database.
   *
   * @param change null unless a scan has compared the version with an earlier one
   */
  public record Contents(
      Version version, Schema schema, DataSummary summary, @Nullable StateChange change) {}

  private final Catalog catalog;
  private final EvaluatorCounters counters;
  private final StateWatch watch;
  private final FilterBuilder builder;
  private final @Nullable SummaryFile summaryFile;
  private final ChangeScanner scanner;
  private final List<Runnable> scanWaiters = new ArrayList<>(0);
  private @Nullable Thread scanThread;
  private boolean isClosed;
  private boolean hasAdoptedVersion;
  private volatile @Nullable Contents current;

  public VersionedCache(
      Catalog catalog,
      EvaluatorCounters counters,
      StateWatch watch,
      @Nullable SummaryFile summaryFile) {
    this.summaryFile = summaryFile;
    this.catalog = catalog;
    this.counters = counters;
    this.watch = watch;
    this.builder = new FilterBuilder(catalog, watch, this::addFilter);
    this.scanner = new ChangeScanner(catalog, version -> key -> recordLookup(version, key));
  }

  /** {@code schema} is that of an open snapshot of {@code stableVersion}, code rows included. */
  public synchronized void adoptVersion(Version stableVersion, Schema schema) {
    Contents contents = findContents();
    if (scanThread == null && (contents == null || !contents.version.equals(stableVersion))) {
      builder.resetLookupCounts();
      DataSummary summary =
          DataSummary.createEmpty(
              stableVersion.stateId(), schema, key -> recordLookup(stableVersion, key));
      DataSummary saved =
          summaryFile == null || hasAdoptedVersion || stableVersion.findPersistentKey() == null
              ? null
              : summaryFile.loadSummary(stableVersion, schema);
      hasAdoptedVersion = true;
      Contents adopted =
          new Contents(
              stableVersion, schema, saved == null ? summary : summary.withFiltersOf(saved), null);
      current = adopted;
      // A busy server has left the version already, and no filter must be built for it.
      confirmContents(adopted, _ -> {});
    }
  }

  /**
   * Starts the scan that the first commit is compared with. It also builds the likeliest filters,
   * without which a cold member would get every query of the network.
   */
  public void startFirstScan() {
    Contents contents = findContents();
    if (contents != null) {
      startScan(contents);
    }
  }

  /** Returns contents that are yet to be confirmed, or null. */
  public @Nullable Contents findContents() {
    Contents contents = current;
    return contents != null
            && contents.summary.getFingerprint() == catalog.getSchema().fingerprint()
        ? contents
        : null;
  }

  /**
   * Passes {@code listener} the summary of {@code contents} if the database is unlocked and still
   * as they describe it, and else null. Drops them if it has changed. See {@link
   * StateWatch#checkVersion}.
   */
  public void confirmContents(Contents contents, Consumer<@Nullable DataSummary> listener) {
    watch.checkVersion(contents.version, new Confirmation(contents, listener));
  }

  /** Each check creates one, and C1 would allocate a lambda through a slow native call. */
  private final class Confirmation implements Consumer<Status> {
    private final Contents contents;
    private final Consumer<@Nullable DataSummary> listener;

    Confirmation(Contents contents, Consumer<@Nullable DataSummary> listener) {
      this.contents = contents;
      this.listener = listener;
    }

    @Override
    public void accept(Status status) {
      if (status == Status.CHANGED) {
        dropContents(contents.version);
      }
      listener.accept(status == Status.CURRENT ? contents.summary : null);
    }
  }

  /** See {@link SubqueryEvaluator#awaitChange}. */
  public void awaitChange(Consumer<@Nullable StateChange> listener) {
    Contents contents = current;
    if (contents != null && Catalog.isEmbedded(catalog.getConfig())) {
      confirmContents(contents, _ -> {});
    }
    Runnable waiter =
        () -> {
          Contents latest = current;
          listener.accept(latest == null ? null : latest.change);
        };
    synchronized (this) {
      // During the first scan, the filters of the summary file are of use already.
      if (scanThread != null && (current == null || current.summary.getFilterCount() == 0)) {
        scanWaiters.add(waiter);
        return;
      }
    }
    waiter.run();
  }

  public void closeCache() {
    builder.closeBuilder();
    Thread running;
    synchronized (this) {
      isClosed = true;
      running = scanThread;
    }
    if (running != null) {
      running.interrupt();
      Threads.joinThreads(List.of(running));
    }
  }

  private void recordLookup(Version version, long key) {
    Contents contents = current;
    if (contents != null
        && contents.summary.getFilterCount() < MAX_FILTER_COUNT
        && contents.summary.getByteCount() < MAX_FILTER_BYTES) {
      builder.recordLookup(version, key);
    }
  }

  private synchronized void dropContents(Version staleVersion) {
    Contents stale = current;
    if (stale == null || !stale.version.equals(staleVersion)) {
      return;
    }
    current = null;
    startScan(stale);
  }

  private synchronized void startScan(Contents previous) {
    if (!isClosed && scanThread == null && scanner.mayScan()) {
      Thread thread =
          DaemonThreads.createReplaceableBuilder()
              .name("change-scan")
              .unstarted(() -> runScan(previous));
      scanThread = DaemonThreads.tryStartThread(thread) ? thread : null;
    }
  }

  private void runScan(Contents previous) {
    Contents scanned = null;
    try {
      scanned = scanner.scanDatabase(previous);
      if (scanned != null && scanned.summary.getFilterCount() > 0) {
        saveSummary(scanned);
      }
    } finally {
      List<Runnable> waiters;
      synchronized (this) {
        current = scanned != null ? scanned : current;
        scanThread = null;
        waiters = List.copyOf(scanWaiters);
        scanWaiters.clear();
      }
      counters.addCount(Counter.CHANGE_SCANS, 1);
      waiters.forEach(Runnable::run);
    }
  }

  /** The layout, and with it the meaning of {@code key}, can change without a new version. */
  private void addFilter(Version version, Schema schema, long key, BloomFilter filter) {
    Contents contents;
    synchronized (this) {
      if (current == null
          || !current.version.equals(version)
          || current.schema.fingerprint() != schema.fingerprint()) {
        return;
      }
      contents =
          new Contents(
              version, current.schema, current.summary.withFilter(key, filter), current.change);
      current = contents;
    }
    saveSummary(contents);
    counters.addCount(Counter.FILTER_BUILDS, 1);
  }

  private void saveSummary(Contents contents) {
    // Another process could not tell that a filter was read from a temporary replacement.
    SummaryFile file = summaryFile;
    Version version = contents.version;
    if (file != null && version.findPersistentKey() != null) {
      watch.checkVersion(
          version,
          status -> {
            if (status != Status.CHANGED) {
              file.saveSummary(version, contents.schema, contents.summary);
            }
          });
    }
  }
}
