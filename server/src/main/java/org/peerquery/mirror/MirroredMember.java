package org.peerquery.mirror;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotRetention;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This mirror's copies of one member's snapshots. One thread changes them.
 *
 * <p>A staged snapshot is a file beside the current one, and no request names it before its commit.
 * The commit therefore applies it atomically, and no manifest can move a copy back: an older one
 * only delays a deletion.
 */
final class MirroredMember implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredMember.class);

  /** No manifest tells a mirror that it was expelled, or that a first publish has failed. */
  private static final long POLL_MILLIS = 20_000;

  /** A publish waits this long for {@code thread}, which may await the registry or a transfer. */
  private static final long STAGE_START_TIMEOUT_MILLIS = 2_000;

  /** What the copies of all members share. */
  record Context(
      String localName,
      MirrorSettings settings,
      ManifestRegistry registry,
      BooleanSupplier hasLeft,
      SnapshotFetcher fetcher,
      MirrorCapacity capacity,
      EvaluatorCounters counters,
      ScheduledExecutorService timer) {}

  private final String owner;
  private final Context context;
  private final ExecutorService thread;
  private final RepeatedTask reconciliation;
  private volatile @Nullable SnapshotStore store;

  /** The latest staging that did not start in time. It is done once {@code thread} is past it. */
  private volatile CompletableFuture<?> refusedStaging = CompletableFuture.completedFuture(true);

  // Confined to thread.
  private @Nullable SnapshotRetention retention;

  /** The size of a copy that turned out larger than its owner declared, and did not fit. */
  private Map<Long, Long> measuredBytesById = Map.of();

  MirroredMember(String owner, Context context) {
    this.owner = owner;
    this.context = context;
    thread = Tasks.createPool("mirror-of-" + owner, 1, 8);
    reconciliation =
        new RepeatedTask(
            "update the copy of the snapshot of peer '" + owner + "'",
            this::reconcileCopies,
            thread,
            context.timer);
  }

  /**
   * Opens the stored copies, and deletes them if the capacity was lowered. Call it before all else.
   */
  void loadCopies() throws IOException {
    recordSize();
    if (context.capacity.isExceeded()) {
      LOGGER.warn("Deleting the copies for peer '{}', which exceed mirror_capacity", owner);
      deleteAllCopies();
    }
  }

  @Nullable SnapshotStore findStore() {
    return store;
  }

  void requestReconciliation() {
    reconciliation.requestRun();
  }

  /**
   * Completes once the snapshot is synced, or fails soon if the fetch cannot start. The fetch
   * outlasts a request that times out.
   */
  CompletableFuture<Snapshot> stageSnapshot(MirrorProto.StageRequest request) {
    if (!refusedStaging.isDone()) {
      return CompletableFuture.failedFuture(createBusyError());
    }
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Snapshot> staging =
        BlockingWork.submitWork(
            thread,
            () -> {
              try {
                if (!start.complete(true)) {
                  throw createBusyError();
                }
                return obtainSnapshot(
                    new SnapshotFetcher.Target(
                        owner, request.getSnapshotId(), request.getByteCount()),
                    request.getBaseVersion() + 1,
                    List.of(owner),
                    null);
              } finally {
                requestReconciliation();
              }
            });
    return start
        .completeOnTimeout(false, STAGE_START_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(
            hasStarted -> {
              if (hasStarted) {
                return staging;
              }
              refusedStaging = staging;
              return CompletableFuture.failedFuture(createBusyError());
            });
  }

  private PeerQueryException createBusyError() {
    return new PeerQueryException(
        ErrorCode.OVERLOADED,
        "the mirror is busy with an earlier snapshot of peer '"
            + owner
            + "', and catches up later");
  }

  @Override
  public void close() {
    thread.shutdownNow();
    // Waits, since the next process may lock the state directory once this one has closed.
    thread.close();
    SnapshotStore opened = store;
    if (opened != null) {
      opened.close();
    }
  }

  /**
   * Brings the copies and the manifest's holders into agreement. Returns the delay of the next run.
   */
  private long reconcileCopies() throws IOException {
    if (context.hasLeft.getAsBoolean()) {
      deleteAllCopies();
      return RepeatedTask.NEVER;
    }
    Manifests manifests = context.registry.getLocalManifests();
    if (!manifests.byMember().containsKey(owner)) {
      if (getStore().listSnapshots().isEmpty()) {
        deleteAllCopies();
        return RepeatedTask.NEVER;
      }
      manifests =
          Tasks.awaitResult(
              context.registry.readManifests(owner, MirrorProtocol.createRegistryDeadline()));
    }
    Manifest manifest = manifests.findSnapshotManifest(owner);
    boolean isAssigned = manifest != null && manifest.involvesMember(context.localName);
    boolean awaitsDeletion;
    try {
      if (manifest != null && isAssigned && !manifest.isSuspended()) {
        catchUp(manifest);
      }
    } finally {
      // Withdrawn rows are erased even if no member can supply the current snapshot.
      awaitsDeletion =
          getRetention()
              .deleteReplaced(
                  manifests.getManifestVersion(owner),
                  manifest != null && isAssigned ? manifest.snapshotId() : 0,
                  false);
      recordSize();
    }
    return awaitsDeletion || getStore().listSnapshots().isEmpty()
        ? context.settings.idleMillis() / 4
        : POLL_MILLIS;
  }

  private void catchUp(Manifest manifest) throws IOException {
    boolean isListed = manifest.mirrors().holders().contains(context.localName);
    if (isListed && getStore().findSnapshot(manifest.snapshotId()) == null) {
      reportCopy(manifest, false);
      isListed = false;
    }
    obtainSnapshot(
        SnapshotFetcher.Target.fromManifest(manifest),
        manifest.version(),
        context.fetcher.listSources(manifest),
        manifest);
    if (!isListed) {
      reportCopy(manifest, true);
    }
  }

  /** {@code committed} is the manifest that names the target, or null before its commit. */
  private Snapshot obtainSnapshot(
      SnapshotFetcher.Target target,
      long keptVersion,
      List<String> sources,
      @Nullable Manifest committed)
      throws IOException {
    Snapshot snapshot = getStore().findSnapshot(target.snapshotId());
    if (snapshot == null) {
      snapshot = fetchSnapshot(target, sources, committed);
    }
    getRetention().keepSnapshot(snapshot.getId(), keptVersion);
    return snapshot;
  }

  private Snapshot fetchSnapshot(
      SnapshotFetcher.Target target, List<String> sources, @Nullable Manifest committed)
      throws IOException {
    long byteCount =
        Math.max(target.byteCount(), measuredBytesById.getOrDefault(target.snapshotId(), 0L));
    Snapshot snapshot;
    try {
      context.capacity.reserveBytes(owner, byteCount);
      snapshot =
          context.fetcher.fetchSnapshot(
              target,
              sources,
              getStore(),
              (transferByteCount, hasBase) -> {
                if (committed != null && !hasBase) {
                  // A whole copy can take hours, and needs no base.
                  getRetention().deleteReplaced(committed.version(), committed.snapshotId(), true);
                  recordSize();
                }
                context.capacity.reserveBytes(owner, byteCount + transferByteCount);
              });
    } finally {
      recordSize();
    }
    if (context.capacity.isExceeded()) {
      measuredBytesById = Map.of(snapshot.getId(), snapshot.getByteCount());
      getRetention().deleteSnapshot(snapshot.getId());
      recordSize();
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the copy for peer '"
              + owner
              + "' takes "
              + snapshot.getByteCount()
              + " bytes, which exceeds the mirror's mirror_capacity");
    }
    return snapshot;
  }

  private void reportCopy(Manifest manifest, boolean holdsCopy) {
    Tasks.awaitResult(
        context.registry.reportCopy(manifest, holdsCopy, MirrorProtocol.createRegistryDeadline()));
  }

  /** Also deletes the files that the store could not open, since they may hold rows too. */
  private void deleteAllCopies() throws IOException {
    for (Snapshot snapshot : getStore().listSnapshots()) {
      getRetention().deleteSnapshot(snapshot.getId());
    }
    retention = null;
    recordSize();
    Path directory = context.settings.directory().resolve(owner);
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.deleteIfExists(file);
        }
      }
      Files.delete(directory);
    }
  }

  private void recordSize() throws IOException {
    context.capacity.setStoredBytes(
        owner, getStore().listSnapshots().stream().mapToLong(Snapshot::getByteCount).sum());
  }

  private SnapshotStore getStore() throws IOException {
    SnapshotStore opened = store;
    if (opened == null) {
      opened = new SnapshotStore(context.settings.directory().resolve(owner), context.counters);
      store = opened;
    }
    return opened;
  }

  private SnapshotRetention getRetention() throws IOException {
    if (retention == null) {
      // Withdrawn rows leave a mirror soon. A slow query finds its snapshot at the owner.

      retention =
          new SnapshotRetention(
              getStore(), context.settings.idleMillis(), context.settings.idleMillis());
    }
    return retention;
  }
}
