package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.RequestedFilterBuilder;
import org.peerquery.storage.summary.SummaryFilter;
import org.slf4j.LoggerFactory;

/**
 * Extends a snapshot's summary with the filters that coordinators request. They are built in the
 * background, once unless their file is damaged, and end with the process. Thread-safe.
 */
final class RequestedFilters {
  /** A join may have this many rows for each row of the snapshot. */
  private static final int MAX_ROW_FACTOR = 8;

  private static final long BUILD_TIMEOUT_MINUTES = 30;

  /** One thread for all snapshots of the process. */
  static final Executor SHARED_EXECUTOR = DaemonThreads.createSerialExecutor("requested-filter");

  private final Path file;
  private final Layout layout;
  private final SnapshotProto.SnapshotMetadata metadata;
  private final Executor executor;
  private final Set<FilterDefinition> requested = new HashSet<>();
  private final Set<FutureTask<?>> builds = new HashSet<>();

  /** Lacks the filters that the file stores, which {@link StoredSummaries} holds. */
  private volatile DataSummary summary;

  private boolean isClosed;

  /** {@code executor} must run one task at a time, in order. */
  RequestedFilters(
      Path file,
      Layout layout,
      SnapshotProto.SnapshotMetadata metadata,
      DataSummary summary,
      Executor executor) {
    this.file = file;
    this.layout = layout;
    this.metadata = metadata;
    this.summary = summary.withoutColumnFilters();
    this.executor = executor;
    StoredSummaries.putSummary(this, summary);
  }

  DataSummary getSummary() {
    if (!summary.listDamagedFilters().isEmpty()) {
      dropDamagedFilters();
    }
    DataSummary stored = StoredSummaries.findSummary(this);
    if (stored == null) {
      try (StoreConnection connection = StoreConnection.openVerified(file)) {
        stored = connection.readSummary();
        StoredSummaries.putSummary(this, stored);
      } catch (SQLException | PeerQueryException e) {
        LoggerFactory.getLogger(RequestedFilters.class)
            .debug("The summary of {} is not read", file, e);
        return summary;
      }
    }
    return summary.withFiltersOf(stored);
  }

  /** The next request of such a filter builds it again. */
  private synchronized void dropDamagedFilters() {
    Set<FilterDefinition> damaged = summary.listDamagedFilters();
    summary = summary.withoutFilters(damaged);
    requested.removeAll(damaged);
  }

  synchronized void requestFilter(FilterDefinition definition) {
    if (definition.kind() == FilterDefinition.Kind.DATED_VALUES) {
      requestFilter(definition.omitValues());
    }
    if (isClosed
        || getSummary().hasFilter(definition)
        || requested.size() >= FilterDefinition.MAX_COUNT
        || !requested.add(definition)) {
      return;
    }
    FutureTask<?> build = new FutureTask<>(() -> addFilter(definition), null);
    setBuilding(build, true);
    try {
      executor.execute(() -> runBuild(build));
    } catch (OutOfMemoryError _) {
      // No thread could start, so the next request repeats this one.
      requested.remove(definition);
      setBuilding(build, false);
    }
  }

  /** Interrupts the running build, and starts no other. */
  synchronized void cancelBuilds() {
    isClosed = true;
    builds.forEach(build -> build.cancel(true));
    StoredSummaries.removeSummary(this);
  }

  private synchronized void setBuilding(FutureTask<?> build, boolean isBuilding) {
    var _ = isBuilding ? builds.add(build) : builds.remove(build);
    summary = summary.withBuilding(!builds.isEmpty());
  }

  private void runBuild(FutureTask<?> build) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    var _ =
        completion
            .orTimeout(BUILD_TIMEOUT_MINUTES, TimeUnit.MINUTES)
            .exceptionally(_ -> build.cancel(true));
    build.run();
    completion.complete(true);
    setBuilding(build, false);
    if (build.state() == Future.State.FAILED) {
      DaemonThreads.printFailure(Thread.currentThread(), build.exceptionNow());
    }
  }

  private void addFilter(FilterDefinition definition) {
    if (definition.kind() == FilterDefinition.Kind.DATED_VALUES
        && !getSummary().hasFilter(definition.omitValues())) {
      return;
    }
    LongSummaryStatistics rowCounts =
        metadata.getTablesList().stream()
            .mapToLong(SnapshotProto.SnapshotMetadata.Table::getRowCount)
            .summaryStatistics();
    try (StoreConnection connection = StoreConnection.openVerified(file);
        FilterRows rows =
            new FilterRows(connection, layout, definition, MAX_ROW_FACTOR * rowCounts.getSum())) {
      SummaryFilter filter =
          RequestedFilterBuilder.buildFilter(
              definition.kind(),
              rows,
              rowCounts.getMax(),
              Objects.requireNonNull(file.getParent()));
      if (filter != null) {
        synchronized (this) {
          summary = summary.withFilter(definition, filter);
        }
      }
    } catch (IOException | SQLException | PeerQueryException e) {
      LoggerFactory.getLogger(RequestedFilters.class)
          .debug("A requested filter of {} is not built", file, e);
    }
  }
}
