package org.peerquery.mirror;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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
 * This mirror's copies of one member's snapshots. One thread changes them. While that is busy, a
 * second deletes the replaced ones.
 *
 * <p>A staged snapshot is a file beside the current one, and no request names it before its commit.
 * The commit therefore applies it atomically, and no manifest can move a copy back: an older one
 * only delays a deletion.
 */
final class MirroredMember implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredMember.class);

  /**
   * The poll interval, in idle periods. No manifest tells a mirror that it was expelled or
   * partitioned, or that a first publish has failed.
   */
  private static final long POLL_IDLE_PERIODS = 2;

  /** A publish waits this long for {@code thread}, which may await the registry or a transfer. */
  private static final long STAGE_START_TIMEOUT_MILLIS = 2_000;

  /** Shorter work needs no second thread. */
  private static final long ERASURE_START_MILLIS = 500;

  /** What the copies of all members share. */
  record Context(
      String localName,
      MirrorSettings settings,
      ManifestRegistry registry,
      BooleanSupplier hasLeft,
      SnapshotFetcher fetcher,
      ManifestProbe probe,
      MirrorCapacity capacity,
      EvaluatorCounters counters,
      ScheduledExecutorService timer) {}

  private final String owner;
  private final Context context;
  private final ExecutorService thread;
  private final RepeatedTask reconciliation;
  private final ExecutorService erasureThread;
  private final RepeatedTask erasure;
  private volatile boolean isBusy;
  private volatile @Nullable CopyUpdate update;
  private volatile @Nullable SnapshotStore store;

  /** The latest staging that did not start in time. It is done once {@code thread} is past it. */
  private volatile CompletableFuture<?> refusedStaging = CompletableFuture.completedFuture(true);

  /** The latest staging that waits for a diff. */
  private volatile CompletableFuture<?> waitingStaging = CompletableFuture.completedFuture(true);

  /** Guarded by {@code this}. */
  private @Nullable SnapshotRetention retention;

  /** The space that a whole copy needs that did not fit. Confined to {@code thread}. */
  private Map<Long, Long> measuredBytesById = Map.of();

  /**
   * The result of the last fetch if a publish replaced it meanwhile, or 0. Confined to {@code
   * thread}.
   */
  private long outdatedCopyId;

  /**
   * The lowest manifest version that can commit the last staged snapshot, or 0 once that is
   * decided. Confined to {@code thread}.
   */
  private long stagedVersion;

  /** The probe reply with the highest manifest revision, from the owner or another member. */
  private volatile MirrorProto.ProbeReply ownerReply = MirrorProto.ProbeReply.getDefaultInstance();

  /** Confined to {@code thread}. */
  private CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(true);

  MirroredMember(String owner, Context context) {
    this.owner = owner;
    this.context = context;
    thread = Tasks.createPool("mirror-of-" + owner, 1, 8);
    reconciliation =
        new RepeatedTask(
            "update the copy of the snapshot of peer '" + owner + "'",
            () -> runWithErasure(this::reconcileCopies),
            thread,
            context.timer);
    erasureThread = Tasks.createPool("mirror-erasure-of-" + owner, 1, 2);
    erasure =
        new RepeatedTask(
            "delete the replaced snapshots of peer '" + owner + "'",
            this::eraseWhileBusy,
            erasureThread,
            context.timer);
  }

  /**
   * Opens the stored copies, and deletes those that exceed a lowered capacity, the oldest first.
   * Call it before all else.
   */
  void loadCopies() throws IOException {
    recordSize();
    for (Snapshot snapshot : getRetention().listOldestFirst()) {
      if (context.capacity.isExceeded()) {
        LOGGER.warn("Deleting a copy for peer '{}', which exceeds mirror_capacity", owner);
        getRetention().deleteSnapshot(snapshot.getId());
        recordSize();
      }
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
    // A mirror that lags by a diff would otherwise miss each publish of a frequent refresh.
    CopyUpdate running = update;
    boolean awaitsDiff = running != null && running.isApplyingDiff() && waitingStaging.isDone();
    if (!awaitsDiff && !refusedStaging.isDone()) {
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
                stagedVersion = request.getBaseVersion() + 1;
                return runWithErasure(
                    () ->
                        obtainSnapshot(
                            new SnapshotFetcher.Target(
                                owner, request.getSnapshotId(), request.getByteCount()),
                            stagedVersion,
                            List.of(owner),
                            null));
              } finally {
                requestReconciliation();
              }
            });
    if (awaitsDiff) {
      waitingStaging = staging;
      return staging;
    }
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

  /** Blocks while the disk of the copies has stalled. It takes no lock. */
  boolean writeTestFile() throws IOException {
    SnapshotStore opened = store;
    if (opened == null) {
      return false;
    }
    Path file = opened.createTemporaryFile();
    try {
      Files.write(file, new byte[1], StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      return true;
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private PeerQueryException createBusyError() {
    return new PeerQueryException(
        ErrorCode.OVERLOADED,
        "the mirror is busy with an earlier snapshot of peer '"
            + owner
            + "', and catches up later");
  }

  /** Interrupts the running work, and accepts no more. */
  void cancelWork() {
    thread.shutdownNow();
    erasureThread.shutdownNow();
  }

  @Override
  public void close() {
    cancelWork();
    // Waits, since the next process may lock the state directory once this one has closed.
    thread.close();
    erasureThread.close();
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
    if (!context.registry.getLocalManifests().byMember().containsKey(owner)
        && getStore().listSnapshots().isEmpty()) {
      deleteAllCopies();
      return RepeatedTask.NEVER;
    }
    probeOwner();
    Manifests manifests;
    try {
      manifests = readManifests();
    } catch (PeerQueryException e) {
      if (ownerReply.getManifestRevision() > 0) {
        eraseReplaced(Manifests.EMPTY);
      }
      throw e;
    }
    if (manifests.getManifestVersion(owner) >= stagedVersion) {
      stagedVersion = 0;
    }
    // A recovery can lose all manifests of the owner, and then none ever replaces its copies.
    if (stagedVersion == 0
        && !manifests.byMember().containsKey(owner)
        && manifests.dataVersion() >= Manifests.RECOVERY_GAP) {
      deleteAllCopies();
      return RepeatedTask.NEVER;
    }
    Manifest manifest = findAssignment(manifests);
    boolean awaitsManifest =
        manifest != null
            && manifest.version() < Math.max(stagedVersion, ownerReply.getManifestVersion());

    boolean awaitsDeletion;
    try {
      if (manifest != null && !manifest.isSuspended() && !isSuperseded(manifest)) {
        catchUp(manifest);
      }
    } finally {
      // Withdrawn rows are erased even if no member can supply the current snapshot.
      awaitsDeletion = eraseReplaced(manifests);
    }
    return awaitsDeletion || getStore().listSnapshots().isEmpty()
        ? context.settings.idleMillis() / 4
        : awaitsManifest
            ? context.settings.idleMillis()
            : POLL_IDLE_PERIODS * context.settings.idleMillis();
  }

  private boolean isSuperseded(Manifest manifest) {
    MirrorProto.ProbeReply reply = ownerReply;
    return reply.getManifestRevision() > manifest.revision()
        && reply.getSnapshotId() != manifest.snapshotId();
  }

  /** A mirror that is partitioned from the voters learns of a new manifest only by a probe. */
  private void probeOwner() {
    if (!lastProbe.isDone()) {
      return;
    }
    lastProbe =
        context
            .probe
            .probeManifest(owner)
            .thenAccept(
                reply -> {
                  if (reply.getManifestRevision() > ownerReply.getManifestRevision()) {
                    ownerReply = reply;
                    requestReconciliation();
                  }
                });
  }

  /** Runs {@code work}, which can block {@code thread} for hours. */
  private <T> T runWithErasure(BlockingWork.Work<T> work) throws IOException {
    isBusy = true;
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    Tasks.scheduleUnlessDone(completion, context.timer, ERASURE_START_MILLIS, erasure::requestRun);
    try {
      return work.computeResult();
    } finally {
      isBusy = false;
      completion.complete(true);
    }
  }

  private long eraseWhileBusy() throws IOException {
    if (!isBusy) {
      return RepeatedTask.NEVER;
    }
    if (context.hasLeft.getAsBoolean()) {
      deleteReplaced(Long.MAX_VALUE, 0, /* skipsGrace= */ true);
    } else {
      eraseReplaced(readManifests());
    }
    return context.settings.idleMillis() / 4;
  }

  /** Asks the voters unless a local manifest names this mirror. */
  private Manifests readManifests() {
    Manifests local = context.registry.getLocalManifests();
    return local.byMember().containsKey(owner)
        ? local
        : Tasks.awaitResult(
            context.registry.readManifests(owner, MirrorProtocol.createRegistryDeadline()));
  }

  private @Nullable Manifest findAssignment(Manifests manifests) {
    Manifest manifest = manifests.findSnapshotManifest(owner);
    return manifest != null && manifest.involvesMember(context.localName) ? manifest : null;
  }

  /**
   * Uses the local manifests if {@code known} is older. Returns whether a replaced copy is left.
   */
  private boolean eraseReplaced(Manifests known) throws IOException {
    Manifests local = context.registry.getLocalManifests();
    Manifests manifests =
        local.getManifestVersion(owner) > known.getManifestVersion(owner) ? local : known;
    Manifest manifest = findAssignment(manifests);
    MirrorProto.ProbeReply reply = ownerReply;
    if (reply.getManifestRevision() > manifests.dataVersion()) {
      return deleteReplaced(
          reply.getManifestVersion(), reply.getSnapshotId(), /* skipsGrace= */ false);
    }
    return deleteReplaced(
        manifests.getManifestVersion(owner),
        manifest == null ? 0 : manifest.snapshotId(),
        /* skipsGrace= */ false);
  }

  private synchronized boolean deleteReplaced(
      long manifestVersion, long currentId, boolean skipsGrace) throws IOException {
    CopyUpdate running = update;
    if (running != null) {
      running.handleManifest(manifestVersion, currentId);
    }
    boolean awaitsDeletion = getRetention().deleteReplaced(manifestVersion, currentId, skipsGrace);
    recordSize();
    return awaitsDeletion;
  }

  private void catchUp(Manifest manifest) throws IOException {
    boolean isListed = manifest.mirrors().holders().contains(context.localName);
    if (isListed
        && getStore().findIntactSnapshot(manifest.snapshotId(), /* forcesCheck= */ false) == null) {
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
    // From here on, the erasure thread does not delete it.
    getRetention().keepSnapshot(target.snapshotId(), keptVersion);
    boolean isStaged = committed == null;
    Snapshot snapshot =
        getStore().findIntactSnapshot(target.snapshotId(), /* forcesCheck= */ isStaged);
    if (snapshot == null || (isStaged && snapshot.isOutdated())) {
      snapshot = fetchSnapshot(target, keptVersion, sources, committed);
    }
    context.capacity.clearShortage(owner);
    return snapshot;
  }

  private Snapshot fetchSnapshot(
      SnapshotFetcher.Target target,
      long keptVersion,
      List<String> sources,
      @Nullable Manifest committed)
      throws IOException {
    CopyUpdate started =
        new CopyUpdate(
            target,
            keptVersion,
            context.capacity,
            getRetention(),
            () -> {
              if (committed != null) {
                deleteReplaced(committed.version(), committed.snapshotId(), /* skipsGrace= */ true);
              }
            });
    update = started;
    try (started) {
      recordSize();
      context.capacity.reserveBytes(
          owner, measuredBytesById.getOrDefault(target.snapshotId(), target.byteCount()));
      // A copy that was outdated on its completion stays while the source computes the diff.
      getRetention().pinSnapshot(outdatedCopyId);
      outdatedCopyId = 0;
      Snapshot snapshot = context.fetcher.fetchSnapshot(target, sources, getStore(), started);
      outdatedCopyId = started.isReplaced() ? snapshot.getId() : 0;
      return snapshot;
    } catch (PeerQueryException e) {
      if (e.getCode() == ErrorCode.TOO_LARGE && started.getWholeCopyBytes() > 0) {
        measuredBytesById = Map.of(target.snapshotId(), started.getWholeCopyBytes());
        context.capacity.recordShortage(owner, target.byteCount(), started.getWholeCopyBytes());
      }
      throw e;
    } finally {
      recordSize();
      context.capacity.endReservation(owner);
    }
  }

  private void reportCopy(Manifest manifest, boolean holdsCopy) {
    Tasks.awaitResult(
        context.registry.reportCopy(manifest, holdsCopy, MirrorProtocol.createRegistryDeadline()));
  }

  /** Also deletes the files that the store could not open, since they may hold rows too. */
  private synchronized void deleteAllCopies() throws IOException {
    for (Snapshot snapshot : getStore().listSnapshots()) {
      getRetention().deleteSnapshot(snapshot.getId());
    }
    retention = null;
    recordSize();
    Path directory = context.settings.directory().resolve(owner);
    for (Path file : SnapshotStore.listStoreFiles(directory)) {
      Files.deleteIfExists(file);
    }
    try {
      if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
        Files.delete(directory);
      }
    } catch (DirectoryNotEmptyException e) {
      LOGGER.debug("Keeping {}, which has other files", directory);
    }
  }

  private synchronized void recordSize() throws IOException {
    context.capacity.setStoredBytes(
        owner, getStore().listSnapshots().stream().mapToLong(Snapshot::getByteCount).sum());
  }

  private synchronized SnapshotStore getStore() throws IOException {
    SnapshotStore opened = store;
    if (opened == null) {
      opened = new SnapshotStore(context.settings.directory().resolve(owner), context.counters);
      store = opened;
    }
    return opened;
  }

  private synchronized SnapshotRetention getRetention() throws IOException {
    if (retention == null) {
      // Withdrawn rows leave a mirror soon. A slow query finds its snapshot at the owner.

      retention =
          new SnapshotRetention(
              getStore(), context.settings.idleMillis(), context.settings.idleMillis());
    }
    return retention;
  }
}
