package org.peerquery.publish;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.peerquery.mirror.MirrorService;
import org.peerquery.mirror.RepeatedTask;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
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
  private static final long READ_TIMEOUT_MILLIS = 5000;
  private static final long COMMIT_TIMEOUT_MILLIS = 30_000;
  private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);
  private static final long CLOSE_TIMEOUT_MILLIS = 5000;

  /** Bounds the time until a damaged or deleted snapshot file is noticed. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  /** The longest query timeout. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private static final Duration RESTORE_RETRY_DELAY = Duration.ofSeconds(2);

  private static final String SUSPENDED_MESSAGE =
      "the state directory is older than the last publish, as after a restore, so nothing is published by itself. Check the database, then run `peerquery peer publish`";

  /** An acknowledged publish. */
  public record Receipt(SavedChange change, Manifest manifest) {}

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
  private volatile boolean isClosed;
  private Runnable liveListener = () -> {};
  private boolean hasReadManifests;
  private boolean hasRestoreFailed;
  private long committedVersion;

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
    log = new PublishLog(logFile, Arrays.hashCode(Files.readAllBytes(catalog.getConfig().file())));
    retention = new SnapshotRetention(store, SnapshotRetention.IDLE_MILLIS, RETENTION.toMillis());
    schedule = new RefreshSchedule(catalog.getConfig().publishing(), new Random());
    Snapshot last = store.findSnapshot(log.getLastSnapshotId());
    if (last != null) {
      last.runWarmUp();
    }
  }

  /**
   * Starts once the catalog is restricted to the accepted layout.
   *
   * @param onLive runs after each switch to live, from which on the layout is saved by itself
   */
  public void startPublishing(Runnable onLive) {
    liveListener = onLive;
    registry.addManifestListener(wakeUps::release);
    thread.start();
  }

  /**
   * Returns whether the publish that puts {@code publish} of peer.yaml into effect is under way.
   */
  public boolean isSwitchingMode() {
    return isSwitchingMode;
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
        readManifest();
        hasReadManifests = true;
        committedVersion = 0;
      }
      return true;
    } catch (PeerQueryException e) {
      failCommand(e);
      return false;
    }
  }

  /** Returns the time until more work is due. */
  private Duration runDueWork() {
    Manifest manifest = registry.getLocalManifests().byMember().get(name);
    boolean hasSnapshot = manifest != null && manifest.hasSnapshot();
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
    Instant now = Instant.now();
    boolean isValid =
        manifest != null
            && store.findSnapshot(manifest.snapshotId()) != null
            && !log.hasConfigChanged(manifest);
    Instant start = schedule.findNextStart(manifest, isValid, now);
    if (start != null && !log.knowsManifest(manifest)) {
      start = null;
      reportProblem(SUSPENDED_MESSAGE);
    }
    nextPublishAt = start;
    if (start == null || hasSnapshot == publishesSnapshots) {
      isSwitchingMode = false;
    }
    CompletableFuture<Receipt> requested = command.getAndSet(null);
    if (requested == null && (start == null || start.isAfter(now))) {
      return start == null ? wait : Collections.min(List.of(wait, Duration.between(now, start)));
    }
    runPublish(requested);
    return Duration.ZERO;
  }

  /** {@code requested} is null for a publish without a command. */
  private void runPublish(@Nullable CompletableFuture<Receipt> requested) {
    Instant start = Instant.now();
    Receipt receipt = null;
    try {
      receipt = publishWithRetry(requested != null);
      problem = null;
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
    schedule.recordPublish(start, Instant.now(), receipt != null);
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
    if (!isRequested && !log.knowsManifest(base)) {
      throw new PeerQueryException(ErrorCode.UNAVAILABLE, SUSPENDED_MESSAGE);
    }
    long requestId = new SecureRandom().nextLong() | 1;
    long exportedAtMillis = System.currentTimeMillis();
    Manifest draft;
    Layout layout;
    try {
      if (publishesSnapshots) {
        Snapshot snapshot = exportSnapshot(base);
        layout = snapshot.getLayout();
        retention.keepSnapshot(snapshot.getId(), (base == null ? 0 : base.version()) + 1);
        if (store.findSnapshot(snapshot.getId()) == null) {
          throw new PeerQueryException(
              ErrorCode.PRECONDITION_FAILED,
              "the export reused a replaced snapshot, which was deleted meanwhile");
        }
        draft =
            Manifest.createDraft(
                name,
                requestId,
                snapshot.getId(),
                exportedAtMillis,
                snapshot.getByteCount(),
                mirrors.stageSnapshot(base, snapshot));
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
    return commitManifest(base, draft, layout);
  }

  private Snapshot exportSnapshot(@Nullable Manifest base) throws IOException {
    Snapshot previous = base == null ? null : store.findSnapshot(base.snapshotId());
    progress = new PublishStatus.Progress(SnapshotProgress.Phase.EXPORTING, 0, 0);
    Snapshot snapshot =
        store.exportSnapshot(
            catalog,
            previous,
            (phase, completedCount, totalCount) ->
                progress = new PublishStatus.Progress(phase, completedCount, totalCount));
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
    SavedChange change =
        Tasks.awaitResult(
            registry.commitManifest(
                base == null ? 0 : base.version(),
                draft,
                layout,
                Deadline.afterMillis(COMMIT_TIMEOUT_MILLIS)));
    committedVersion = change.dataVersion();
    if (!draft.hasSnapshot()) {
      liveListener.run();
    }
    return new Receipt(change, draft);
  }

  /** Returns whether a query can find this member live, now or once a sent manifest commits. */
  private boolean needsDatabase(@Nullable Manifest manifest) {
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
    return Tasks.awaitResult(registry.readLocalManifests(Deadline.afterMillis(READ_TIMEOUT_MILLIS)))
        .byMember()
        .get(name);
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
      return RESTORE_RETRY_DELAY;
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
