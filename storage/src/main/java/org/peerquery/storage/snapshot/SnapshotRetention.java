package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides when a store may delete a snapshot, at its owner and at a mirror: once a manifest past
 * its base version names another, and its queries have ended. A delayed commit can still name a
 * snapshot whose publish has failed, also after a restart, so the versions are kept on disk.
 * Thread-safe.
 */
public final class SnapshotRetention {
  /** Twice the default query timeout, which lets most queries on a replaced snapshot finish. */
  public static final long IDLE_MILLIS = 10_000;

  /** Bounds the disk space under frequent publishes: only this many get {@code graceMillis}. */
  private static final int MAX_RETAINED_COUNT = 2;

  /** Bounds the disk space while commits fail. See {@link #isAtUncommittedLimit}. */
  private static final int MAX_UNCOMMITTED_COUNT = 2;

  private static final Pattern MARKER_PATTERN =
      Pattern.compile("([0-9a-f]{16})\\.([0-9]{1,18})\\.kept");

  private final SnapshotStore store;
  private final long idleMillis;
  private final long graceMillis;

  /**
   * The highest manifest version that may name each snapshot, in the order of {@link
   * #keepSnapshot}. An empty file records it.
   */
  private final SequencedMap<Long, Long> keptVersions = new LinkedHashMap<>();

  /** When each snapshot was first seen to be replaced, the oldest first. */
  private final SequencedMap<Long, Long> replacementNanos = new LinkedHashMap<>();

  private boolean isFirstDeletion = true;
  private volatile long pinnedId;

  /**
   * @param idleMillis how long a snapshot stays after its replacement and its last subquery
   * @param graceMillis how long the last two stay after their replacement
   */
  public SnapshotRetention(SnapshotStore store, long idleMillis, long graceMillis)
      throws IOException {
    this.graceMillis = graceMillis;
    this.store = store;
    this.idleMillis = idleMillis;
    if (Files.isDirectory(store.getDirectory())) {
      try (Stream<Path> files = Files.list(store.getDirectory())) {
        for (Path file :
            files.sorted(Comparator.comparingLong(path -> path.toFile().lastModified())).toList()) {
          Matcher marker = MARKER_PATTERN.matcher(String.valueOf(file.getFileName()));
          if (marker.matches()) {
            raiseKeptVersion(
                HexFormat.fromHexDigitsToLong(marker.group(1)), Long.parseLong(marker.group(2)));
          }
        }
      }
    }
  }

  /**
   * Records durably that the manifest of {@code manifestVersion} may name {@code snapshotId}.
   * Before a commit, pass its base version plus 1.
   */
  public synchronized void keepSnapshot(long snapshotId, long manifestVersion) throws IOException {
    long version = Math.max(manifestVersion, keptVersions.getOrDefault(snapshotId, 0L));
    Path marker = resolveMarker(snapshotId, version);
    if (Files.exists(marker)) {
      Files.setLastModifiedTime(marker, FileTime.from(Instant.now()));
    } else {
      store.moveDurably(store.createTemporaryFile(), marker);
    }
    raiseKeptVersion(snapshotId, version);
  }

  /** Returns whether a snapshot is kept for the publish that replaces {@code manifestVersion}. */
  public synchronized boolean hasUncommittedSnapshot(long manifestVersion) {
    return keptVersions.containsValue(manifestVersion + 1);
  }

  /**
   * Returns whether a further attempt to replace {@code manifestVersion} deletes the file of an
   * earlier one, whose commit the owner must therefore rule out first.
   */
  public synchronized boolean isAtUncommittedLimit(long manifestVersion) {
    return Collections.frequency(keptVersions.values(), manifestVersion + 1)
        >= MAX_UNCOMMITTED_COUNT;
  }

  /** Lists the stored snapshots by the highest manifest version that may name them. */
  public synchronized List<Snapshot> listOldestFirst() {
    return store.listSnapshots().stream()
        .sorted(
            Comparator.comparingLong(snapshot -> keptVersions.getOrDefault(snapshot.getId(), 0L)))
        .toList();
  }

  /** Exempts the base of a running update from {@link #deleteReplaced}. 0 pins none. */
  public void pinSnapshot(long snapshotId) {
    pinnedId = snapshotId;
  }

  /**
   * Deletes the snapshots that the manifest of {@code manifestVersion} has replaced, once they are
   * idle.
   *
   * @param currentId the snapshot that it names, or 0
   * @param skipsGrace whether to delete those too that were replaced just now
   * @return whether one is left for a later call
   */
  public synchronized boolean deleteReplaced(
      long manifestVersion, long currentId, boolean skipsGrace) throws IOException {
    int newerCount = limitUncommitted(manifestVersion, currentId);
    Set<Long> ids = new HashSet<>(keptVersions.keySet());
    store.listSnapshots().forEach(snapshot -> ids.add(snapshot.getId()));
    ids.removeIf(id -> id == currentId || keptVersions.getOrDefault(id, 0L) > manifestVersion);
    replacementNanos.keySet().retainAll(ids);
    long nowNanos = System.nanoTime();
    // A restart must not extend the grace period, whose start is not stored.
    long startNanos =
        nowNanos - (isFirstDeletion ? TimeUnit.MILLISECONDS.toNanos(graceMillis - idleMillis) : 0);
    isFirstDeletion = false;
    ids.forEach(id -> replacementNanos.putIfAbsent(id, startNanos));
    for (long id : List.copyOf(replacementNanos.reversed().keySet())) {
      Snapshot snapshot = store.findSnapshot(id);
      long ageMillis =
          TimeUnit.NANOSECONDS.toMillis(nowNanos - replacementNanos.getOrDefault(id, nowNanos));
      boolean isExpired =
          skipsGrace || ageMillis >= (newerCount++ < MAX_RETAINED_COUNT ? graceMillis : idleMillis);
      if (snapshot == null || (isExpired && id != pinnedId && snapshot.isIdleFor(idleMillis))) {
        deleteSnapshot(id);
      }
    }
    return store.mergeOverlays() || !replacementNanos.isEmpty();
  }

  /** Deletes a snapshot at once, whatever may name it. */
  public synchronized void deleteSnapshot(long snapshotId) throws IOException {
    store.deleteSnapshot(snapshotId);
    replacementNanos.remove(snapshotId);
    Long version = keptVersions.remove(snapshotId);
    if (version != null) {
      Files.deleteIfExists(resolveMarker(snapshotId, version));
    }
  }

  /** Deletes all but the last attempts to commit the highest version. Returns how many remain. */
  private int limitUncommitted(long manifestVersion, long currentId) throws IOException {
    long highestVersion = keptVersions.values().stream().reduce(manifestVersion + 1, Math::max);
    int keptCount = 0;
    for (long id : List.copyOf(keptVersions.reversed().keySet())) {
      if (id == currentId || keptVersions.getOrDefault(id, 0L) != highestVersion) {
        continue;
      }
      if (keptCount < MAX_UNCOMMITTED_COUNT) {
        keptCount++;
      } else {
        deleteSnapshot(id);
      }
    }
    return keptCount;
  }

  private void raiseKeptVersion(long snapshotId, long version) throws IOException {
    Long known = keptVersions.get(snapshotId);
    keptVersions.putLast(snapshotId, known == null ? version : Math.max(known, version));
    if (known != null && known != version) {
      Files.deleteIfExists(resolveMarker(snapshotId, Math.min(known, version)));
    }
  }

  private Path resolveMarker(long snapshotId, long version) {
    return store.getDirectory().resolve(Snapshot.formatId(snapshotId) + "." + version + ".kept");
  }
}
