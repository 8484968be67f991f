package org.peerquery.publish;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.RefreshProcess;
import org.peerquery.mirror.MirrorService;
import org.peerquery.mirror.RepeatedTask;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.PublicationCheck;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotRetention;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.Message;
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
  private static final long READ_TIMEOUT_MILLIS = 5000;
  private static final long COMMIT_TIMEOUT_MILLIS = 30_000;
  private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);
  private static final long CLOSE_TIMEOUT_MILLIS = 5000;

  /** Bounds the time until a damaged or deleted snapshot file is noticed. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  /** The longest query timeout. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private static final Duration RESTORE_RETRY_DELAY = Duration.ofSeconds(2);
  private static final long WITHDRAWAL_RETRY_MILLIS = 10_000;

  private static final String SUSPENDED_MESSAGE =
      "the state directory is older than the last publish, as after a restore, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  private static final String RECOVERED_MESSAGE =
      "the registry was recovered, and cannot show whether this member was restored from a backup, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  private static final String LOST_SWITCH_MESSAGE =
      "the registry was recovered from before this member's first snapshot, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  private static final String LEFT_MESSAGE =
      "this peer has left the network or was expelled, so nothing is published by itself";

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
  private final MirrorService mirrors;
  private final LiveEvaluator live;
  private final PublishLog log;
  private final SnapshotRetention retention;
  private final RefreshSchedule schedule;
  private final boolean publishesSnapshots;
  private final Thread thread =
      Thread.ofPlatform().name("publisher").daemon().unstarted(this::runLoop);

  /** Replaced snapshots are deleted on time, also during a publish of hours. */
  private final ScheduledExecutorService deletionThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("snapshot-deletion").daemon().factory());

  private final RepeatedTask deletion =
      new RepeatedTask(
          "delete a replaced snapshot",
          this::deleteExpiredSnapshots,
          deletionThread,
          deletionThread);
  private final Semaphore wakeUps = new Semaphore(0);

  /** Shared by the commands that have arrived since the last publish began. */
  private final AtomicReference<@Nullable CompletableFuture<Receipt>> command =
      new AtomicReference<>();

  private volatile PublishStatus.@Nullable Progress progress;
  private volatile @Nullable Instant nextPublishAt;
  private volatile @Nullable String problem;
  private volatile boolean isSwitchingMode;
  private volatile boolean isWithdrawing;
  private volatile boolean isClosed;
  private volatile long committedVersion;
  private volatile BooleanSupplier hasLeft = () -> false;
  private Runnable liveListener = () -> {};
  private boolean hasReadManifests;
  private boolean hasRestoreFailed;
  private boolean hasPublishFailed;

  /** Why the last publish did not read {@code source}, if it went on without it. */
  private @Nullable String sourceProblem;

  /**
   * Whether this process is known not to run on a restored disk: it has published on command, or
   * voters with witnesses have confirmed a manifest that the disk knows, before any recovery. A
   * suspension of the refresh resets it.
   */
  private boolean isDiskVerified;

  /** Whether the last restore failed because of this disk, and not for lack of a mirror. */
  private boolean hasDiskRefusedSnapshot;

  /** Whether a commit that was sent may still take effect. A start cannot rule that out. */
  private boolean hasUndecidedCommit = true;

  /**
   * Whether a delayed commit of the first publish can name a deleted file. Without a current
   * snapshot nothing can fence it, so the publish is then repeated, also if the refresh is manual.
   */
  private boolean mayLoseFirstSnapshot;

  /** Whether this process has tried to add the equal rows that release 0.2.0 omitted. */
  private boolean hasTriedCompletion;

  /** The result of {@link #readSavedLayout}, by the request id of its manifest. */
  private Map<Long, Layout> savedLayoutByRequestId = Map.of();

  /** Null unless the last withdrawal has failed. */
  private @Nullable Deadline withdrawalRetry;

  public Publisher(
      String name,
      ManifestRegistry registry,
      Catalog catalog,
      SnapshotStore store,
      MirrorService mirrors,
      LiveEvaluator live,
      Path logFile)
      throws IOException {
    this.name = name;
    this.registry = registry;
    this.catalog = catalog;
    this.store = store;
    this.mirrors = mirrors;
    this.live = live;
    publishesSnapshots = catalog.getConfig().publishesSnapshots();
    isSwitchingMode = publishesSnapshots;
    log =
        new PublishLog(
            logFile,
            Arrays.hashCode(Files.readAllBytes(catalog.getConfig().file())),
            WithdrawnTables.encodeViews(catalog.getConfig()));
    if (catalog.getAcceptedLayout().tables().isEmpty()) {
      recordLostAcceptedLayout();
    } else {
      log.markUsed();
    }
    retention = new SnapshotRetention(store, SnapshotRetention.IDLE_MILLIS, RETENTION.toMillis());
    schedule =
        new RefreshSchedule(catalog.getConfig().publishing(), new Random(), System::nanoTime);
    Snapshot last = store.findSnapshot(log.getLastSnapshotId());
    if (last != null) {
      last.runWarmUp();
    }
    // Queries find this member live until its first manifest commits.
    if (publishesSnapshots && log.wasLive()) {
      live.setAdmissionCheck(
          () ->
              registry
                  .readLocalManifests(Deadline.afterMillis(READ_TIMEOUT_MILLIS))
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
    hasLeft = check;
  }

  /**
   * Starts once the catalog is restricted to the accepted layout.
   *
   * @param onLive runs after each switch to live, from which on the layout is saved by itself
   */
  public void startPublishing(Runnable onLive) {
    liveListener = onLive;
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
    long acknowledgedVersion = committedVersion;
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
    return new PublishStatus(progress, nextPublishAt, problem);
  }

  /** Answers a {@link PublicationCheck}. It does not block. */
  public CompletableFuture<byte[]> handlePublicationCheck(Message request) {
    if (hasLeft.getAsBoolean() || !matchesCheck(PublicationCheck.decodeCheck(request.payload()))) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED, "peer '" + name + "' has left or published since");
    }
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private boolean matchesCheck(PublicationCheck check) {
    return !log.hasPendingRequest(check.manifestVersion())
        && (check.snapshotRequestId() != 0
            ? log.hasRequest(check.snapshotRequestId())
            : !publishesSnapshots && check.matchesCodeRows(catalog.findLayout()));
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
          || registry.getLocalManifests().getManifestVersion(name) < committedVersion) {
        Manifest manifest = readManifest();
        if (!hasReadManifests) {
          completeLog(manifest);
        }
        hasReadManifests = true;
        committedVersion = 0;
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
    recordMode(manifest);
    if (needsDatabase(manifest)) {
      live.openDatabase();
    } else {
      live.close();
    }
    if (!store.listSnapshots().isEmpty() || manifest != null) {
      deletion.requestRun();
    }
    discardDamagedSnapshot(manifest);
    Duration wait = restoreSnapshot(manifest);
    try {
      readSavedLayout(manifest);
    } catch (PeerQueryException e) {
      LOGGER.debug("Reading the saved layout failed, and is retried", e);
    }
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
    String suspension = findSuspension(manifest);
    isDiskVerified &= suspension == null;
    if (start != null && suspension != null) {
      start = null;
      reportProblem(suspension);
    }
    nextPublishAt = start;
    boolean needsWithdrawal = findRemainingLayout(manifest) != null;
    isWithdrawing = needsWithdrawal && withdrawalRetry == null;
    if (start == null || hasSnapshot == publishesSnapshots) {
      isSwitchingMode = false;
    }
    // A publish that starts now withdraws the tables too, unless it fails.
    if (needsWithdrawal
        && (withdrawalRetry == null || withdrawalRetry.isExpired())
        && (hasPublishFailed || (command.get() == null && (start == null || start.isAfter(now))))) {
      runWithdrawal();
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
   * Returns whether {@code peer recover} has returned to a time at which this member had no
   * snapshot. If this disk has not run since the recovery, it may be a backup from that time too.
   * The manifest of a leave does not rule that out, since the recovered log can lack publishes.
   */
  private boolean isSwitchLost(@Nullable Manifest manifest) {
    long dataVersion = registry.getLocalManifests().dataVersion();
    boolean isLeave = manifest != null && manifest.requestId() == 0;
    return publishesSnapshots
        && ((log.hasCommittedSnapshot() && !isLeave) || log.hasRunBeforeRecovery(dataVersion))
        && (manifest == null || !manifest.hasSnapshot())
        && dataVersion >= Manifests.RECOVERY_GAP;
  }

  private void recordMode(@Nullable Manifest manifest) {
    // Read first, so that a recovery which arrives during the checks is not recorded unchecked.
    long dataVersion = registry.getLocalManifests().dataVersion();
    try {
      if (!isSwitchLost(manifest)) {
        boolean hasSnapshot = manifest != null && manifest.hasSnapshot();
        log.recordCommittedSnapshot(hasSnapshot);
        if ((!publishesSnapshots && !hasSnapshot) || findSuspension(manifest) == null) {
          log.recordActiveVersion(manifest, dataVersion);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Updating the record of publishes failed: {}", e.toString());
    }
    log.markUsed();
  }

  /** Returns why only a command may replace {@code manifest}, or null if a refresh may. */
  private @Nullable String findSuspension(@Nullable Manifest manifest) {
    if (hasLeft.getAsBoolean()) {
      return LEFT_MESSAGE;
    }
    // A recovered log can be older than every request of this disk, or come from the same backup.
    // Only isDiskVerified counts then.
    if (isSwitchLost(manifest)) {
      return isDiskVerified && catalog.getConfig().publishing().refreshInterval() != null
          ? null
          : LOST_SWITCH_MESSAGE;
    }
    boolean isSuspended = manifest != null && manifest.isSuspended();
    if (isSuspended && isDiskVerified) {
      return null;
    }
    if (!log.knowsManifest(manifest)) {
      return SUSPENDED_MESSAGE;
    }
    return isSuspended ? RECOVERED_MESSAGE : null;
  }

  /** {@code requested} is null for a publish without a command. */
  private void runPublish(@Nullable CompletableFuture<Receipt> requested) {
    long startNanos = System.nanoTime();
    Receipt receipt = null;
    try {
      receipt = publishWithRetry(requested != null);
      isDiskVerified |= requested != null;
      problem = sourceProblem;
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
    progress = null;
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
    Manifest base = readManifest();
    String suspension = findSuspension(base);
    if (!isRequested && suspension != null) {
      throw new PeerQueryException(ErrorCode.UNAVAILABLE, suspension);
    }
    mayLoseFirstSnapshot |=
        publishesSnapshots
            && (base == null || !base.hasSnapshot())
            && retention.isAtUncommittedLimit(base == null ? 0 : base.version());
    if (base != null && hasUndecidedCommit && retention.isAtUncommittedLimit(base.version())) {
      base = fenceUndecidedCommits(base);
    }
    long requestId = createRequestId();
    long exportedAtMillis = System.currentTimeMillis();
    List<String> sourceNotes = List.of();
    Manifest draft;
    Layout layout;
    try {
      if (publishesSnapshots) {
        sourceNotes = refreshSource(!isRequested && (base == null || !base.hasSnapshot()));
        Snapshot snapshot = exportSnapshot(base);
        layout = snapshot.getLayout();
        draft =
            stageSnapshot(base, snapshot, requestId, exportedAtMillis)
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
    return commitManifest(base, draft, layout).addWarnings(sourceNotes);
  }

  /**
   * Imports the {@code source} of peer.yaml again, and returns the import's notes. If that fails, a
   * new member can still publish the catalog of its last import.
   */
  private List<String> refreshSource(boolean allowsOldCatalog) {
    sourceProblem = null;
    if (catalog.getConfig().source() == null) {
      return List.of();
    }
    progress = new PublishStatus.Progress(SnapshotProgress.Phase.EXPORTING, 0, 0);
    try {
      return RefreshProcess.refreshCatalog(catalog.getConfig().file());
    } catch (PeerQueryException e) {
      if (!allowsOldCatalog
          || isClosed
          || !Files.exists(Catalog.resolveFile(catalog.getConfig()))) {
        throw e;
      }
      sourceProblem = "the last import was published, since " + e.getMessage();
      return List.of(sourceProblem);
    }
  }

  /**
   * Commits the snapshot of {@code base} again, so that no delayed commit can name a file that the
   * next attempt deletes. Returns the manifest that is then in force.
   */
  private @Nullable Manifest fenceUndecidedCommits(Manifest base) {
    readSavedLayout(base);
    Layout layout = base.isSuspended() ? null : findLayout(base);
    if (layout == null) {
      return base;
    }
    Manifest draft = redraftManifest(base);
    try {
      log.recordWithdrawal(base, draft);
    } catch (IOException e) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "nothing was published, since the publish cannot be recorded: " + e.getMessage(),
          e);
    }
    commitManifest(base, draft, layout);
    return readManifest();
  }

  /** Returns a draft that differs from {@code base} only in its request id. */
  private static Manifest redraftManifest(Manifest base) {
    return Manifest.createDraft(
            base.member(),
            createRequestId(),
            base.snapshotId(),
            base.exportedAtMillis(),
            base.byteCount(),
            base.mirrors())
        .withViewHashes(base.viewHashes());
  }

  /**
   * Without a refresh, replaces a snapshot that may lack values. It commits only if the export adds
   * at most equal rows, since any other change would need a command.
   */
  private void completeSnapshot() {
    try {
      Manifest base = readManifest();
      if (base == null || base.isSuspended() || !log.knowsManifest(base)) {
        return;
      }
      Snapshot snapshot = exportSnapshot(base);
      if (snapshot.getId() == base.snapshotId()
          || snapshot.computeDeduplicatedId() == base.snapshotId()) {
        Manifest draft =
            stageSnapshot(base, snapshot, createRequestId(), base.exportedAtMillis())
                .withViewHashes(base.viewHashes());
        log.recordWithdrawal(base, draft);
        commitManifest(base, draft, snapshot.getLayout());
      } else {
        deletion.requestRun();
        reportProblem(INCOMPLETE_SNAPSHOT_MESSAGE);
      }
    } catch (IOException | RuntimeException e) {
      reportProblem(INCOMPLETE_SNAPSHOT_MESSAGE + " (" + e.getMessage() + ")");
    } finally {
      progress = null;
    }
  }

  /** Returns null unless peer.yaml has withdrawn a table of the snapshot that is in force. */
  private @Nullable Layout findRemainingLayout(@Nullable Manifest manifest) {
    Layout layout = manifest == null || manifest.isSuspended() ? null : findLayout(manifest);
    if (manifest == null || layout == null) {
      return null;
    }
    Layout remaining =
        WithdrawnTables.removeWithdrawn(layout, catalog.getConfig(), findExportedViews(manifest));
    Snapshot snapshot = store.findSnapshot(manifest.snapshotId());
    return remaining.tables().size()
            < (snapshot == null ? layout : snapshot.getLayout()).tables().size()
        ? remaining
        : null;
  }

  private @Nullable Layout findLayout(Manifest manifest) {
    Snapshot snapshot = store.findSnapshot(manifest.snapshotId());
    Layout saved = savedLayoutByRequestId.get(manifest.requestId());
    return saved != null || snapshot == null ? saved : snapshot.getLayout();
  }

  /** Returns null if nothing shows them: the log can be lost, and an old manifest has no hashes. */
  private SnapshotProto.PublishLog.@Nullable Views findExportedViews(Manifest manifest) {
    SnapshotProto.PublishLog.Views logged = log.findViews(manifest);
    Layout layout = findLayout(manifest);
    SnapshotProto.PublishLog.Views views =
        logged != null || layout == null ? logged : WithdrawnTables.decodeViews(manifest, layout);
    // Release 0.2.0 recorded only a hash of peer.yaml, so after an edit each view counts as edited.
    return views == null && log.knowsConfig(manifest)
        ? WithdrawnTables.encodeDeletedViews(catalog.getAcceptedLayout(), catalog.getConfig())
        : views;
  }

  private void runWithdrawal() {
    long startNanos = System.nanoTime();
    try {
      withdrawTables();
      withdrawalRetry = null;
    } catch (IOException | RuntimeException e) {
      if (withdrawalRetry == null && !isClosed) {
        LOGGER.warn(
            "Withdrawing the tables that peer.yaml no longer has failed, and is retried: {}",
            e.toString());
      }
      withdrawalRetry =
          Deadline.afterMillis(
              WITHDRAWAL_RETRY_MILLIS
                  + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
    progress = null;
  }

  /** Commits a copy of the snapshot without the withdrawn tables, which publishes no new row. */
  private void withdrawTables() throws IOException {
    Manifest base = readManifest();
    readSavedLayout(base);
    Layout layout = findRemainingLayout(base);
    if (base == null || layout == null) {
      return;
    }
    Snapshot source = store.findSnapshot(base.snapshotId());
    Manifest draft;
    // Without a source, the mirrors may have the only copy. They keep it, and answer no subquery
    // for
    // the new layout.
    try {
      if (source == null && hasDiskRefusedSnapshot) {
        throw new IOException("the state directory cannot take the snapshot");
      }
      draft =
          source == null
              ? redraftManifest(base)
              : stageSnapshot(
                  base,
                  store.copyTables(source, layout, this::recordProgress),
                  createRequestId(),
                  base.exportedAtMillis());
    } catch (IOException e) {
      if (isClosed) {
        throw e;
      }
      LOGGER.warn(
          "Withdrawing the whole snapshot, since its other tables cannot be copied: {}",
          e.getMessage());
      draft =
          Manifest.createDraft(
              name,
              createRequestId(),
              source == null ? createRequestId() : source.computeSubsetId(layout),
              base.exportedAtMillis(),
              base.byteCount(),
              new MirrorSet(base.mirrors().assigned(), List.of(), base.mirrors().targetCount()));
    }
    if (findExportedViews(base) != null) {
      draft = draft.withViewHashes(WithdrawnTables.listViewHashes(layout, catalog.getConfig()));
    }
    try {
      log.recordWithdrawal(base, draft);
    } catch (IOException e) {
      // A full disk must not keep the tables published.
      LOGGER.warn(
          "The withdrawal cannot be recorded, so it suspends the refresh: {}", e.toString());
    }
    commitManifest(base, draft, layout).change().warnings().forEach(LOGGER::warn);

    LOGGER.info(
        "After the edit of peer.yaml, the snapshot keeps only the tables {} until the next publish",
        layout.tables().stream().map(Table::name).toList());
  }

  /** Keeps {@code snapshot} for its commit, sends it to the mirrors, and returns its draft. */
  private Manifest stageSnapshot(
      @Nullable Manifest base, Snapshot snapshot, long requestId, long exportedAtMillis)
      throws IOException {
    retention.keepSnapshot(snapshot.getId(), (base == null ? 0 : base.version()) + 1);
    if (store.findSnapshot(snapshot.getId()) == null) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "the export reused a replaced snapshot, which was deleted meanwhile");
    }
    return Manifest.createDraft(
        name,
        requestId,
        snapshot.getId(),
        exportedAtMillis,
        snapshot.getByteCount(),
        mirrors.stageSnapshot(base, snapshot));
  }

  private static long createRequestId() {
    return new SecureRandom().nextLong() | 1;
  }

  private void recordProgress(SnapshotProgress.Phase phase, long completedCount, long totalCount) {
    progress = new PublishStatus.Progress(phase, completedCount, totalCount);
  }

  private Snapshot exportSnapshot(@Nullable Manifest base) throws IOException {
    Snapshot previous = base == null ? null : store.findSnapshot(base.snapshotId());
    progress = new PublishStatus.Progress(SnapshotProgress.Phase.EXPORTING, 0, 0);
    Snapshot snapshot = store.exportSnapshot(catalog, previous, this::recordProgress);
    if (previous == null) {
      snapshot.runWarmUp();
    }
    return snapshot;
  }

  private Receipt commitManifest(@Nullable Manifest base, Manifest draft, Layout layout) {
    // A query can name the new manifest before this member learns that it is committed.
    if (!draft.hasSnapshot()) {
      live.openDatabase();
    }
    SavedChange change;
    try {
      change =
          Tasks.awaitResult(
              registry.commitManifest(
                  base == null ? 0 : base.version(),
                  draft,
                  // A reused snapshot has the revisions of its first export.
                  new Layout(layout.tables(), catalog.getAcceptedLayout().mapViewRevisions()),
                  Deadline.afterMillis(COMMIT_TIMEOUT_MILLIS)));
    } catch (PeerQueryException e) {
      hasUndecidedCommit |= e.getCode().getHttpStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR;
      throw e;
    }
    hasUndecidedCommit = false;
    committedVersion = change.dataVersion();
    if (!draft.hasSnapshot()) {
      liveListener.run();
    }
    return new Receipt(change, draft);
  }

  /** Returns whether a query can find this member live, now or once a sent manifest commits. */
  private boolean needsDatabase(@Nullable Manifest manifest) {
    if (isSwitchLost(manifest)) {
      return false;
    }
    if (manifest == null) {
      return true;
    }
    if (manifest.hasSnapshot()) {
      return !publishesSnapshots && log.hasPendingRequest(manifest.version());
    }
    // A snapshot member that has left, and may have joined again, has no layout to be asked for.
    return !publishesSnapshots || manifest.requestId() != 0;
  }

  private @Nullable Manifest readManifest() {
    Manifest manifest =
        Tasks.awaitResult(registry.readLocalManifests(Deadline.afterMillis(READ_TIMEOUT_MILLIS)))
            .byMember()
            .get(name);
    isDiskVerified |= registry.hasWitnesses() && findSuspension(manifest) == null;
    return manifest;
  }

  /**
   * Fetches the snapshot of {@code manifest} if the disk has lost it. Returns the time until a
   * retry.
   */
  private Duration restoreSnapshot(@Nullable Manifest manifest) {
    if (manifest == null
        || manifest.mirrors().assigned().isEmpty()
        || manifest.isSuspended()
        || store.findSnapshot(manifest.snapshotId()) != null
        || command.get() != null) {
      return MAX_WAIT;
    }
    try {
      mirrors.restoreSnapshot(manifest).runWarmUp();
      LOGGER.info("Restored the snapshot of data version {} from a mirror", manifest.version());
      return MAX_WAIT;
    } catch (IOException | PeerQueryException e) {
      if (!hasRestoreFailed && !isClosed) {
        LOGGER.warn("Restoring the snapshot failed, and is retried: {}", e.getMessage());
      }
      hasRestoreFailed = true;
      hasDiskRefusedSnapshot = e instanceof IOException;
      return RESTORE_RETRY_DELAY;
    }
  }

  /**
   * Reads the layout that was committed with {@code manifest}, unless the snapshot's file has it. A
   * withdrawal without the file commits fewer tables, and so fewer view hashes.
   */
  private void readSavedLayout(@Nullable Manifest manifest) {
    if (manifest == null
        || !manifest.hasSnapshot()
        || savedLayoutByRequestId.containsKey(manifest.requestId())) {
      return;
    }
    Layout stored = findLayout(manifest);
    if (stored == null || stored.tables().size() != manifest.viewHashes().size()) {
      savedLayoutByRequestId =
          Map.of(
              manifest.requestId(),
              Tasks.awaitResult(
                  registry.getLayout(
                      name, OptionalLong.empty(), Deadline.afterMillis(READ_TIMEOUT_MILLIS))));
    }
  }

  /** The snapshot is then missing, and is fetched from a mirror or published again. */
  private void discardDamagedSnapshot(@Nullable Manifest manifest) {
    try {
      if (manifest != null) {
        store.findIntactSnapshot(manifest.snapshotId(), /* forcesCheck= */ false);
      }
    } catch (IOException e) {
      if (!isClosed) {
        LOGGER.warn("Verifying the snapshot failed, and is retried: {}", e.toString());
      }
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
