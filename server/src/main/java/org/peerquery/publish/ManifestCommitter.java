package org.peerquery.publish;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.publish.Publisher.Receipt;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;

/**
 * Reads and commits this member's manifest at the voters. Used by the {@link Publisher}'s thread,
 * except for {@link #getCommittedVersion}.
 */
final class ManifestCommitter {
  static final long READ_TIMEOUT_MILLIS = 5000;
  private static final long COMMIT_TIMEOUT_MILLIS = 30_000;

  private final String name;
  private final ManifestRegistry registry;
  private final Catalog catalog;
  private final SnapshotStore store;
  private final LiveEvaluator live;
  private final PublishLog log;
  private final RefreshGuard guard;
  private volatile long committedVersion;

  private Runnable liveListener = () -> {};

  /** Whether a commit that was sent may still take effect. A start cannot rule that out. */
  private boolean hasUndecidedCommit = true;

  /** The result of {@link #readSavedLayout}, by the request id of its manifest. */
  private Map<Long, Layout> savedLayoutByRequestId = Map.of();

  ManifestCommitter(
      String name,
      ManifestRegistry registry,
      Catalog catalog,
      SnapshotStore store,
      LiveEvaluator live,
      PublishLog log,
      RefreshGuard guard) {
    this.name = name;
    this.registry = registry;
    this.catalog = catalog;
    this.store = store;
    this.live = live;
    this.log = log;
    this.guard = guard;
  }

  void setLiveListener(Runnable listener) {
    liveListener = listener;
  }

  /** Returns the data version of the last commit, or 0 after {@link #forgetCommittedVersion}. */
  long getCommittedVersion() {
    return committedVersion;
  }

  void forgetCommittedVersion() {
    committedVersion = 0;
  }

  boolean hasUndecidedCommit() {
    return hasUndecidedCommit;
  }

  @Nullable Manifest readManifest() {
    Manifest manifest =
        Tasks.awaitResult(registry.readLocalManifests(Deadline.afterMillis(READ_TIMEOUT_MILLIS)))
            .byMember()
            .get(name);
    guard.recordConfirmation(manifest);
    return manifest;
  }

  Receipt commitManifest(@Nullable Manifest base, Manifest draft, Layout layout) {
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

  /**
   * Commits the snapshot of {@code base} again, so that no delayed commit can name a file that the
   * next attempt deletes. Returns the manifest that is then in force.
   */
  @Nullable Manifest fenceUndecidedCommits(Manifest base) {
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
  static Manifest redraftManifest(Manifest base) {
    return Manifest.createDraft(
            base.member(),
            createRequestId(),
            base.snapshotId(),
            base.exportedAtMillis(),
            base.byteCount(),
            base.mirrors())
        .withViewHashes(base.viewHashes());
  }

  static long createRequestId() {
    return new SecureRandom().nextLong() | 1;
  }

  @Nullable Layout findLayout(Manifest manifest) {
    Snapshot snapshot = store.findSnapshot(manifest.snapshotId());
    Layout saved = savedLayoutByRequestId.get(manifest.requestId());
    return saved != null || snapshot == null ? saved : snapshot.getLayout();
  }

  /**
   * Reads the layout that was committed with {@code manifest}, unless the snapshot's file has it. A
   * withdrawal without the file commits fewer tables, and so fewer view hashes.
   */
  void readSavedLayout(@Nullable Manifest manifest) {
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
}
