package org.peerquery.publish;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.mirror.MirrorService;
import org.peerquery.mirror.RepeatedTask;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotRetention;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes this member's snapshots, and switches it between snapshots and live reads, on a thread
 * of its own. Thread-safe.
 *
 * <p>A publish reads the manifest's version, exports, syncs, and then compares and sets that
 * version, even if no row changed. A delayed earlier publish therefore cannot restore withdrawn
 * rows. See journal/snapshot-store.md.
 */
public final class Publisher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publisher.class);
  private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);
  private static final long CLOSE_TIMEOUT_MILLIS = 5000;

  /** The longest query timeout. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private static final String INCOMPLETE_SNAPSHOT_MESSAGE =
      "an earlier release wrote the snapshot, which may lack equal rows without a key or values of period columns, so queries that read those list this member as unreached. Run `peerquery peer publish`";

  /** An acknowledged publish. */
  public record Receipt(SavedChange change, Manifest manifest) {
    Receipt addWarnings(List<String> added) {
      List<String> warnings = Stream.concat(change.warnings().stream(), added.stream()).toList();
      return new Receipt(
          new SavedChange(change.version(), change.dataVersion(), warnings), manifest);
    }
  }

  private final String name;
  private final ManifestRegistry registry;
  private final Catalog catalog;
  private final SnapshotStore store;
  private final LiveEvaluator live;
  private final PublishLog log;
  private final SnapshotRetention retention;
  private final RefreshSchedule schedule;
  private final RefreshGuard guard;
  private final ManifestCommitter committer;
  private final SnapshotDrafter drafter;
  private final SnapshotRestorer restorer;
  private final TableWithdrawer withdrawer;
  private final SnapshotGate gate;
  private final PublicationConfirmer confirmer;
  private final IndexPreparer indexes = new IndexPreparer();
  private final boolean publishesSnapshots;
  private final Thread thread =
      Thread.ofPlatform().name("publisher").daemon().unstarted(this::runLoop);

  /** Replaced snapshots are deleted on time, also during a publish of hours. */
  private final ExecutorService deletionThread = Tasks.createPool("snapshot-deletion", 1, 2);

  private final RepeatedTask deletion;
  private final Semaphore wakeUps = new Semaphore(0);

  /** Shared by the commands that have arrived since the last publish began. */
  private final AtomicReference<@Nullable CompletableFuture<Receipt>> command =
      new AtomicReference<>();

  private volatile @Nullable Instant nextPublishAt;
  private volatile @Nullable String problem;
  private volatile boolean isSwitchingMode;
  private volatile boolean isWithdrawing;
  private volatile boolean isClosed;
  private boolean hasReadManifests;
  private boolean hasPublishFailed;

  /**
   * Whether a delayed commit of the first publish can name a deleted file. Without a current
   * snapshot nothing can fence it, so the publish is then repeated, also if the refresh is manual.
   */
  private boolean mayLoseFirstSnapshot;

  /** Whether this process has tried to add the equal rows that release 0.2.0 omitted. */
  private boolean hasTriedCompletion;

  public Publisher(
      String name,
      ManifestRegistry registry,
      Catalog catalog,
      SnapshotStore store,
      MirrorService mirrors,
      LiveEvaluator live,
      Path logFile,
      ScheduledExecutorService timer)
      throws IOException {
    this.name = name;
    this.registry = registry;
    this.catalog = catalog;
    this.store = store;
    this.live = live;
    deletion =
        new RepeatedTask(
            "delete a replaced snapshot", this::deleteExpiredSnapshots, deletionThread, timer);
    publishesSnapshots = catalog.getConfig().publishesSnapshots();
    isSwitchingMode = publishesSnapshots;
    log =
        new PublishLog(
            logFile,
            Arrays.hashCode(catalog.getConfig().fileText().getBytes(StandardCharsets.UTF_8)),
            WithdrawnTables.encodeViews(catalog.getConfig()));
    if (catalog.getAcceptedLayout().tables().isEmpty()) {
      recordLostAcceptedLayout();
    } else {
      log.markUsed();
    }
    retention = new SnapshotRetention(store, SnapshotRetention.IDLE_MILLIS, RETENTION.toMillis());
    schedule =
        new RefreshSchedule(catalog.getConfig().publishing(), new Random(), System::nanoTime);
    guard = new RefreshGuard(registry, catalog.getConfig(), log);
    committer = new ManifestCommitter(name, registry, catalog, store, live, log, guard);
    gate = new SnapshotGate(name, registry, catalog, log);
    confirmer = new PublicationConfirmer(name, registry, catalog, store, log, gate, timer);
    drafter =
        new SnapshotDrafter(
            name, catalog, store, retention, mirrors, gate, indexes, () -> isClosed);
    restorer = new SnapshotRestorer(store, mirrors, () -> isClosed);
    withdrawer =
        new TableWithdrawer(catalog, store, log, committer, drafter, restorer, () -> isClosed);
    Snapshot last = store.findSnapshot(log.getLastSnapshotId());
    if (last != null) {
      last.runWarmUp();
    }
    // Queries find this member live until its first manifest commits.
    if (publishesSnapshots && log.wasLive()) {
      live.setAdmissionCheck(
          () ->
              registry
                  .readLocalManifests(Deadline.afterMillis(ManifestCommitter.READ_TIMEOUT_MILLIS))
                  .thenApply(this::isStillLive));
      live.openDatabase();
    }
  }

  /** The start writes that record anew, so after a crash only the log would show the loss. */
  private void recordLostAcceptedLayout() {
    try {
      log.forgetConfigsWithoutViews();
    } catch (IOException e) {
      LOGGER.warn("Updating the record of publishes failed: {}", e.toString());
    }
  }

  /** Queries also find a member live after a recovery or a second join, on what may be a backup. */
  private boolean isStillLive(Manifests manifests) {
    Manifest manifest = manifests.byMember().get(name);
    return !log.hasRunBeforeRecovery(manifests.dataVersion())
        && (manifest == null || manifest.requestId() != 0);
  }

  /**
   * Closes the database of a member that switches to snapshots on a disk from before a recovery.
   * Call it before the first subquery, with the version of the stored member directory.
   */
  public void closeDatabaseAfterRecovery(long directoryVersion) {
    if (publishesSnapshots && log.hasRunBeforeRecovery(directoryVersion)) {
      live.close();
    }
  }

  /** Suspends the refresh while {@code check} is true, since a recovery can lose the removal. */
  public void setRemovalCheck(BooleanSupplier check) {
    guard.setRemovalCheck(check);
  }

  /**
   * Starts once the catalog is restricted to the accepted layout.
   *
   * @param onLive runs after each switch to live, from which on the layout is saved by itself
   */
  public void startPublishing(Runnable onLive) {
    committer.setLiveListener(onLive);
    registry.addManifestListener(wakeUps::release);
    DaemonThreads.startEssentialThreads(thread::start);
  }

  /**
   * Returns whether the publish is under way that puts {@code publish} of peer.yaml into effect, or
   * the removal of a table from it.
   */
  public boolean isSwitchingMode() {
    return isSwitchingMode || isWithdrawing;
  }

  /** Returns whether this member should answer from a snapshot, and has none that is in force. */
  public boolean isSnapshotMissing() {
    long acknowledgedVersion = committer.getCommittedVersion();
    Manifests manifests = registry.getLocalManifests();
    if (manifests.getManifestVersion(name) < acknowledgedVersion) {
      return false;
    }
    Manifest manifest = manifests.findSnapshotManifest(name);
    return manifest == null
        ? publishesSnapshots
        : manifest.isSuspended() || store.findSnapshot(manifest.snapshotId()) == null;
  }

  /** Publishes all that the database has committed before this call. */
  public CompletableFuture<Receipt> requestPublish() {
    if (thread.getState() == Thread.State.NEW) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the peer has not reached the voters yet; repeat this once it is ready");
    }
    CompletableFuture<Receipt> next =
        Objects.requireNonNull(
            command.updateAndGet(waiting -> waiting != null ? waiting : new CompletableFuture<>()));
    wakeUps.release();
    if (isClosed) {
      next.completeExceptionally(Tasks.createStoppedError());
    }
    return next.copy();
  }

  public PublishStatus getStatus() {
    return new PublishStatus(drafter.getProgress(), nextPublishAt, problem);
  }

  public SnapshotGate getGate() {
    return gate;
  }

  public PublicationConfirmer getConfirmer() {
    return confirmer;
  }

  /** Cancels a running publish, which may still take effect if its manifest was sent. */
  @Override
  public void close() {
    isClosed = true;
    deletionThread.shutdownNow();
    thread.interrupt();
    try {
      if (thread.isAlive()) {
        thread.join(CLOSE_TIMEOUT_MILLIS);
      }
      var _ = deletionThread.awaitTermination(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    indexes.close();
    failCommand(Tasks.createStoppedError());
  }

  private void runLoop() {
    try {
      while (!isClosed) {
        wakeUps.drainPermits();
        Duration wait = updateLocalManifests() ? runDueWork() : READ_RETRY_DELAY;
        var _ = wakeUps.tryAcquire(wait.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The publisher has stopped", e);
    }
  }

  /** Returns whether the local manifests have been read, and include this member's last commit. */
  private boolean updateLocalManifests() {
    try {
      if (!hasReadManifests
          || registry.getLocalManifests().getManifestVersion(name)
              < committer.getCommittedVersion()) {
        Manifest manifest = committer.readManifest();
        if (!hasReadManifests) {
          completeLog(manifest);
          confirmer.recordFirstRead();
        }
        hasReadManifests = true;
        committer.forgetCommittedVersion();
      }
      return true;
    } catch (PeerQueryException e) {
      failCommand(e);
      return false;
    }
  }

  private void completeLog(@Nullable Manifest manifest) {
    try {
      log.completeViews();
      if (!publishesSnapshots && (manifest == null || !manifest.hasSnapshot())) {
        log.recordLiveMode();
      }
    } catch (IOException e) {
      LOGGER.warn("Updating the record of publishes failed: {}", e.toString());
    }
  }

  /** Returns the time until more work is due. */
  private Duration runDueWork() {
    Manifest manifest = registry.getLocalManifests().byMember().get(name);
    boolean hasSnapshot = manifest != null && manifest.hasSnapshot();
    guard.recordMode(manifest);
    if (guard.needsDatabase(manifest)) {
      live.openDatabase();
    } else {
      live.close();
    }
    if (!store.listSnapshots().isEmpty() || manifest != null) {
      deletion.requestRun();
    }
    try {
      committer.readSavedLayout(manifest);
    } catch (PeerQueryException e) {
      LOGGER.debug("Reading the saved layout failed, and is retried", e);
    }
    Duration withdrawalWait = withdrawer.hasUnsavedWithdrawal(manifest) ? saveWithdrawal() : null;
    if (withdrawalWait != null) {
      return withdrawalWait;
    }
    restorer.discardDamagedSnapshot(manifest);
    Duration wait =
        command.get() == null ? restorer.restoreSnapshot(manifest) : SnapshotRestorer.MAX_WAIT;
    Instant now = Instant.now();
    Snapshot current = manifest == null ? null : store.findSnapshot(manifest.snapshotId());
    boolean mayLackValues = current != null && current.mayLackValues();
    boolean isValid =
        manifest != null && current != null && !mayLackValues && !log.hasConfigChanged(manifest);
    // Mirrors keep a staged snapshot until a later manifest rules out its commit.
    boolean hasAbandonedSnapshot =
        !publishesSnapshots
            && retention.hasUncommittedSnapshot(manifest == null ? 0 : manifest.version());
    mayLoseFirstSnapshot &= current == null;
    Instant start =
        hasAbandonedSnapshot || mayLoseFirstSnapshot
            ? schedule.getEarliestStart(now)
            : schedule.findNextStart(manifest, isValid, now);
    String suspension = guard.applySuspension(manifest);
    if (start != null && suspension != null) {
      start = null;
      reportProblem(suspension);
    }
    nextPublishAt = start;
    boolean needsWithdrawal = withdrawer.needsCopy(manifest);
    isWithdrawing = needsWithdrawal && !withdrawer.hasFailed();
    if (start == null || hasSnapshot == publishesSnapshots) {
      isSwitchingMode = false;
    }
    // An export can wait for its source for hours. A switch to live replaces the file at once.
    if (needsWithdrawal
        && withdrawer.mayRun()
        && (publishesSnapshots || hasPublishFailed || start == null)) {
      withdrawer.runWithdrawal();
      return Duration.ZERO;
    }
    CompletableFuture<Receipt> requested = command.getAndSet(null);
    if (requested == null && start == null && mayLackValues && !hasTriedCompletion) {
      hasTriedCompletion = true;
      completeSnapshot();
      return Duration.ZERO;
    }
    if (requested == null && (start == null || start.isAfter(now))) {
      return start == null ? wait : Collections.min(List.of(wait, Duration.between(now, start)));
    }
    runPublish(requested);
    return Duration.ZERO;
  }

  /**
   * Returns the time until the next work, or null if the voters refuse the smaller layout, which
   * must not keep a publish from replacing it.
   */
  private @Nullable Duration saveWithdrawal() {
    isWithdrawing = true;
    try {
      withdrawer.saveWithdrawal();
      return Duration.ZERO;
    } catch (PeerQueryException e) {
      LOGGER.debug("Saving the withdrawal failed, and is retried", e);
      if (e.getCode() == ErrorCode.PRECONDITION_FAILED) {
        return READ_RETRY_DELAY;
      }
      if (e.getCode().getHttpStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
        return null;
      }
      failCommand(e);
      return READ_RETRY_DELAY;
    }
  }

  /** {@code requested} is null for a publish without a command. */
  private void runPublish(@Nullable CompletableFuture<Receipt> requested) {
    long startNanos = System.nanoTime();
    Receipt receipt = null;
    try {
      receipt = publishWithRetry(requested != null);
      if (requested != null) {
        guard.recordCommand();
      }
      problem = drafter.getSourceProblem();
      receipt.change().warnings().forEach(LOGGER::warn);
    } catch (RuntimeException e) {
      PeerQueryException failure = isClosed ? Tasks.createStoppedError() : Tasks.convertFailure(e);
      reportProblem(failure.getMessage());
      if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
        LOGGER.error("The publish failed", e);
      }
      if (requested != null) {
        requested.completeExceptionally(failure);
      }
    }
    drafter.clearProgress();
    hasPublishFailed = receipt == null;
    schedule.recordPublish(Duration.ofNanos(System.nanoTime() - startNanos), !hasPublishFailed);
    if (requested != null && receipt != null) {
      requested.complete(receipt);
    }
  }

  /** An earlier publish that timed out can commit meanwhile, and then no other one can. */
  private Receipt publishWithRetry(boolean isRequested) {
    try {
      return publishOnce(isRequested);
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.PRECONDITION_FAILED) {
        throw e;
      }
      return publishOnce(isRequested);
    }
  }

  private Receipt publishOnce(boolean isRequested) {
    Manifest base = committer.readManifest();
    String suspension = guard.findSuspension(base);
    if (!isRequested && suspension != null) {
      throw new PeerQueryException(ErrorCode.UNAVAILABLE, suspension);
    }
    mayLoseFirstSnapshot |=
        publishesSnapshots
            && (base == null || !base.hasSnapshot())
            && retention.isAtUncommittedLimit(base == null ? 0 : base.version());
    if (base != null
        && committer.hasUndecidedCommit()
        && retention.isAtUncommittedLimit(base.version())) {
      base = committer.fenceUndecidedCommits(base);
    }
    long requestId = ManifestCommitter.createRequestId();
    long exportedAtMillis = System.currentTimeMillis();
    List<String> sourceNotes = List.of();
    Manifest draft;
    Layout layout;
    try {
      if (publishesSnapshots) {
        sourceNotes = drafter.refreshSource(!isRequested && (base == null || !base.hasSnapshot()));
        Snapshot snapshot =
            drafter.exportSnapshot(base, () -> isRequested || command.get() != null);
        layout = snapshot.getLayout();
        draft =
            drafter
                .stageSnapshot(base, snapshot, requestId, exportedAtMillis)
                .withViewHashes(WithdrawnTables.listViewHashes(layout, catalog.getConfig()));
      } else {
        layout = catalog.refreshLayout();
        draft = Manifest.createWithoutSnapshot(name, requestId);
      }
      log.recordRequest(base, draft);
    } catch (IOException e) {
      isSwitchingMode = false;
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "nothing was published, since the state directory cannot take the snapshot: "
              + e.getMessage(),
          e);
    } catch (RuntimeException e) {
      isSwitchingMode = false;
      throw e;
    }
    return committer.commitManifest(base, draft, layout).addWarnings(sourceNotes);
  }

  /**
   * Without a refresh, replaces a snapshot that may lack values. It commits only if the export adds
   * at most equal rows, since any other change would need a command.
   */
  private void completeSnapshot() {
    try {
      Manifest base = committer.readManifest();
      if (base == null || base.isSuspended() || !log.knowsManifest(base)) {
        return;
      }
      Snapshot snapshot = drafter.exportSnapshot(base, () -> command.get() != null);
      if (snapshot.getId() == base.snapshotId()
          || snapshot.computeDeduplicatedId() == base.snapshotId()) {
        Manifest draft =
            drafter
                .stageSnapshot(
                    base, snapshot, ManifestCommitter.createRequestId(), base.exportedAtMillis())
                .withViewHashes(base.viewHashes());
        log.recordWithdrawal(base, draft);
        committer.commitManifest(base, draft, snapshot.getLayout());
      } else {
        deletion.requestRun();
        reportProblem(INCOMPLETE_SNAPSHOT_MESSAGE);
      }
    } catch (IOException | RuntimeException e) {
      reportProblem(INCOMPLETE_SNAPSHOT_MESSAGE + " (" + e.getMessage() + ")");
    } finally {
      drafter.clearProgress();
    }
  }

  /** Returns the delay of the next run. */
  private long deleteExpiredSnapshots() throws IOException {
    Manifest manifest = registry.getLocalManifests().byMember().get(name);
    return retention.deleteReplaced(
            manifest == null ? 0 : manifest.version(),
            manifest == null ? 0 : manifest.snapshotId(),
            false)
        ? SnapshotRetention.IDLE_MILLIS
        : RepeatedTask.NEVER;
  }

  private void reportProblem(@Nullable String message) {
    if (!Objects.equals(message, problem) && !isClosed) {
      LOGGER.warn("Cannot publish: {}", message);
    }
    problem = message;
  }

  private void failCommand(PeerQueryException failure) {
    CompletableFuture<Receipt> waiting = command.getAndSet(null);
    if (waiting != null) {
      waiting.completeExceptionally(failure);
    }
  }
}
